//! Has any test's nodes seal from end to end, and changes nothing else about them.

use std::cell::Cell;
use std::sync::Arc;

use neap_config::keys::keygen;
use neap_config::policy::{Format, Policy, SigningKey, seal};

use super::Network;

thread_local! {
    static IS_WANTED: Cell<bool> = Cell::new(std::env::var_os("NEAP_SEALED").is_some());
}

pub(super) fn is_wanted() -> bool {
    IS_WANTED.get()
}

/// Runs a test so that all the networks that it makes are sealed.
pub fn sealed(test: impl FnOnce()) {
    let before = IS_WANTED.replace(true);
    test();
    IS_WANTED.set(before);
}

impl Network {
    /// It holds from each node's next start or reload on.
    pub fn seal(&mut self) {
        let nodes = 1..=self.machines.len();
        let names = String::from_iter(nodes.clone().map(|node| format!("{node}.name = 'node{node}'\n")));
        let keys =
            String::from_iter(nodes.map(|node| format!("{node}.keys = ['{}']\n", self[node].key.public)));
        let body =
            format!("version = 1\nsealed = true\n[may_announce]\n[nodes]\n{names}\n[directory]\n{keys}\n");
        let desk = tempfile::tempdir().unwrap();
        let signing = desk.path().join("key");
        keygen(&signing).unwrap();
        let text = seal(Format::Directory, &body, &[], &SigningKey::load(&signing).unwrap());
        let directory = Arc::new(Policy::parse("policy".as_ref(), &text).unwrap());
        self.machines.iter_mut().for_each(|machine| machine.directory = Some(directory.clone()));
    }
}
