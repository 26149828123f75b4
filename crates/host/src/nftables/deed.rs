//! The right to change the table, and how it passes from process to process.
//!
//! The kernel lets only the socket that made an owned table change it. A flush passes such a table by, and the table goes
//! when that socket's last descriptor is closed. So a *holder* keeps the socket open, and lends it at its *door*.
//!
//! The door is an abstract socket, which any user can call. Its name and a password are kept with the table, where only
//! those who may change the firewall can read them. The name is bound before the table is made and the two sockets always
//! travel together, so nobody else can have that name while the table stands.

use std::io;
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

    /// Gives the table's socket, the door, and a pipe that ends with the holder.
    fn call(self) -> io::Result<[OwnedFd; 3]> {
        let (caller, (ours, theirs)) = (UnixDatagram::unbound()?, UnixStream::pair()?);
        caller.set_write_timeout(Some(ANSWER_WITHIN))?;
        ours.set_read_timeout(Some(ANSWER_WITHIN))?;
        caller.connect_addr(&self.address()?)?;
        descriptors::send_with(caller.as_fd(), &self.password, theirs.as_fd())?;
        drop(theirs);
        let next = || descriptors::receive(ours.as_fd());
        Ok([next()?, next()?, next()?])
    }
}

pub struct Deed {
    socket: OwnedFd,
    door: UnixDatagram,
    secret: Secret,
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
            Ok([socket, door, _]) => {
                Ok(Some(Self { socket, door: door.into(), secret, is_new: false.into() }))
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
        Some(Self { socket: netlink.pop()?, door, secret, is_new: false.into() })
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
        let deed = Self { socket, door, secret, is_new: true.into() };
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

    /// Gives a pipe that ends with the holder, if one answers.
    pub fn find_holder(&self) -> Option<OwnedFd> {
        let is_new = self.is_new.swap(false, Ordering::Relaxed);
        (!is_new).then(|| self.secret.call())?.ok().map(|[.., pipe]| pipe)
    }

    /// Answers at the door until the deed is given up. Several processes may do so at once.
    pub fn hold(&self) -> io::Result<()> {
        let (lifeline, _our_end) = io::pipe()?;
        self.door.set_nonblocking(true)?;
        loop {
            let mut door = [PollFd::new(self.door.as_fd(), PollFlags::POLLIN)];
            if poll(&mut door, PollTimeout::NONE).is_ok()
                && door[0].revents().is_some_and(|it| it.contains(PollFlags::POLLHUP))
            {
                return Ok(());
            }
            if let Ok(caller) = descriptors::receive_with(self.door.as_fd(), &self.secret.password) {
                let mut files = self.files().into_iter().chain([lifeline.as_fd()]);
                let _ = files.try_for_each(|file| descriptors::send(caller.as_fd(), file));
            }
        }
    }

    /// Deletes the table, and has every holder exit.
    pub fn give_up(self) -> io::Result<()> {
        channel::commit(self.socket(), vec![table::deletion(NAME)])?;
        self.door.shutdown(Shutdown::Both)
    }
}
