//! The change log's file. A thread of its own writes it, so that a slow disk never delays a hello.

use std::fmt::{Display, Write as _};
use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};
use std::thread;
use std::time::Duration;

use jiff::Timestamp;

use crate::stop::FILE_PATIENCE;

/// A lone change is written at once. A stream of them wakes the writer no more often than this.
const REST: Duration = Duration::from_millis(20);
/// How often a file that takes nothing is tried again.
const RETRY_EVERY: Duration = Duration::from_millis(200);
/// Bounds the memory that waits for a stuck disk: the queue of batches, and the batch being filled.
const MOST_BATCHES: usize = 8;
const MOST_BYTES: usize = 1 << 20;

pub struct ChangeLog {
    lines: String,
    /// The time of the latest line, which may have been lost.
    latest: Timestamp,
    lost: u64,
    writer: Option<Writer>,
}

struct Writer {
    batches: SyncSender<String>,
    /// Takes the last lines, for which `batches` may have no room.
    last: SyncSender<String>,
    /// It closes when the thread ends.
    ended: Receiver<()>,
}

/// Takes what it writes off the front of `lines`. After an error the file does not end in part of a line, unless it
/// cannot be cut back, and then `lines` begins with the rest of that line.
fn append(file: &mut File, lines: &mut &[u8]) -> io::Result<()> {
    let all = *lines;
    while !lines.is_empty() {
        let error = match file.write(lines) {
            Ok(0) => io::ErrorKind::WriteZero.into(),
            Ok(count) => {
                *lines = &lines[count..];
                continue;
            }
            Err(error) => error,
        };
        let written = all.len() - lines.len();
        let torn = all[..written].iter().rev().take_while(|&&byte| byte != b'\n').count();
        let whole = file.metadata().ok().and_then(|it| it.len().checked_sub(torn as u64));
        if torn > 0 && whole.is_some_and(|length| file.set_len(length).is_ok()) {
            *lines = &all[written - torn..];
        }
        return Err(error);
    }
    Ok(())
}

impl ChangeLog {
    /// A pipe that has no reader yet opens only for reading too, which its mode may forbid. A write to a pipe never
    /// waits, so that one which nobody reads cannot hold up a stop.
    pub fn open(path: &Path) -> io::Result<Self> {
        let is_pipe = path.metadata().is_ok_and(|it| it.file_type().is_fifo());
        let open = |read| {
            File::options().create(true).append(true).read(read).custom_flags(libc::O_NONBLOCK).open(path)
        };
        Self::to(open(is_pipe).or_else(|_| open(false))?)
    }

    fn to(file: impl Into<OwnedFd>) -> io::Result<Self> {
        let mut file = File::from(file.into());
        let (sender, batches) = mpsc::sync_channel::<String>(MOST_BATCHES);
        let ((last, last_lines), (alive, ended)) = (mpsc::sync_channel(1), mpsc::channel());
        let write = move || {
            let (_alive, mut last) = (alive, None);
            loop {
                let Ok(mut lines) =
                    batches.recv().or_else(|_| last.take().map_or_else(|| last_lines.recv(), Ok))
                else {
                    return;
                };
                lines.extend(batches.try_iter().take(MOST_BATCHES));
                // While the file takes nothing the batches back up, and what does not fit in them is counted.
                let (mut unwritten, mut failing) = (lines.as_bytes(), false);
                while let Err(error) = append(&mut file, &mut unwritten) {
                    if last.is_some() {
                        return tracing::warn!("change_log: its last lines are lost: {error}");
                    }
                    if !std::mem::replace(&mut failing, true) {
                        tracing::warn!("change_log: lines wait in memory, and may be lost: {error}");
                    }
                    match last_lines.recv_timeout(RETRY_EVERY) {
                        Err(mpsc::RecvTimeoutError::Disconnected) => last = Some(String::new()),
                        result => last = result.ok(),
                    }
                }
                // A daemon that is stopping does not wait for the rest to end, as packets wait for its successor.
                last = last.or_else(|| last_lines.recv_timeout(REST).ok());
            }
        };
        thread::Builder::new().name("changes".into()).spawn(write)?;
        Ok(Self {
            lines: String::new(),
            latest: Timestamp::UNIX_EPOCH,
            lost: 0,
            writer: Some(Writer { batches: sender, last, ended }),
        })
    }

    pub fn add(&mut self, time: Timestamp, line: impl Display) {
        self.latest = time;
        if self.lines.len() < MOST_BYTES {
            let _ = writeln!(self.lines, "{} {line}", time.as_microsecond());
        } else {
            self.lost += 1;
        }
    }

