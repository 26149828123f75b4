//! A fleet: one inventory of nodes, sites and tunnels becomes every node's configuration.
//!
//! Everything is made and checked in memory first, so a bad inventory changes no file.

mod claims;
mod ids;
mod inventory;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::Path;

use anyhow::{Context, bail, ensure};

use self::ids::Ids;
use super::source::{Source, read};

/// Only files that begin like this are ever replaced or removed.
const MARK: &str = "# Written by `neap fleet`. Edit the inventory, not this file.\n";

/// How many configurations came to what.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Written {
    pub new: usize,
    pub changed: usize,
    pub unchanged: usize,
    pub removed: usize,
}

/// Makes `out` hold a `NAME.toml` for each node of the inventory, and keeps the nodes' ids in a file beside it.
/// `warnings` gets what is allowed but looks like a slip.
pub fn write(inventory: &Path, out: &Path, warnings: &mut Vec<String>) -> anyhow::Result<Written> {
    let text = read(inventory, "name the inventory, a TOML file")?;
    let ids_file = inventory.with_added_extension("ids");
    let known = Ids::load(&ids_file)?;
    let mut ids = known.clone().unwrap_or_default();
    let configs = Source { file: inventory, text: &text }.fleet(&mut ids, warnings)?;

    let mut present = generated_files(out).with_context(|| format!("cannot read {}", out.display()))?;
    for (name, config) in &configs {
        let file = out.join(format!("{name}.toml"));
        let id = |config: &'_ str| config.lines().find(|line| line.starts_with("id = ")).map(str::to_owned);
        match present.get(name) {
            None => {
                ensure!(!file.exists(), "{} was not written by `neap fleet`; move it away", file.display())
            }
            Some(old) if known.is_none() && id(old) != id(config) => bail!(
                "{} is missing, and without it {name} would get another id; restore it, or use an empty --out",
                ids_file.display()
            ),
            Some(_) => {}
        }
    }

    if known.as_ref() != Some(&ids) {
        replace(&ids_file, &ids.to_text())?;
    }
    fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    let mut written = Written::default();
    for (name, config) in &configs {
        match present.remove(name) {
            Some(old) if old == *config => {
                written.unchanged += 1;
                continue;
            }
            Some(_) => written.changed += 1,
            None => written.new += 1,
        }
        replace(&out.join(format!("{name}.toml")), config)?;
    }
    for name in present.keys() {
        let file = out.join(format!("{name}.toml"));
        fs::remove_file(&file).with_context(|| format!("cannot remove {}", file.display()))?;
        written.removed += 1;
    }
    Ok(written)
}

/// The configurations from an earlier run, by node.
fn generated_files(out: &Path) -> io::Result<BTreeMap<String, String>> {
    let entries = match fs::read_dir(out) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeMap::new()),
        entries => entries?,
    };
    let generated = |entry: fs::DirEntry| {
        let name = entry.file_name().to_str()?.strip_suffix(".toml")?.to_owned();
        Some((name, read(&entry.path(), "").ok().filter(|text| text.starts_with(MARK.trim_end()))?))
    };
    Ok(entries.collect::<io::Result<Vec<_>>>()?.into_iter().filter_map(generated).collect())
}

fn replace(file: &Path, text: &str) -> anyhow::Result<()> {
    crate::disk::replace(file, text.as_bytes()).with_context(|| format!("cannot write {}", file.display()))
}
