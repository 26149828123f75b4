//! A fleet: one inventory of nodes, sites and tunnels becomes every node's configuration.
//!
//! Everything is made and checked in memory first, so a bad inventory changes no file.

mod claims;
mod ids;
mod inventory;
mod reach;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use serde::Deserialize;

use self::ids::Ids;
use super::source::{Source, read, read_bytes};

/// A file is replaced or removed only if it begins like this, and has a name and an id that the ids file knows together.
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
    let mut present = marked_files(out).with_context(|| format!("cannot read {}", out.display()))?;
    let mut ids = known.clone().unwrap_or_default();
    ids.seen = present.iter().map(|(name, old)| (name.clone(), old.id)).collect();
    let configs = Source { file: inventory, text: &text }.fleet(&mut ids, warnings)?;

    let is_known = |name: &str, old: &Marked| known.as_ref().is_some_and(|it| it.has_given(name, old.id));
    for (name, config) in &configs {
        let file = out.join(format!("{name}.toml"));
        let (file, is_there, ids_file) =
            (file.display(), file.symlink_metadata().is_ok(), ids_file.display());
        match present.get(name) {
            None => ensure!(
                !is_there,
                "{file} was not written by `neap fleet`, or its first line, `name` or `id` has been changed, \
                 or it cannot be read; move it away"
            ),
            Some(old) if is_known(name, old) || old.text == *config => {}
            Some(old) if known.is_none() => ensure!(
                ids.has_given(name, old.id),
                "{ids_file} is missing, and without it {name} would get another id; restore it, or use an empty --out"
            ),
            Some(Marked { id, .. }) => bail!(
                "{file} has the id {id}, which {ids_file} never gave to {name}; \
                 if that is out of date restore its latest version, and otherwise move {file} away"
            ),
        }
    }

    if known.as_ref().map(Ids::to_text) != Some(ids.to_text()) {
        // It may be a link to a copy that others share.
        replace(&ids_file.canonicalize().unwrap_or(ids_file.clone()), &ids.to_text())?;
    }
    fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    let mut written = Written::default();
    for (name, config) in &configs {
        match present.remove(name) {
            Some(old) if old.text == *config => {
                written.unchanged += 1;
                continue;
            }
            Some(_) => written.changed += 1,
            None => written.new += 1,
        }
        replace(&out.join(format!("{name}.toml")), config)?;
    }
    for (name, old) in &present {
        let file = out.join(format!("{name}.toml"));
        if !is_known(name, old) {
            let (file, ids_file) = (file.display(), ids_file.display());
            warnings.push(format!("{file} is left alone, as {ids_file} never gave its id to that node"));
            continue;
        }
        fs::remove_file(&file).with_context(|| format!("cannot remove {}", file.display()))?;
        written.removed += 1;
    }
    Ok(written)
}

/// A file that looks as if an earlier run had written it. So does a copy that someone has edited.
struct Marked {
    id: u16,
    text: String,
}

impl Marked {
    fn parse(name: &str, text: String) -> Option<Self> {
        #[derive(Deserialize)]
        struct Head {
            name: String,
            id: u16,
        }
        // Only the two lines that matter are read, so a slip elsewhere does not make the file another's.
        let head = text.trim_start_matches('\u{feff}').strip_prefix(MARK.trim_end())?.split("\n[").next()?;
        let matters = |line: &&str| {
            line.split_once('=')
                .is_some_and(|it| matches!(it.0.trim().trim_matches(['"', '\'']), "name" | "id"))
        };
        let lines: Vec<_> = head.lines().filter(matters).map(str::trim_end).collect();
        let head: Head = toml::from_str(&lines.join("\n")).ok()?;
        (head.name == name).then_some(Self { id: head.id, text })
    }
}

/// By node.
fn marked_files(out: &Path) -> io::Result<BTreeMap<String, Marked>> {
    let entries = match fs::read_dir(out) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeMap::new()),
        entries => entries?,
    };
    let generated = |entry: fs::DirEntry| {
        let name = entry.file_name().to_str()?.strip_suffix(".toml")?.to_owned();
        let marked =
            Marked::parse(&name, String::from_utf8_lossy(&read_bytes(&entry.path(), "").ok()?).into())?;
        Some((name, marked))
    };
    Ok(entries.collect::<io::Result<Vec<_>>>()?.into_iter().filter_map(generated).collect())
}

fn replace(file: &Path, text: &str) -> anyhow::Result<()> {
    crate::disk::replace_among_others(file, text.as_bytes())
        .with_context(|| format!("cannot write {}", file.display()))
}
