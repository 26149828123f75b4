//! The inventory's tables, as they are written.

use serde::Deserialize;
use toml::{Spanned, Table, Value};

use crate::discover::RawDiscover;
use crate::keys::PublicKey;
use crate::policy::{Format, Signer};
use crate::source::Text;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Inventory {
    #[serde(default)]
    pub networks: Vec<Text>,
    pub ranges: Option<Vec<Text>>,
    #[serde(default)]
    pub exit_check: Vec<Text>,
    pub interface: Option<String>,
    #[serde(default)]
    pub config: Table,
    #[serde(default)]
    pub site: Vec<Site>,
    #[serde(default)]
    pub node: Vec<Node>,
    #[serde(default)]
    pub tunnel: Vec<Tunnel>,
    /// As they are to be copied into each configuration.
    #[serde(default)]
    pub class: Vec<Value>,
    #[serde(default)]
    pub tenant: Vec<Value>,
    pub policy: Option<RawPolicy>,
    pub discover: Option<Spanned<RawDiscover>>,
    #[serde(default)]
    pub pool: Vec<RawPool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[pool]] table")]
pub struct RawPool {
    pub name: Text,
    pub site: Text,
    pub size: Spanned<i64>,
    pub gone_after: Option<Spanned<Value>>,
    #[serde(default)]
    pub may_announce: Vec<Text>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[site]] table")]
pub struct Site {
    pub name: Text,
    #[serde(default)]
    pub mesh: bool,
    pub tags: Option<Spanned<Value>>,
    pub transit: Option<bool>,
    pub drained: Option<bool>,
    pub discover: Option<bool>,
    pub may_announce: Option<Vec<Text>>,
    #[serde(default)]
    pub config: Table,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[node]] table")]
pub struct Node {
    pub name: Text,
    pub site: Option<Text>,
    pub tags: Option<Spanned<Value>>,
    pub id: Option<Spanned<i64>>,
    pub public_key: Option<Text>,
    pub next_public_key: Option<Text>,
    pub endpoint: Option<Text>,
    #[serde(default)]
    pub revoked: bool,
    pub transit: Option<bool>,
    pub drained: Option<bool>,
    pub discover: Option<bool>,
    pub may_announce: Option<Vec<Text>>,
    #[serde(default)]
    pub config: Table,
}

impl Node {
    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        let keys = [&self.public_key, &self.next_public_key].into_iter().flatten();
        keys.filter_map(|key| PublicKey::parse(key.get_ref()))
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [[tunnel]] table")]
pub struct Tunnel {
    pub a: Text,
    pub b: Text,
    /// Tells it from the other tunnels between the same nodes.
    pub name: Option<Text>,
    pub interface: Option<String>,
    pub a_endpoint: Option<Text>,
    pub b_endpoint: Option<Text>,
    pub a_bind: Option<Text>,
    pub b_bind: Option<Text>,
    pub bandwidth: Option<Spanned<Value>>,
    pub metered: Option<Spanned<Value>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a [policy] table")]
pub struct RawPolicy {
    pub key: Text,
    pub former_key: Option<Text>,
    pub lost_key: Option<Signer>,
    #[serde(default)]
    pub spare_keys: Vec<Signer>,
    pub version: Option<Spanned<i64>>,
    pub format: Option<Format>,
    pub sealed: Option<Spanned<bool>>,
    #[serde(default)]
    pub revoked_ids: Vec<Spanned<i64>>,
    #[serde(default)]
    pub revoked_keys: Vec<Text>,
}

impl RawPolicy {
    /// Whether its `version` says that the fleet has had a policy before.
    pub fn follows_another(&self) -> bool {
        self.version.as_ref().is_some_and(|it| *it.get_ref() > 1)
    }
}
