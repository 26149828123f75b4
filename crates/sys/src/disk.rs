//! The one way to put a file on the disk for good. Whatever is confirmed as saved has been written here.
//!
//! After an error, a reader may find the old contents or the new, and a power cut may bring back either. A later sync can
//! succeed without storing anything, so the only remedy is to [`replace`] the file again.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{self, Path};

use crate::sync::sync;

/// Returns once the new contents would outlast a power cut. No reader finds them half written. Missing directories are made.
///
/// The draft is `FILE.new`, so that no crash leaves more than one behind. Only one thread at a time may write a file.
pub fn replace(file: &Path, contents: &[u8]) -> io::Result<()> {
    replace_with_mode(file, contents, 0o666)
}

/// The same for a file that only its owner may read.
pub fn replace_secret(file: &Path, contents: &[u8]) -> io::Result<()> {
    replace_with_mode(file, contents, 0o600)
}

fn replace_with_mode(file: &Path, contents: &[u8], mode: u32) -> io::Result<()> {
    let (draft, directory) = (file.with_added_extension("new"), path::absolute(file)?.with_file_name(""));
    // A file gets its name only once its directory is on the disk, so this is needed just for the first version.
    if !file.exists() {
        make_directory(&directory)?;
    }
    // A draft that was left behind may be another user's, or have another mode.
    if draft.is_file() {
        fs::remove_file(&draft)?;
    }
    let mut written = File::options().write(true).create(true).mode(mode).open(&draft)?;
    // A file system may store the renaming before the contents, unless it is made to wait for them.
    let outcome = written.write_all(contents).and_then(|()| sync(&written));
    outcome.and_then(|()| fs::rename(&draft, file)).inspect_err(|_| _ = fs::remove_file(&draft))?;
    sync(&File::open(directory)?)
}

/// Returns once a file that an earlier process has replaced is on the disk. That process may have been killed too early.
pub fn settle(file: &Path) -> io::Result<()> {
    sync(&File::open(file)?)?;
    sync(&File::open(path::absolute(file)?.with_file_name(""))?)
}

/// The same for an operator's file. That may be a link, lie on a file system that cannot be written, or lie in a directory
/// that this user may not list. In the last case only the file itself is synced.
pub fn settle_foreign(file: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    [file, &file.canonicalize()?].into_iter().try_for_each(|path| match settle(path) {
        Err(error) if matches!(error.kind(), InvalidInput | PermissionDenied | ReadOnlyFilesystem) => Ok(()),
        outcome => outcome,
    })
}

/// Returns once the directory exists, and would outlast a power cut.
pub fn make_directory(directory: &Path) -> io::Result<()> {
    fs::create_dir_all(directory)?;
    let directory = directory.canonicalize()?;
    let device = directory.metadata()?.dev();
    // A parent that this user cannot open, or that is on another file system, has no entry that was made here.
    let parents = directory.ancestors().skip(1).map_while(|it| File::open(it).ok());
    parents.take_while(|it| it.metadata().is_ok_and(|it| it.dev() == device)).try_for_each(|it| sync(&it))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_made_with_its_directories_and_stays_as_it_was_if_its_draft_cannot_be_synced() {
        let scratch = tempfile::tempdir().unwrap();
        let file = scratch.path().join("a/b/file");
        replace(&file, b"a long first version").unwrap();
        std::os::unix::fs::symlink("/dev/null", file.with_added_extension("new")).unwrap();
        assert!(replace(&file, b"second").is_err());
        assert_eq!(fs::read(&file).unwrap(), b"a long first version");

        fs::write(file.with_added_extension("new"), "a draft that a crash has left").unwrap();
        replace_secret(&file, b"third").unwrap();
        assert_eq!(
            (fs::read(&file).unwrap(), file.metadata().unwrap().mode() & 0o777),
            (b"third".into(), 0o600)
        );
    }
}
