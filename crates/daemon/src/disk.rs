//! Replacing a file so that neither a reader nor a power cut finds it half written.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{self, Path};

/// Returns once the new contents are on the disk. Until then the file has its old ones.
pub fn replace(file: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = file.with_added_extension("new");
    let mut written = File::create(&draft)?;
    written.write_all(contents)?;
    // A file system may store the renaming before the contents, unless it is made to wait for them.
    written.sync_all()?;
    fs::rename(draft, file)?;
    File::open(path::absolute(file)?.with_file_name(""))?.sync_all()
}
