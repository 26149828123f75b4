//! The state file: each tunnel's learned capacity, as a head start for the next run.
//!
//! Nothing depends on it, so one that is missing, old, corrupt or unwritable is never an error.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::path::Path;

use serde::{Deserialize, Serialize};

const FILE: &str = "state.json";
const VERSION: u32 = 1;
const MAX_SIZE: u64 = 1 << 20;

/// Mbit/s by interface.
pub type Capacities = BTreeMap<String, f64>;

#[derive(Serialize, Deserialize)]
struct Stored {
    version: u32,
    capacity_mbit: Capacities,
}

pub fn load(dir: &Path) -> Capacities {
    let read = |file: File| serde_json::from_reader::<_, Stored>(BufReader::new(file.take(MAX_SIZE))).ok();
    let stored = File::open(dir.join(FILE)).ok().and_then(read).filter(|stored| stored.version == VERSION);
    let mut capacities = stored.map(|stored| stored.capacity_mbit).unwrap_or_default();
    capacities.retain(|_, mbit| (0.001..1e7).contains(mbit));
    capacities
}

pub fn save(dir: &Path, capacity_mbit: Capacities) -> io::Result<()> {
    let draft = dir.join(FILE).with_extension("new");
    fs::create_dir_all(dir)?;
    fs::write(&draft, serde_json::to_vec_pretty(&Stored { version: VERSION, capacity_mbit })?)?;
    fs::rename(draft, dir.join(FILE))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn loaded(text: &str) -> Capacities {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join(FILE), text).unwrap();
        load(dir.path())
    }

    #[test]
    fn version_1_opens_and_round_trips() {
        let capacities = loaded(r#"{"version": 1, "capacity_mbit": {"wg0": 940.5, "bad": -1}, "later": 0}"#);
        assert_eq!(capacities, [("wg0".to_owned(), 940.5)].into());
        let dir = tempfile::tempdir().unwrap();
        save(&dir.path().join("new"), capacities.clone()).unwrap();
        assert_eq!(load(&dir.path().join("new")), capacities);
    }

    #[test]
    fn a_bad_file_is_an_empty_one() {
        for text in
            ["", "\0\0\0", r#"{"version": 1, "capa"#, r#"{"version": 2, "capacity_mbit": {"wg0": 1}}"#]
        {
            assert!(loaded(text).is_empty(), "{text:?}");
        }
        assert!(load(Path::new("/dev/null/none")).is_empty());
    }
}
