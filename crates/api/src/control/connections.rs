//! The connections that other nodes have to this node's anycast addresses, which a drain can wait for.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::net::IpAddr;

use serde::{Deserialize, Serialize};

/// What has no socket on this host counts as running for this long after its last packet.
const QUIET_S: f64 = 5.0;
/// Linux's numbers for the TCP states in which data may still pass: ESTABLISHED, SYN_RECV, FIN_WAIT1, CLOSE_WAIT,
/// LAST_ACK and CLOSING.
const OPEN: [&str; 6] = ["01", "03", "04", "08", "09", "0B"];

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Connections {
    /// This node's addresses that another node has, or has had, too. They are in order.
    pub addresses: Vec<IpAddr>,
    /// The host's open TCP sockets on them, less those of its own clients.
    pub open: usize,
    /// The time since the overlay delivered anything but ICMP for them, or else since the start.
    pub quiet_s: f64,
}

impl Connections {
    pub fn have_ended(&self) -> bool {
        self.addresses.is_empty() || self.open == 0 && self.quiet_s >= QUIET_S
    }

    /// Fills in `open`. A busy host has many sockets, so this is not for the control thread.
    pub fn count_sockets(mut self) -> io::Result<Self> {
        for table in ["/proc/net/tcp", "/proc/net/tcp6"].into_iter().filter(|_| !self.addresses.is_empty()) {
            let file = match File::open(table) {
                // A kernel without IPv6 has no table for it.
                Err(error) if error.kind() == io::ErrorKind::NotFound && table.ends_with('6') => continue,
                file => file?,
            };
            for line in BufReader::new(file).lines() {
                let address = served_address(&line?);
                self.open += usize::from(address.is_some_and(|it| self.addresses.binary_search(&it).is_ok()));
            }
        }
        Ok(self)
    }
}

/// The local address in a line of the kernel's table, if the socket is open and its far end has another.
fn served_address(line: &str) -> Option<IpAddr> {
    let mut fields = line.split_whitespace().skip(1);
    let (local, remote, state) = (address(fields.next()?)?, address(fields.next()?)?, fields.next()?);
    (OPEN.contains(&state) && local != remote).then_some(local)
}

/// The kernel prints an address as 32-bit words in the host's byte order, and then the port.
fn address(field: &str) -> Option<IpAddr> {
    let hex = field.split_once(':')?.0;
    let number = u128::from_str_radix(hex, 16).ok()?;
    let words = [96, 64, 32, 0].map(|shift| ((number >> shift) as u32).to_ne_bytes());
    let whole = IpAddr::from(<[u8; 16]>::try_from(words.as_flattened()).ok()?);
    Some(if hex.len() == 8 { words[3].into() } else { whole.to_canonical() })
}
