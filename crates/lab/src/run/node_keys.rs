//! The nodes' private keys, which follow from the scenario's seed.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;

use base64::prelude::{BASE64_STANDARD, Engine};
use boringtun::x25519::{PublicKey, StaticSecret};
use neap_scenario::{NodeIx, Scenario};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// By node.
pub struct NodeKeys(pub Vec<StaticSecret>);

impl NodeKeys {
    pub fn new(scenario: &Scenario) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(scenario.seed);
        Self(scenario.nodes.iter().map(|_| StaticSecret::from(rng.random::<[u8; 32]>())).collect())
    }

    pub fn public(&self, node: NodeIx) -> String {
        BASE64_STANDARD.encode(PublicKey::from(&self.0[node]))
    }

    pub fn write_private(&self, node: NodeIx, path: &str) -> io::Result<()> {
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        file.write_all(BASE64_STANDARD.encode(&self.0[node]).as_bytes())
    }
}
