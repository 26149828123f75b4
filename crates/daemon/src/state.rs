//! The state file: what a daemon remembers from one run to the next.
//!
//! One that is missing, old, corrupt or unwritable never stops the daemon. It is read once, at the start, and each
//! section then goes to the thread that owns it. The [`Store`] only gathers their changes and writes them.

mod contents;
mod file;

use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use neap_config::Config;
use neap_core::NodeId;
use neap_node::saved::{KnownPeer, Saved, Update};
use parking_lot::{Condvar, Mutex};

pub use self::contents::{HostSection, MAX_GUARDS, State};
use self::file::StateFile;

/// A write that takes longer would use up too much of the time for which packets wait for a restart.
const SLOW_WRITE: Duration = Duration::from_millis(50);
/// A write that has failed is tried again after this long, so that a disk which was full soon has the state.
const RETRY_AFTER: Duration = Duration::from_secs(2);

/// What the file is to hold, and the file that follows it.
pub struct Store {
    latest: Mutex<State>,
    disk: Option<Mutex<Disk>>,
    /// Whether the state is meant to outlast the daemon, whatever has become of its disk. A path that can never be a
    /// directory, such as one under `/dev/null`, stands for none.
    pub is_kept: bool,
    saving: Mutex<Saving>,
    wake: Condvar,
}

/// The work of [`Store::keep_saving`].
#[derive(Default)]
struct Saving {
    is_due: bool,
    is_busy: bool,
    /// The number of the node's last save, until the write for it begins.
    number: Option<u64>,
    /// The last write took long.
    is_slow: bool,
    /// The daemon is about to exit, and packets wait until it has.
    is_closed: bool,
}

struct Disk {
    file: StateFile,
    failing: bool,
}

impl Store {
    /// Also gives what the last run left.
    pub fn of(config: &Config) -> (Self, State) {
        let store = Self::open(config.state_dir.as_deref(), config.id);
        if let Some(former) =
            store.disk.as_ref().and_then(|disk| disk.lock().file.succeed(|it| it.is_of(config)))
        {
            store.with(|state| *state = former.for_new_id(config));
        }
        if let Some(key) = &config.encryption.key {
            store.with(|state| state.public_key = Some(key.public.to_string()));
        }
        store.with(|state| state.list_unguarded(config));
        store.with(|state| state.follow_guards(&config.record().prefixes));
        let state = store.with(|state| state.clone());
        (store, state)
    }

    /// The outline that the directory has for this node, or with no `id` for the node that first used it.
    pub fn outline_in(dir: &Path, id: Option<NodeId>) -> Option<String> {
        let owner = file::owner(dir)?;
        Some(Self::open(Some(dir), id.unwrap_or(owner)).with(|state| state.host.outline.clone()))
    }

    fn open(dir: Option<&Path>, id: NodeId) -> Self {
        let (file, latest) = dir.map(|dir| StateFile::open(dir, id)).unzip();
        let is_kept =
            dir.is_some_and(|dir| !dir.metadata().is_err_and(|it| it.kind() == ErrorKind::NotADirectory));
        let disk = file.map(|file| Mutex::new(Disk { file, failing: false }));
        Self {
            latest: latest.unwrap_or_default().into(),
            disk,
            is_kept,
            saving: Mutex::default(),
            wake: Condvar::new(),
        }
    }

    pub fn update_node(&self, update: Update) {
        self.with(|state| state.node.apply(update));
    }

    pub fn update_host(&self, change: impl FnOnce(&mut HostSection)) {
        self.with(|state| change(&mut state.host));
    }

    /// The name that is stored for a node, which the history's files are to use too.
    pub fn name(&self, node: NodeId) -> String {
        let name = self.with(|state| Some(state.node.nodes.get(&node.to_string())?.name.clone()));
        name.unwrap_or_else(|| format!("node {node}"))
    }

    fn with<T>(&self, act: impl FnOnce(&mut State) -> T) -> T {
        act(&mut self.latest.lock())
    }

    /// Has the file brought up to date, without waiting for the disk.
    pub fn save(&self) {
        self.saving.lock().is_due = true;
        self.wake.notify_one();
    }

