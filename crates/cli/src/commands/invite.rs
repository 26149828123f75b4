//! `neap invite`.

use std::path::PathBuf;

use anyhow::{Context, bail};
use jiff::{SignedDuration, Timestamp};
use neap_api::text::Plain;
use neap_config::fleet::Inviter;
use neap_pool::{Bearings, Token};

use crate::check::list;
use crate::io::{print, warn};

#[derive(clap::Args)]
pub struct Args {
    /// The inventory, whose [policy] names the signing key
    inventory: PathBuf,
    /// The pool that the token lets servers join
    #[arg(long, value_name = "NAME")]
    pool: String,
    /// For how long servers may join by it. Those that have joined stay
    #[arg(long, value_name = "TIME", default_value = "30d", value_parser = life)]
    expires: SignedDuration,
}

fn life(text: &str) -> Result<SignedDuration, &'static str> {
    neap_config::duration(text)
        .filter(SignedDuration::is_positive)
        .ok_or("write a time like 90min, 12h or 30d")
}

pub fn invite(args: &Args) -> anyhow::Result<()> {
    let Inviter { policy, key, trusted, written } = Inviter::load(&args.inventory)?;
    let Some(pool) = policy.pools.iter().find(|it| it.name.to_lowercase() == args.pool.trim().to_lowercase())
    else {
        let names = Vec::from_iter(policy.pools.iter().map(|it| Plain(&it.name).to_string()));
        let remedy =
            if names.is_empty() { "add a [[pool]]".into() } else { format!("it has {}", list(&names)) };
        bail!("{} has no pool `{}`; {remedy}", args.inventory.display(), Plain(&args.pool));
    };
    let expires =
        Timestamp::now().checked_add(args.expires).ok().context("--expires: that is too far off")?;
    let mut secret = [0; 32];
    getrandom::fill(&mut secret)?;
    let text = Token::write(&key, &secret, &pool.name, expires, &Bearings::new(&policy, pool, trusted));
    if !written.contains(&pool.name) {
        warn("the token works only once the pool is in the policy; run `neap fleet` and `neap apply`");
    }
    let public = Token::read(text.as_bytes())?.invitation.token;
    warn(format!(
        "this token is a secret, and expires at {expires:.0}; to revoke it, put \"{public}\" in `revoked_keys`"
    ));
    print(&text)
}
