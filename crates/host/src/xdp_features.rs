//! Asks the kernel what each device's driver can do with XDP. That may change with the program, the MTU or a veth's peer.

use std::collections::BTreeMap;
use std::io;

use netfilter_core::{DecodeError, Emitable, NlasIterator, ParseableParametrized};
use netlink_packet_generic::{GenlFamily, GenlHeader};

use crate::remotes::{dump, family_id};

/// The bits of `enum netdev_xdp_act`.
#[derive(Clone, Copy, Debug, Default)]
pub struct XdpFeatures(u64);

impl XdpFeatures {
    /// Those of all devices, by their indices.
    pub fn read() -> io::Result<BTreeMap<u32, Self>> {
        let family = family_id(Device::family_name()).ok_or(io::ErrorKind::Unsupported)?;
        Ok(dump(family, Device::default())?.into_iter().map(|it| (it.index, it.features)).collect())
    }

    /// Whether the driver runs a program, and hands the frames that it redirects to another driver.
    pub fn redirects(self) -> bool {
        self.0 & 1 << 1 != 0
    }

    /// Whether it sends such frames.
    pub fn sends(self) -> bool {
        self.0 & 1 << 2 != 0
    }

    /// Whether it takes frames in several buffers, as jumbo frames are.
    pub fn receives_jumbo(self) -> bool {
        self.0 & 1 << 5 != 0
    }

    pub fn sends_jumbo(self) -> bool {
        self.0 & 1 << 6 != 0
    }
}

/// The message `NETDEV_CMD_DEV_GET`. As a request it has no attributes.
#[derive(Debug, Default)]
struct Device {
    index: u32,
    features: XdpFeatures,
}

impl GenlFamily for Device {
    fn family_name() -> &'static str {
        "netdev"
    }

    fn command(&self) -> u8 {
        1
    }

    fn version(&self) -> u8 {
        1
    }
}

impl Emitable for Device {
    fn buffer_len(&self) -> usize {
        0
    }

    fn emit(&self, _: &mut [u8]) {}
}

impl ParseableParametrized<[u8], GenlHeader> for Device {
    fn parse_with_param(bytes: &[u8], _: GenlHeader) -> Result<Self, DecodeError> {
        let (index, features, mut device) = (1, 3, Self::default());
        for attribute in NlasIterator::new(bytes) {
            let attribute = attribute?;
            if attribute.kind() == index {
                device.index = netfilter_core::parse_u32(attribute.value())?;
            } else if attribute.kind() == features {
                device.features = XdpFeatures(netfilter_core::parse_u64(attribute.value())?);
            }
        }
        Ok(device)
    }
}