    /// The same for the node, which numbers its saves.
    pub fn save_for_node(&self, number: u64) {
        self.saving.lock().number = Some(number);
        self.save();
    }

    /// The work of a thread of its own, so that a slow disk holds up no route. It `tell`s of each of the node's saves whether the
    /// next run will have all that is meant to be kept.
    pub fn keep_saving(&self, tell: impl Fn(u64, bool)) -> ! {
        let mut has_failed = false;
        loop {
            let mut saving = self.saving.lock();
            saving.is_busy = false;
            let is_idle = |saving: &mut Saving| !std::mem::take(&mut saving.is_due);
            if has_failed {
                self.wake.wait_while_for(&mut saving, is_idle, RETRY_AFTER);
            } else {
                self.wake.wait_while(&mut saving, is_idle);
            }
            saving.is_busy = true;
            let (number, is_skipped) = (saving.number.take(), saving.is_closed && saving.is_slow);
            drop(saving);
            // A failure has been logged.
            has_failed = !is_skipped && self.write().is_err() && self.is_kept;
            number.into_iter().for_each(|it| tell(it, !is_skipped && !has_failed));
        }
    }

    /// Whether all that was asked for by [`Self::save`] has been tried.
    pub fn is_idle(&self) -> bool {
        matches!(*self.saving.lock(), Saving { is_due: false, is_busy: false, .. })
    }

