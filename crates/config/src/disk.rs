//! Replacing a file so that neither a reader nor a power cut finds it half written.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{self, Path, PathBuf};

use neap_sys::sync;

/// Returns once the new contents are on the disk. Until then the file has its old ones.
///
/// The draft is `FILE.new`, so that no crash leaves more than one behind. That suits only a directory of our own.
pub fn replace(file: &Path, contents: &[u8]) -> io::Result<()> {
    replace_by(&file.with_added_extension("new"), file, contents)
}

/// The same in a directory that other people's files may be in. The draft has a name that none of those has.
pub fn replace_among_others(file: &Path, contents: &[u8]) -> io::Result<()> {
    let mut drafts = tempfile::Builder::new();
    let draft =
        drafts.prefix(".neap-").permissions(Permissions::from_mode(0o666)).tempfile_in(directory(file)?)?;
    replace_by(draft.path(), file, contents)
}

fn replace_by(draft: &Path, file: &Path, contents: &[u8]) -> io::Result<()> {
    let mut written = File::create(draft)?;
    written.write_all(contents)?;
    // A file system may store the renaming before the contents, unless it is made to wait for them.
    sync(&written)?;
    fs::rename(draft, file)?;
    sync(&File::open(directory(file)?)?)
}

fn directory(file: &Path) -> io::Result<PathBuf> {
    Ok(path::absolute(file)?.with_file_name(""))
}