    /// Hands over the lines so far, if the writer has room. Otherwise they wait for the next call.
    pub fn flush(&mut self) {
        let Some(writer) = self.writer.as_ref().filter(|_| !self.lines.is_empty()) else { return };
        match writer.batches.try_send(std::mem::take(&mut self.lines)) {
            Err(TrySendError::Full(lines)) => self.lines = lines,
            _ if self.lost > 0 => {
                let lost = std::mem::take(&mut self.lost);
                self.add(self.latest, format_args!("lost {lost}"));
            }
            _ => {}
        }
    }
}

/// Waits for what is left to be written, but not for long.
impl Drop for ChangeLog {
    fn drop(&mut self) {
        let Some(Writer { batches, last, ended }) = self.writer.take() else { return };
        let (lines, lost) = (std::mem::take(&mut self.lines), self.lost);
        if lost > 0 {
            self.add(self.latest, format_args!("lost {lost}"));
        }
        let _ = last.send(lines + &self.lines);
        drop((batches, last));
        if ended.recv_timeout(FILE_PATIENCE) == Err(mpsc::RecvTimeoutError::Timeout) {
            tracing::warn!("change_log: its last lines are lost, as it takes no more");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_disk_holds_nobody_up_and_every_line_is_written_or_counted() {
        let (reader, stuck) = io::pipe().unwrap();
        let mut log = ChangeLog::to(stuck).unwrap();
        // This is twice what the writer, its queue and the log can hold together, whenever the writer runs.
        for number in 0..200_000 {
            log.add(Timestamp::UNIX_EPOCH, format_args!("up {number:0200}"));
            log.flush();
        }
        let reading = thread::spawn(|| io::read_to_string(reader).unwrap());
        drop(log);
        let text = reading.join().unwrap();
        let lost = text.lines().filter_map(|line| line.split_once(" lost ")?.1.parse::<usize>().ok());
        let lost: usize = lost.sum();
        assert!(lost > 0);
        assert_eq!(text.matches(" up ").count() + lost, 200_000);
    }

    #[test]
    fn a_file_that_takes_nothing_for_a_while_gets_every_line_whole() {
        let (reader, full) = io::pipe().unwrap();
        nix::fcntl::fcntl(&full, nix::fcntl::FcntlArg::F_SETFL(nix::fcntl::OFlag::O_NONBLOCK)).unwrap();
        let mut log = ChangeLog::to(full).unwrap();
        (0..10_000).for_each(|number| log.add(Timestamp::UNIX_EPOCH, format_args!("up {number}")));
        log.flush();
        thread::sleep(5 * REST);
        log.add(Timestamp::UNIX_EPOCH, format_args!("up 10000"));
        log.flush();
        let mut lines = io::BufRead::lines(io::BufReader::new(reader));
        for number in 0..=10_000 {
            assert_eq!(lines.next().unwrap().unwrap().split_once(' ').unwrap().1, format!("up {number}"));
            // This line is the next to come if the others were dropped.
            log.add(Timestamp::UNIX_EPOCH, format_args!("down {number}"));
            log.flush();
        }
    }

    #[test]
    fn a_pipe_opens_without_a_reader_and_keeps_its_lines_for_one() {
        let dir = tempfile::tempdir().unwrap();
        let (path, (opened, log)) = (dir.path().join("pipe"), mpsc::channel());
        nix::unistd::mkfifo(&path, nix::sys::stat::Mode::S_IRWXU).unwrap();
        let same = path.clone();
        thread::spawn(move || drop(opened.send(ChangeLog::open(&same))));
        let mut log = log.recv_timeout(Duration::from_secs(20)).unwrap().unwrap();
        log.add(Timestamp::UNIX_EPOCH, format_args!("up 1"));
        log.flush();
        let mut lines = io::BufRead::lines(io::BufReader::new(File::open(path).unwrap()));
        assert!(lines.next().unwrap().unwrap().ends_with(" up 1"));
    }

    #[test]
    fn a_full_pipe_that_nobody_reads_does_not_keep_the_writer_from_ending() {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("pipe");
        nix::unistd::mkfifo(&path, nix::sys::stat::Mode::S_IRWXU).unwrap();
        let Writer { batches, last, ended } = ChangeLog::open(&path).unwrap().writer.take().unwrap();
        batches.send("1 up 1\n".repeat(1 << 18)).unwrap();
        drop((batches, last));
        assert_eq!(ended.recv_timeout(Duration::from_secs(20)), Err(mpsc::RecvTimeoutError::Disconnected));
    }
}
