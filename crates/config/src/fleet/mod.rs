//! A fleet: one inventory of nodes, sites and tunnels becomes every node's configuration.
//!
//! Everything is made and checked in memory first, so a bad inventory changes no file.

mod claims;
mod directory;
mod doors;
mod files;
mod ids;
mod inventory;
mod members;
mod pools;
mod ranges;
mod reach;
mod revoked_keys;
mod roster;
mod rules;
mod seeds;
mod signing;
mod tables;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use serde::{Deserialize, Serialize};

use self::ids::Ids;
use self::inventory::Fleet;
use self::signing::Signing;
use crate::config::Config;
use crate::config::GENERATED;
use crate::disk::replace_among_others;
use crate::policy::{Format, Lifted, Policy, Signer, SigningKey};
use crate::source::{Source, read, read_bytes};

/// The policy's name in the directory that gets the configurations.
pub const POLICY_FILE: &str = "fleet.policy";

/// How many files came to what.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Written {
    pub new: usize,
    pub changed: usize,
    pub unchanged: usize,
    pub removed: usize,
}

/// All that it takes to bring a directory in line with an inventory.
pub struct Plan {
    out: PathBuf,
    /// The ids file and its text, if that changes.
    ids: Option<(PathBuf, String)>,
    pub changes: Vec<FileChange>,
    unchanged: usize,
    /// As it is once the plan is carried out.
    pub policy: Option<Policy>,
}

pub struct FileChange {
    pub file: PathBuf,
    /// Whose configuration it is. The policy is nobody's.
    pub node: Option<String>,
    /// Its text before and after. A file that is made or removed lacks one.
    pub old: Option<String>,
    pub new: Option<String>,
}

impl FileChange {
    /// For a configuration that changes: what a reload would do once the `policy` is in force, or why a restart is needed.
    pub fn reload(&self, policy: Option<&Policy>) -> Option<Result<Vec<String>, String>> {
        let direct = |mut config: Config| {
            if let Some(policy) = policy {
                config.seed_ranges.clear();
                config.follow_directory(policy);
            }
            config
        };
        let parse =
            |text: &Option<String>| text.as_ref().map(|text| Config::parse(&self.file, text).map(direct));
        self.node.as_ref()?;
        Some(match (parse(&self.old)?, parse(&self.new)?) {
            (Ok(old), Ok(new)) => new.changes_from(&old),
            _ => Err("its old file has an error, so it is not known what its daemon runs by".into()),
        })
    }
}

impl Plan {
    pub fn counts(&self) -> Written {
        let new = self.changes.iter().filter(|it| it.old.is_none()).count();
        let removed = self.changes.iter().filter(|it| it.new.is_none()).count();
        Written { new, changed: self.changes.len() - new - removed, unchanged: self.unchanged, removed }
    }

    pub fn carry_out(&self) -> anyhow::Result<()> {
        if let Some((file, text)) = &self.ids {
            // It may be a link to a copy that others share.
            replace_among_others(&[(file.canonicalize().unwrap_or(file.clone()), text)])?;
        }
        fs::create_dir_all(&self.out).with_context(|| format!("cannot make {}", self.out.display()))?;
        let written = self.changes.iter().filter_map(|it| Some((it.file.clone(), it.new.as_deref()?)));
        replace_among_others(&written.collect::<Vec<_>>())?;
        for FileChange { file, .. } in self.changes.iter().filter(|it| it.new.is_none()) {
            fs::remove_file(file).with_context(|| format!("cannot remove {}", file.display()))?;
        }
        Ok(())
    }

    fn add(&mut self, node: Option<String>, old: Option<String>, new: Option<String>) {
        let file = self.out.join(node.as_ref().map_or(POLICY_FILE.into(), |name| format!("{name}.toml")));
        match old == new {
            true => self.unchanged += 1,
            false => self.changes.push(FileChange { file, node, old, new }),
        }
    }

    /// The policy keeps the version of the one in the directory if it says the same, and otherwise gets the next.
    fn add_policy(
        &mut self,
        body: &str,
        signing: &Signing,
        last: Option<Policy>,
        is_first: bool,
        former_pools: &[String],
        warnings: &mut Vec<String>,
    ) -> anyhow::Result<()> {
        let file = self.out.join(POLICY_FILE);
        let old = last.as_ref().map(Policy::text);
        let version = last.as_ref().map_or(0, |last| last.version);
        let sign = |version, lifted: &Lifted| {
            let lines =
                lifted.iter().map(|(name, at)| format!("{} = {at}\n", toml::Value::from(name.as_str())));
            signing.sign(version, &format!("{body}\n[lifted]\n{}", String::from_iter(lines)))
        };
        let carried = last.as_ref().map(|last| last.lifted.clone()).unwrap_or_default();
        let mut text = sign(version.max(signing.least_version), &carried);
        if version >= signing.least_version && old.as_ref() != Some(&text) {
            text = sign(version + 1, &carried);
        }
        let mut policy = Policy::parse(&file, &text)?;
        if let Some(lifted) =
            last.as_ref().map(|last| policy.lifted_after(last, former_pools)).filter(|it| *it != carried)
        {
            text = sign(policy.version, &lifted);
            policy = Policy::parse(&file, &text)?;
        }
        if last.is_none() && !is_first && policy.version == 1 {
            let remedy = "if the fleet has a policy already, copy a node's `state_dir/policy-ID` over it, and run this again";
            warnings.push(format!("there was no {}, so this is version 1; {remedy}", file.display()));
        }
        warnings.extend(match last.as_ref().map(|it| (it.format, policy.format)) {
            Some((Format::First, Format::Directory)) => Some("the policy changes its format: apply it first, and copy the nodes' files only then".into()),
            Some((Format::Directory, Format::First)) => Some("the policy changes its format: reload every node with its new file first, and apply it only then".into()),
            _ => None,
        });
        let reinstated = last.iter().flat_map(|last| policy.reinstated_since(last));
        warnings.extend(reinstated.map(|who| format!("{who} is no longer revoked")));
        self.add(None, old, Some(text));
        self.policy = Some(policy);
        Ok(())
    }
}

