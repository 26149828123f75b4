//! The files in an operator's directories, which Neap does not have to itself.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{self, Path, PathBuf};
use std::thread;

use anyhow::Context;

/// A disk commits the writes of so many threads together, where it would make each of thousands wait in turn.
const WRITERS: usize = 32;

/// Does what [`neap_sys::disk::replace`] does, for several files of one directory that other people's files may be in. Each
/// draft has a name that none of those has. No file is replaced until all the drafts are written.
pub fn replace_among_others(files: &[(PathBuf, &str)]) -> anyhow::Result<()> {
    let failed = |file: &Path| format!("cannot write {}", file.display());
    let draft = |(file, text): &(PathBuf, &str)| -> io::Result<_> {
        let mut drafts = tempfile::Builder::new();
        let mut draft = drafts
            .prefix(".neap-")
            .permissions(Permissions::from_mode(0o666))
            .tempfile_in(directory(file)?)?;
        draft.write_all(text.as_bytes())?;
        draft.as_file().sync_all().map(|()| draft.into_temp_path())
    };
    let draft_all = |share: &[(PathBuf, &str)]| -> anyhow::Result<Vec<_>> {
        share.iter().map(|it| draft(it).with_context(|| failed(&it.0))).collect()
    };
    let drafts = thread::scope(|scope| {
        let shares = files.chunks(files.len().div_ceil(WRITERS).max(1));
        let writers: Vec<_> = shares.map(|share| scope.spawn(move || draft_all(share))).collect();
        writers
            .into_iter()
            .map(|it| it.join().expect("a writer does not panic"))
            .collect::<Result<Vec<_>, _>>()
    })?;
    for (draft, (file, _)) in drafts.into_iter().flatten().zip(files) {
        draft.persist(file).map_err(|it| it.error).with_context(|| failed(file))?;
    }
    let Some((file, _)) = files.first() else { return Ok(()) };
    File::open(directory(file)?).and_then(|it| it.sync_all()).with_context(|| failed(file))
}

/// The files in a directory whose names are wanted. One that cannot be read has none.
pub fn newest_first(dir: &Path, is_wanted: impl Fn(&str) -> bool) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let wanted = entries.filter(|it| it.file_name().to_str().is_some_and(&is_wanted));
    let mut files: Vec<_> = wanted.map(|it| it.path()).filter(|it| it.is_file()).collect();
    files.sort_by_cached_key(|it| std::cmp::Reverse(it.metadata().and_then(|it| it.modified()).ok()));
    files
}

fn directory(file: &Path) -> io::Result<PathBuf> {
    Ok(path::absolute(file)?.with_file_name(""))
}
