//! Levels of lines on standard error, in the form that systemd's journal wants if it is the reader.

use std::io;
use std::os::fd::AsFd;

use tracing::Level;

/// What a line on standard error starts with to have this level.
pub fn prefix(level: Level) -> &'static str {
    if is_journal() { priority(level) } else { "" }
}

/// Children inherit the variable, so it names the stream that it is about (systemd.exec(5)).
pub fn is_journal() -> bool {
    let stream = nix::sys::stat::fstat(io::stderr().as_fd()).map(|it| format!("{}:{}", it.st_dev, it.st_ino));
    stream.is_ok_and(|stream| std::env::var("JOURNAL_STREAM") == Ok(stream))
}

/// As in sd-daemon(3).
pub fn priority(level: Level) -> &'static str {
    match level {
        Level::ERROR => "<3>",
        Level::WARN => "<4>",
        _ => "<6>",
    }
}
