//! The targets by which an exit's client measures whether an exit works.

use std::fmt;
use std::net::{IpAddr, SocketAddr};

use neap_packet::is_routable;

use crate::source::{Error, Source, Text};

/// Each target is probed through each exit every second.
const MAX_TARGETS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExitCheck {
    pub address: IpAddr,
    /// The TCP port that must take a call. Without one, the address must answer a ping.
    pub port: Option<u16>,
}

impl ExitCheck {
    fn parse(text: &str) -> Result<Self, String> {
        let text = text.trim();
        let with_port = text.parse::<SocketAddr>().map(|it| (it.ip(), Some(it.port())));
        let (address, port) = with_port.or_else(|_| text.parse().map(|it| (it, None))).or(Err(
            "is no address; write \"192.0.2.53\" for a ping, or \"198.51.100.1:443\" or \"[2001:db8::1]:443\" for TCP",
        ))?;
        if port == Some(0) {
            return Err("has the port 0; use 1 to 65535, or none for a ping".into());
        }
        if !is_routable(address.into()) {
            return Err(
                "cannot lie behind an exit; use a unicast address that is neither loopback nor link-local"
                    .into(),
            );
        }
        Ok(Self { address, port })
    }
}

impl fmt::Display for ExitCheck {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.port {
            Some(port) => SocketAddr::new(self.address, port).fmt(out),
            None => self.address.fmt(out),
        }
    }
}

impl Source<'_> {
    pub(crate) fn exit_check(&self, raw: &[Text]) -> Result<Vec<ExitCheck>, Error> {
        let target = |(position, text): (usize, &Text)| {
            self.check("exit_check", text, |text| match position < MAX_TARGETS {
                true => ExitCheck::parse(text),
                false => Err(format!("is one too many; list up to {MAX_TARGETS} targets")),
            })
        };
        raw.iter().enumerate().map(target).collect()
    }
}
