//! Replacing a file so that neither a reader nor a power cut finds it half written.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{self, Path, PathBuf};
use std::process::{self, Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

static IN_CHILDREN: AtomicBool = AtomicBool::new(false);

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

/// From now on a child process waits for the disk. A process cannot end while one of its threads does, and the next
/// daemon could not start meanwhile.
pub fn sync_in_children() {
    IN_CHILDREN.store(true, Relaxed);
}

fn sync(file: &File) -> io::Result<()> {
    match IN_CHILDREN.load(Relaxed) {
        true => sync_by(Command::new("/proc/self/exe").arg0("neap").arg("sync"), file),
        false => file.sync_all(),
    }
}

/// The child prints its result, as one that could not be loaded or has panicked exits with a number too.
fn sync_by(child: &mut Command, file: &File) -> io::Result<()> {
    let output = file.try_clone().and_then(|file| child.stdin(file).stderr(Stdio::null()).output());
    match output.ok().and_then(|it| str::from_utf8(&it.stdout).ok()?.trim().parse().ok()) {
        Some(0) => Ok(()),
        Some(errno) => Err(io::Error::from_raw_os_error(errno)),
        // A host that has no room for another process must still store a drain.
        None => file.sync_all(),
    }
}

/// That child's whole life. It prints the number of the error, or 0, unless its parent has gone.
pub fn sync_input() -> ! {
    let errno = nix::unistd::fsync(io::stdin()).map_or_else(|errno| errno as i32, |()| 0);
    process::exit(writeln!(io::stdout(), "{errno}").is_err().into())
}

fn directory(file: &Path) -> io::Result<PathBuf> {
    Ok(path::absolute(file)?.with_file_name(""))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_a_child_prints_is_taken_for_the_disks_error() {
        let file = tempfile::tempfile().unwrap();
        let errno = |script| sync_by(Command::new("sh").args(["-c", script]), &file).err()?.raw_os_error();
        assert_eq!(["exit 127", "echo 0", "echo 28"].map(errno), [None, None, Some(libc::ENOSPC)]);
    }
}
