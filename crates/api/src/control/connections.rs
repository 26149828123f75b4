//! The connections that other nodes have to this node's anycast addresses, which a drain can wait for.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::{IpAddr, SocketAddr};

use serde::{Deserialize, Serialize};

/// What has no socket on this host counts as running for this long after its last packet.
const QUIET_S: f64 = 5.0;
/// Linux's numbers for the TCP states in which data may still pass: ESTABLISHED, SYN_RECV, FIN_WAIT1, CLOSE_WAIT,
/// LAST_ACK and CLOSING.
const OPEN: [&str; 6] = ["01", "03", "04", "08", "09", "0B"];
/// Data may also come in FIN_WAIT2, while a program still has the socket.
const FIN_WAIT2: &str = "05";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Connections {
    /// This node's addresses that another node has, or has had, too. They are in order.
    pub addresses: Vec<IpAddr>,
    /// The host's open TCP sockets on them or redirected from them, less those of its own clients.
    pub open: usize,
    /// The time since the overlay carried anything but ICMP for them, or else since the start.
    pub quiet_s: f64,
    /// The host only forwards to one of them, so no socket here tells of that one's connections.
    #[serde(default)]
    pub is_forwarded: bool,
}

impl Connections {
    pub fn have_ended(&self) -> bool {
        self.addresses.is_empty() || self.open == 0 && self.quiet_s >= QUIET_S
    }

    /// Fills in `open`. A busy host has many sockets, so this is not for the control thread. `redirected` has the
    /// near and the far end of each connection that the host has translated from one of the addresses.
    pub fn count_sockets(mut self, redirected: &BTreeSet<[SocketAddr; 2]>) -> io::Result<Self> {
        if !self.addresses.is_empty() {
            each_open_socket(|ends| {
                let is_served = self.addresses.binary_search(&ends[0].ip()).is_ok();
                self.open += usize::from(is_served || redirected.contains(&ends));
            })?;
        }
        Ok(self)
    }
}

/// Gives the near and the far end of each of the host's open TCP sockets, less those of its own clients.
pub fn each_open_socket(mut visit: impl FnMut([SocketAddr; 2])) -> io::Result<()> {
    for table in ["/proc/net/tcp", "/proc/net/tcp6"] {
        let file = match File::open(table) {
            // A kernel without IPv6 has no table for it.
            Err(error) if error.kind() == io::ErrorKind::NotFound && table.ends_with('6') => continue,
            file => file?,
        };
        for line in BufReader::new(file).lines() {
            open_ends(&line?).map(&mut visit);
        }
    }
    Ok(())
}

/// The near and the far end in a line of the kernel's table, if the socket is open and they have different addresses.
fn open_ends(line: &str) -> Option<[SocketAddr; 2]> {
    let mut fields = line.split_whitespace().skip(1);
    let (local, remote, state) = (address(fields.next()?)?, address(fields.next()?)?, fields.next()?);
    let inode = fields.nth(5)?;
    let is_open = OPEN.contains(&state) || state == FIN_WAIT2 && inode != "0";
    (is_open && local.ip() != remote.ip()).then_some([local, remote])
}

/// The kernel prints an address as 32-bit words in the host's byte order, and then the port.
fn address(field: &str) -> Option<SocketAddr> {
    let (hex, port) = field.split_once(':')?;
    let number = u128::from_str_radix(hex, 16).ok()?;
    let words = [96, 64, 32, 0].map(|shift| ((number >> shift) as u32).to_ne_bytes());
    let whole = IpAddr::from(<[u8; 16]>::try_from(words.as_flattened()).ok()?);
    let ip = if hex.len() == 8 { words[3].into() } else { whole.to_canonical() };
    Some(SocketAddr::new(ip, u16::from_str_radix(port, 16).ok()?))
}