    pub fn wait_until_idle(&self, patience: Duration) {
        let began = Instant::now();
        while !self.is_idle() && began.elapsed() < patience {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// From now on a slow disk is given only drains to write, since the process cannot end in the middle of a write.
    pub fn close(&self) {
        self.saving.lock().is_closed = true;
    }

    /// Fails if the next run would not have the drains that this one has.
    pub fn save_drains(&self) -> anyhow::Result<()> {
        let drains = |state: &State| {
            let Saved { drained, peers: saved, .. } = &state.node;
            let identities = |name| saved.peers.get(name).map(|peer: &KnownPeer| peer.identities.clone());
            let peers = saved.drained_peers.iter().map(|name| (name.clone(), identities(name)));
            (*drained, peers.collect::<Vec<_>>())
        };
        let written = self.disk.as_ref().map_or(Some(<_>::default()), |disk| {
            let file = &mut disk.lock().file;
            file.has_command = true;
            file.written().map(drains).filter(|_| file.is_on_disk())
        });
        if Some(self.with(|state| drains(state))) == written { Ok(()) } else { self.write() }
    }

    /// Waits until the file is up to date. The first of a run of failures is logged.
    pub fn write(&self) -> anyhow::Result<()> {
        let mut disk = self.disk.as_ref().context("the configuration has no state_dir")?.lock();
        let is_on_disk = disk.file.is_on_disk();
        let written = disk.file.written().filter(|_| is_on_disk);
        let Some(state) = self.with(|state| (Some(&*state) != written).then(|| state.clone())) else {
            return Ok(());
        };
        let began = Instant::now();
        let result = disk.file.write(state).with_context(|| format!("state_dir {}", disk.file.dir.display()));
        self.saving.lock().is_slow = began.elapsed() > SLOW_WRITE;
        if let (false, Err(error)) = (std::mem::replace(&mut disk.failing, result.is_err()), &result) {
            tracing::warn!("drains and learned capacities will not outlast a restart: {error:#}");
            // A command's own write may be the first to fail.
            self.save();
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use neap_node::saved::{KnownNode, KnownPath, SavedFarEnds, SavedPeers};
    use serde_json::Value;

    use super::file::FILE;
    use super::*;

    fn opened(dir: &Path, id: u16) -> State {
        Store::open(Some(dir), NodeId(id)).with(|state| state.clone())
    }

    fn loaded(text: &str) -> State {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(FILE), text).unwrap();
        opened(dir.path(), 1)
    }

    #[test]
    fn missing_and_unknown_keys_and_bad_capacities_are_passed_over() {
        let state = loaded(r#"{"version": 1, "capacity_mbit": {"wg0": 940.5, "bad": -1}, "later": 0}"#);
        let mut expected = State::default();
        expected.node.peers.capacity_mbit.insert("wg0".into(), 940.5);
        assert_eq!(state, expected);
    }

    #[test]
    fn the_last_releases_file_opens_whole() {
        let state = loaded(include_str!("../tests/released/1788d2f/state.json"));
        assert!((state.node.peers.capacity_mbit["t0"] - 19.826_182).abs() < 1e-6);
        assert_eq!((state.node.drained, state.node.peers.drained_peers), (false, ["t1".to_owned()].into()));
        assert_eq!(state.host.guards, ["10.126.0.2/32", "192.168.7.0/24"].map(|it| it.parse().unwrap()));
    }

    #[test]
    fn every_value_in_a_later_releases_file_outlasts_the_migration() {
        /// These were for mechanisms that are gone.
        const RETIRED: &str = "token machine own withdrawn lost long_lost served_marks carried_by_marks clients_tables \
                               screened doubted sharing_tables";
        fn is_within(old: &Value, new: &Value) -> bool {
            let is_retired = |key: &str| RETIRED.split(' ').any(|it| it == key);
            match old {
                Value::Object(keys) => {
                    keys.iter().all(|(key, value)| is_retired(key) || is_within(value, &new[key]))
                }
                value => value == new,
            }
        }
        for text in [
            include_str!("../tests/released/723cb1e/state.json"),
            include_str!("../tests/released/0d14617/state.json"),
            include_str!("../tests/released/6485eab/state.json"),
            include_str!("../tests/released/d18e2f61/state.json"),
        ] {
            let (mut state, mut old) = (loaded(text), serde_json::from_str::<Value>(text).unwrap());
            state.follow_guards(&[]);
            old.as_object_mut().unwrap().retain(|key, _| !["version", "id", "run"].contains(&key.as_str()));
            // Other parts of the file still have keys of these names.
            if let Some(Value::Object(ways)) = old.get_mut("own_ways") {
                ways.retain(|key, _| !["addresses", "lans"].contains(&key.as_str()));
            }
            assert!(is_within(&old, &serde_json::to_value(&state).unwrap()), "{text}\n{state:?}");
        }
    }

    #[test]
    fn it_comes_back_whole_to_its_own_node_and_no_other_daemon_overwrites_it() {
        let scratch = tempfile::tempdir().unwrap();
        let dir = scratch.path().join("new");
        let path = KnownPath { remote: "[fd00::1]:7".parse().unwrap(), local: None, spare: true };
        let peer = KnownPeer { identities: vec!["interface wg1".into()], ..KnownPeer::default() };
        let anycast = r#"{"fd53::1": {"node": 2, "others": [{"node": 3, "open": [18446744073709551615], "other": []}]}}"#;
        let node = Saved {
            unguarded: [(3, "10.3.0.0/24".parse().unwrap())].into(),
            anycast: serde_json::from_str(anycast).unwrap(),
            drained: true,
            silent_peers: ["lon".into()].into(),
            roll: serde_json::from_str(r#"[{"row": [9, 1800000000000, 500, false], "seat": "AA=="}]"#)
                .unwrap(),
            far_ends: SavedFarEnds {
                unexplained: Default::default(),
                tenant_use: serde_json::from_str(r#"{"flows": [[["10.1.0.1", "10.5.0.1"], 7]]}"#).unwrap(),
                far_sites: [("7".into(), "lon".into())].into(),
                far_uses: serde_json::from_str(r#"{"7": {"networks": {"10.5.0.0/24": "10.5.0.1"}}}"#)
                    .unwrap(),
                former_far_ends: vec![<_>::default()],
            },
            reached: [("lon".into(), ([10, 4, 0, 1].into(), [10, 5, 0, 1].into()))].into(),
            nodes: [("7".into(), KnownNode { name: "lon".into(), ..KnownNode::default() })].into(),
            chosen: [("0.0.0.0/0".parse().unwrap(), 7)].into(),
            standbys: [("0.0.0.0/0".parse().unwrap(), 8)].into(),
            peers: SavedPeers {
                capacity_mbit: [("wg0".to_owned(), 940.5)].into(),
                drained_peers: ["wg1".to_owned()].into(),
                paths: [("lon".into(), path)].into(),
                peers: [("wg1".into(), peer)].into(),
                found: [].into(),
                policy_version: Some(7),
            },
        };
        let host = HostSection {
            guards: vec!["10.1.0.0/24".parse().unwrap()],
            memory: serde_json::from_value(serde_json::json!({
                "own_ways": {"routes": [{"network": "10.2.0.0/24", "interface": "lan", "gateway": "10.6.0.1"}], "uplinks": ["eth0"]},
                "covered": {"10.2.0.0/24": 8}, "in_use": ["10.0.0.0/8"], "backed": ["10.2.0.0/24"], "returning": ["10.1.0.0/24"],
                "ways": {"10.2.0.0/24": "direct"}, "held": ["10.2.0.0/24"], "listed": ["10.3.0.0/24"],
            }))
            .unwrap(),
            outline: "name = 'fra'\nid = 1\n".into(),
        };
        let state = State {
            node,
            host,
            nodes_follow_guards: true,
            lists_unguarded: true,
            public_key: Some("key".into()),
        };
        let [first, second] = [1, 2].map(|id| Store::open(Some(&dir), NodeId(id)));
        [&first, &second].iter().for_each(|store| store.with(|latest| *latest = state.clone()));
        first.write().unwrap();
        assert!(format!("{:#}", second.write().unwrap_err()).contains("another daemon"));
        assert_eq!([opened(&dir, 1), opened(&dir, 2)], [state, State::default()]);
    }

    #[test]
    fn the_file_is_replaced_only_by_one_that_is_known_to_be_on_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let store = Store::open(Some(dir.path()), NodeId(1));
        store.with(|state| state.host.guards.push("10.1.0.0/24".parse().unwrap()));
        store.write().unwrap();
        // This draft can be written, but not synced.
        std::os::unix::fs::symlink("/dev/null", dir.path().join("state.json.new")).unwrap();
        store.with(|state| state.host.guards.push("10.2.0.0/24".parse().unwrap()));
        assert!(store.write().is_err());
        assert_eq!(opened(dir.path(), 1).host.guards.len(), 1);
    }

    #[test]
    fn it_is_still_written_when_a_copy_has_taken_its_directorys_place() {
        let scratch = tempfile::tempdir().unwrap();
        let [dir, copy, old] = ["state", "copy", "old"].map(|name| scratch.path().join(name));
        let store = Store::open(Some(&dir), NodeId(1));
        let add_guard = || {
            store.with(|state| state.host.guards.push("10.1.0.0/24".parse().unwrap()));
            store.write().unwrap();
        };
        add_guard();
        fs::create_dir(&copy).unwrap();
        fs::copy(dir.join(FILE), copy.join(FILE)).unwrap();
        add_guard();
        fs::rename(&dir, old).unwrap();
        fs::rename(&copy, &dir).unwrap();
        add_guard();
        assert_eq!(opened(&dir, 1).host.guards.len(), 3);
    }

    #[test]
    fn a_write_that_has_failed_is_tried_again_unasked() {
        let dir = tempfile::tempdir().unwrap();
        let store = &*Box::leak(Box::new(Store::open(Some(dir.path()), NodeId(1))));
        let draft = dir.path().join("state.json.new");
        fs::create_dir(&draft).unwrap();
        store.with(|state| state.node.drained = true);
        store.save();
        std::thread::spawn(|| store.keep_saving(|_, _| {}));
        store.wait_until_idle(Duration::from_secs(20));
        assert!(!opened(dir.path(), 1).node.drained);
        fs::remove_dir(&draft).unwrap();
        let began = Instant::now();
        while !dir.path().join(FILE).exists() {
            assert!(began.elapsed().as_secs() < 20, "it is not written");
            std::thread::sleep(Duration::from_millis(10));
        }
        assert!(opened(dir.path(), 1).node.drained);
    }

    #[test]
    fn a_bad_file_is_an_empty_one() {
        for text in
            ["", "\0\0\0", r#"{"version": 1, "capa"#, r#"{"version": 2, "capacity_mbit": {"wg0": 1}}"#]
        {
            assert_eq!(loaded(text), State::default(), "{text:?}");
        }
        assert_eq!(opened(Path::new("/dev/null/none"), 1), State::default());
    }
}