/// Plans for `out` to hold a `NAME.toml` for each node of the inventory, and its policy if it asks for one. The nodes'
/// ids are kept in a file beside the inventory. `warnings` gets what is allowed but looks like a slip.
pub fn plan(inventory: &Path, out: &Path, warnings: &mut Vec<String>) -> anyhow::Result<Plan> {
    let text = read(inventory, "name the inventory, a TOML file")?;
    let ids_file = inventory.with_added_extension("ids");
    let known = Ids::load(&ids_file)?;
    let mut present = marked_files(out).with_context(|| format!("cannot read {}", out.display()))?;
    let mut ids = known.clone().unwrap_or_default();
    ids.seen = present.iter().map(|(name, old)| (name.clone(), old.id)).collect();
    let policy_file = out.join(POLICY_FILE);
    let last = policy_file.symlink_metadata().is_ok().then(|| Policy::load(&policy_file)).transpose();
    last.iter().flatten().for_each(|last| ids.recall(last));
    let former_pools = Vec::from_iter(ids.pools.keys().cloned());
    let source = Source { file: inventory, text: &text };
    let parse = |old: &Marked| Some((old.id, Config::parse(out, &old.text).ok()?));
    let files = || present.values().filter_map(parse).collect();
    let Fleet { configs, directed_peers, policy } =
        source.fleet(&mut ids, last.iter().flatten().next(), files, warnings)?;

    if known.is_none() && !(present.is_empty() && matches!(last, Ok(None))) {
        warnings.push(format!(
            "{} is missing, so the ids of retired nodes and removed pools may be given out again; restore it if you can",
            ids_file.display()
        ));
    }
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

    let ids = Some(ids.to_text()).filter(|text| known.as_ref().map(Ids::to_text).as_ref() != Some(text));
    let ids = ids.map(|text| (ids_file.clone(), text));
    let mut plan = Plan { out: out.to_owned(), ids, changes: Vec::new(), unchanged: 0, policy: None };
    let is_first = known.as_ref().is_none_or(|it| it.signers.is_empty());
    let is_founding = is_first && matches!(last, Ok(None));
    if let Some((body, signing)) = policy {
        let last = last.map_err(|error| {
            anyhow!(
                "{error}. The next version follows from that file, so without it set `version` under [policy]"
            )
        })?;
        plan.add_policy(&body, &signing, last, is_first, &former_pools, warnings)?;
    }
    for (name, config) in configs {
        let old = present.remove(&name).map(|old| old.text);
        let both = old.as_ref().zip(plan.policy.as_ref());
        let new = match both.and_then(|(old, policy)| files::lasting_founding_peers(old, &config, policy)) {
            Some(peers) => files::with_founding_peers(&config, peers),
            _ if is_founding => files::with_founding_peers(&config, &directed_peers[&name]),
            _ => config,
        };
        plan.add(Some(name), old, Some(new));
    }
    for (name, old) in present {
        if is_known(&name, &old) {
            plan.add(Some(name), Some(old.text), None);
        } else {
            let file = out.join(format!("{name}.toml"));
            let (file, ids_file) = (file.display(), ids_file.display());
            warnings.push(format!("{file} is left alone, as {ids_file} never gave its id to that node"));
        }
    }
    Ok(plan)
}

/// What it takes to invite servers into the pools of an inventory.
pub struct Inviter {
    /// What the inventory's policy says, but for its version.
    pub policy: Policy,
    pub key: SigningKey,
    /// The keys that the nodes' files trust.
    pub trusted: Vec<Signer>,
    /// The pools that `neap fleet` has written a policy for.
    pub written: Vec<String>,
}

impl Inviter {
    /// It writes nothing.
    pub fn load(inventory: &Path) -> anyhow::Result<Self> {
        let text = read(inventory, "name the inventory, a TOML file")?;
        let mut ids = Ids::load(&inventory.with_added_extension("ids"))?.unwrap_or_default();
        let written = ids.pools.keys().cloned().collect();
        let fleet =
            Source { file: inventory, text: &text }.fleet(&mut ids, None, BTreeMap::new, &mut Vec::new())?;
        let (body, signing) = fleet.policy.with_context(|| {
            format!(
                "{} has no [policy], whose key signs a token; add one, and a [[pool]]",
                inventory.display()
            )
        })?;
        let policy = Policy::parse(inventory, &signing.sign(1, &body))?;
        Ok(Self { policy, key: signing.key, trusted: signing.trusted, written })
    }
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
        let head =
            text.trim_start_matches('\u{feff}').strip_prefix(GENERATED.trim_end())?.split("\n[").next()?;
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
