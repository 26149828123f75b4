//! The right to change the table, and how it passes from process to process.
//!
//! The kernel lets only the socket that made an owned table change it. A flush passes such a table by, and the table goes
//! when that socket's last descriptor is closed. So a *holder* keeps the socket open, and lends it at its *door*.
//!
//! The door is an abstract socket, which any user can call. Its name and a password are kept with the table, where only
//! those who may change the firewall can read them. The name is bound before the table is made and the two sockets always
//! travel together, so nobody else can have that name while the table stands.

use std::io::{self, PipeReader};
use std::net::Shutdown;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use neap_sys::descriptors;
use netlink_packet_netfilter::nftables::{
    NfTablesMessage as Request, TableAttribute, TableFlags, TableMessage,
};
use netlink_sys::Socket;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::socket::{NetlinkAddr, getsockname, setsockopt, sockopt};
use socket2::{SockFilter, SockRef};

use super::channel::{self, encode};
use super::set::Set;
use super::table::{self, NAME};

/// A transaction must fit the socket's buffer. This is enough for some 400,000 ranges.
const SEND_BUFFER: usize = 32 << 20;
/// A holder answers at once, unless it has been stopped. systemd replaces a dead one well within this.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

/// What is kept with the table. A holder outlives an upgrade, so this and what passes at the door must stay as they are.
#[derive(Clone, Copy)]
struct Secret {
    door: u64,
    password: [u8; 16],
}

impl Secret {
    /// `nft` takes a table's data for a list of types, lengths and values. It does not print a type that it does not know.
    const HEAD: [u8; 2] = [78, 24];

    fn read() -> Option<Self> {
        let (socket, mut data) = (Socket::new(libc::NETLINK_NETFILTER).ok()?, None);
        let question = encode(table::question(NAME), 0);
        channel::ask(socket.as_fd(), &question, |it| data = it.attribute(6).map(Vec::from)).ok()?;
        let (door, password) = data.as_ref()?.strip_prefix(&Self::HEAD)?.split_first_chunk()?;
        Some(Self { door: u64::from_be_bytes(*door), password: password.try_into().ok()? })
    }

    fn encoded(self) -> Vec<u8> {
        [&Self::HEAD[..], &self.door.to_be_bytes(), &self.password].concat()
    }

    fn address(self) -> io::Result<SocketAddr> {
        SocketAddr::from_abstract_name(format!("neap/guard/{:016x}", self.door))
    }

    /// Makes the door. The kernel drops what comes without the password, so that no stranger can fill its queue, or stall
    /// the holder with a file that is slow to close.
    fn bind(self) -> io::Result<UnixDatagram> {
        let step = |code: u32, skip, value| SockFilter::new(code as u16, skip, 0, value);
        let check = |(word, offset): (&[u8; 4], u32)| {
            let load = step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, offset);
            let if_equal = step(libc::BPF_JMP | libc::BPF_JEQ, 1, u32::from_be_bytes(*word));
            [load, if_equal, step(libc::BPF_RET, 0, 0)]
        };
        let checks = self.password.as_chunks().0.iter().zip((0..).step_by(4)).flat_map(check);
        let door = UnixDatagram::bind_addr(&self.address()?)?;
        SockRef::from(&door).attach_filter(&Vec::from_iter(checks.chain([step(
            libc::BPF_RET,
            0,
            u32::MAX,
        )])))?;
        Ok(door)
    }

    /// Gives a line to the holder, even if that has yet to start. Each side keeps it open for as long as it runs.
    fn knock(self) -> io::Result<UnixStream> {
        let (caller, (ours, theirs)) = (UnixDatagram::unbound()?, UnixStream::pair()?);
        caller.set_write_timeout(Some(ANSWER_WITHIN))?;
        caller.connect_addr(&self.address()?)?;
        descriptors::send_with(caller.as_fd(), &self.password, theirs.as_fd()).map(|()| ours)
    }

    /// Gives the table's socket, the door, and the line.
    fn call(self) -> io::Result<(OwnedFd, OwnedFd, UnixStream)> {
        let ours = self.knock()?;
        ours.set_read_timeout(Some(ANSWER_WITHIN))?;
        let next = || descriptors::receive(ours.as_fd());
        let (socket, door) = (next()?, next()?);
        ours.set_read_timeout(None)?;
        Ok((socket, door, ours))
    }
}

pub struct Deed {
    socket: OwnedFd,
    door: UnixDatagram,
    secret: Secret,
    /// It keeps the holder from changing the table while this process may.
    _line: Option<UnixStream>,
    /// This process has made the table, and has yet to start its first holder.
    is_new: AtomicBool,
}

impl Deed {
    /// Borrows the deed, or makes an empty table if there is none. The process then keeps it until it ends.
    pub fn claim() -> io::Result<&'static Self> {
        static CLAIMED: Mutex<Option<&Deed>> = Mutex::new(None);
        let mut claimed = CLAIMED.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(deed) = *claimed {
            return Ok(deed);
        }
        // Another process may make the table at the same moment.
        let deed = match Self::borrow()? {
            Some(deed) => deed,
            None => Self::create().or_else(|error| Self::borrow()?.ok_or(error))?,
        };
        Ok(claimed.insert(Box::leak(deed.into())))
    }

    /// Gives nothing if there is no table.
    pub fn borrow() -> io::Result<Option<Self>> {
        let Some(secret) = Secret::read() else { return Ok(None) };
        match secret.call() {
            Ok((socket, door, line)) => {
                Ok(Some(Self { socket, door: door.into(), secret, _line: Some(line), is_new: false.into() }))
            }
            Err(_) if Secret::read().is_none() => Ok(None),
            Err(_) => {
                Err(io::Error::other("its holder, `neap guard --hold`, does not answer; end that process"))
            }
        }
    }

    /// Looks for the deed among the files that the process was started with.
    pub fn find(files: Vec<OwnedFd>) -> Option<Self> {
        let secret = Secret::read()?;
        let (mut netlink, others): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|it| getsockname::<NetlinkAddr>(it.as_raw_fd()).is_ok());
        let name = secret.address().ok()?;
        let is_door = |it: &UnixDatagram| {
            it.local_addr().is_ok_and(|it| it.as_abstract_name() == name.as_abstract_name())
        };
        let door = others.into_iter().map(UnixDatagram::from).find(is_door)?;
        Some(Self { socket: netlink.pop()?, door, secret, _line: None, is_new: false.into() })
    }

    fn create() -> io::Result<Self> {
        let mut secret = Secret { door: getrandom::u64().map_err(io::Error::other)?, password: [0; 16] };
        getrandom::fill(&mut secret.password).map_err(io::Error::other)?;
        let socket = Socket::new(libc::NETLINK_NETFILTER)?;
        socket.bind_auto()?;
        socket.set_cap_ack(true)?;
        // Only the first user namespace may exceed the host's limit on buffers.
        setsockopt(&socket, sockopt::SndBufForce, &SEND_BUFFER)
            .or_else(|_| setsockopt(&socket, sockopt::SndBuf, &SEND_BUFFER))?;
        let (socket, door) = (socket.as_fd().try_clone_to_owned()?, secret.bind()?);
        let deed = Self { socket, door, secret, _line: None, is_new: true.into() };
        channel::commit(deed.socket(), deed.renewal()).map_err(|error| {
            let is_old = error.raw_os_error() == Some(libc::EINVAL);
            if is_old { io::Error::other("that needs Linux 5.13 or later") } else { error }
        })?;
        Ok(deed)
    }

    pub(super) fn socket(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }

    /// The table lasts for as long as any process has these open.
    pub fn files(&self) -> [BorrowedFd<'_>; 2] {
        [self.socket(), self.door.as_fd()]
    }

    /// The requests that make the table, and empty. A firewall that was saved as JSON can have brought one of that name,
    /// which nobody owns.
    pub(super) fn renewal(&self) -> Vec<Request> {
        let attributes = vec![
            TableAttribute::Name(NAME.into()),
            TableAttribute::Flags(TableFlags::Owner),
            TableAttribute::UserData(self.secret.encoded()),
        ];
        let any = Request::NewTable(TableMessage { attributes: attributes[..1].into() });
        vec![any, table::deletion(NAME), Request::NewTable(TableMessage { attributes })]
    }

    /// Gives each of the table's sets whose name ends in this one's the same members.
    pub(crate) fn refill(&self, like: &Set) -> io::Result<()> {
        let names = channel::sets_of(NAME)?.into_iter().filter(|it| it.ends_with(&like.name));
        let requests = names.flat_map(|name| table::refilling(&like.renamed(name)));
        channel::commit(self.socket(), requests.collect()).map(drop)
    }

    /// Gives a line that ends with the holder, if one answers.
    pub fn find_holder(&self) -> Option<UnixStream> {
        let is_new = self.is_new.swap(false, Ordering::Relaxed);
        (!is_new).then(|| self.secret.call())?.ok().map(|(.., line)| line)
    }

    /// Gives a line that will end with the holder that is about to be started.
    pub fn await_holder(&self) -> io::Result<UnixStream> {
        self.secret.knock()
    }

    /// Answers at the door until the deed is given up. Several processes may do so at once.
    ///
    /// Whenever no borrower is left, `stand_in` is given a pipe that ends as the next one comes. It must not block.
    pub fn hold(&self, stand_in: impl Fn(PipeReader)) -> io::Result<()> {
        let (mut lines, mut alone) = (Vec::<OwnedFd>::new(), None);
        self.door.set_nonblocking(true)?;
        loop {
            while let Ok(line) = descriptors::receive_with(self.door.as_fd(), &self.secret.password) {
                alone = None;
                let _ = self.files().into_iter().try_for_each(|file| descriptors::send(line.as_fd(), file));
                lines.push(line);
            }
            if lines.is_empty() && alone.is_none() {
                alone = io::pipe().map(|(reader, writer)| (stand_in(reader), writer)).ok();
            }
            let files = [self.door.as_fd()].into_iter().chain(lines.iter().map(AsFd::as_fd));
            let mut files = Vec::from_iter(files.map(|it| PollFd::new(it, PollFlags::POLLIN)));
            let _ = poll(&mut files, PollTimeout::NONE);
            let has_ended = |it: PollFd| it.revents().is_some_and(|it| it.contains(PollFlags::POLLHUP));
            let mut ended = Vec::from_iter(files.into_iter().map(has_ended)).into_iter();
            if ended.next() == Some(true) {
                return Ok(());
            }
            lines.retain(|_| ended.next() == Some(false));
        }
    }

    /// Deletes the table, and has every holder exit.
    pub fn give_up(self) -> io::Result<()> {
        channel::commit(self.socket(), vec![table::deletion(NAME)])?;
        self.door.shutdown(Shutdown::Both)
    }
}
