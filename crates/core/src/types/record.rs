//! What a node says about itself.

use ipnet::IpNet;

/// The most prefixes that one node may announce.
pub const MAX_PREFIXES: usize = 1024;
/// The most prefixes that a node keeps for all other nodes together, including those that their records leave
/// out for now (see [`Roles::suspended`]).
pub const MAX_FOREIGN_PREFIXES: usize = 1 << 20;
/// The longest node name, in bytes.
pub const MAX_NAME: usize = 63;

/// The most bytes of tags that a record has, with one more for each tag.
pub const MAX_TAG_BYTES: usize = 512;

/// A node's name and prefixes. They travel together, and take effect together.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Record {
    pub name: String,
    pub prefixes: Vec<IpNet>,
    /// What kind of prefixes these are. It is optional on the wire.
    pub roles: Option<Roles>,
    /// The node's site, which is empty if it has none. It is optional on the wire too.
    pub site: Option<String>,
    /// The items that the core only passes on, as they were on the wire: [the tags](Self::tags), and what a later version has added.
    pub unknown: Vec<u8>,
}

impl Record {
    /// Those that are [wayless](Self::wayless), and those that the host [translates](Roles::translated).
    pub fn routeless(&self) -> &[IpNet] {
        let count = self.roles.map_or(0, |it| usize::from(it.wayless) + usize::from(it.translated));
        &self.prefixes[self.prefixes.len().saturating_sub(count)..]
    }

    /// See [`Roles::wayless`].
    pub fn wayless(&self) -> &[IpNet] {
        let count = self.roles.map_or(0, |it| it.wayless.into());
        &self.prefixes[self.prefixes.len().saturating_sub(count)..]
    }

    /// Whether a prefix that the record leaves out may be one that its node has lost its way to, and so is not withdrawn.
    pub fn may_have_lost(&self, prefix: IpNet) -> bool {
        self.roles.is_some_and(|roles| roles.suspended && roles.lost.is_none_or(|lost| lost.may_have(prefix)))
    }
}

/// Says what kind of prefixes a record has, and how far other nodes should rely on them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Roles {
    /// How many of the prefixes, from the first on, are the node's own addresses. The rest are networks behind it.
    pub addresses: u16,
    /// The record leaves out some networks because the node has lost its way to them. They still belong to the overlay.
    pub suspended: bool,
    /// Which networks those may be. Without it, any that the record leaves out may be one.
    pub lost: Option<PrefixDigest>,
    /// Routes may leave its kernel table by a failure. Version 0.4.1 lifts the guards of all that the digest lacks, so the
    /// digest is then sent where that version does not read it.
    pub has_table: bool,
    /// The node is drained or stopping, so a prefix that another node announces too should go there.
    pub drained: bool,
    /// How many of the prefixes, from the last backwards, are networks that the node has no known way to deliver to.
    pub wayless: u16,
    /// How many before those have no route either, but have answered.
    pub translated: u16,
    /// How many of its tunnels the node has drained. When that falls, senders go back to the gateways that they had left.
    pub drained_tunnels: u8,
    /// It has heard that another node uses its id, so the packets for it may reach that one.
    pub has_duplicate: bool,
    /// It is stopping, and may be back in a moment. A node that has only just been drained does not say so.
    pub stopping: bool,
    /// A digest of the tenants that the node enforces, if it has any. Version 0.3.0 drops this too.
    pub tenants: Option<u64>,
    /// The node seals from end to end. The number changes when it has lost the keys of its sessions.
    pub sealing_run: Option<u32>,
    /// The node keeps rules about paths, which version 0.4.1 does not. This is a digest of the rules that forbid its own
    /// packets some paths, or zero if there are none.
    pub rules: Option<u32>,
}

/// A Bloom filter of prefixes: it has all that were put in, and seldom another. Single addresses may be many, so they
/// have the second half to themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PrefixDigest(pub [u8; 32]);

impl PrefixDigest {
    /// The bytes that stand for a prefix, each with its bit. The hash is FNV-1a, mixed by a multiplication.
    fn places(prefix: IpNet) -> impl Iterator<Item = (usize, u8)> {
        let address = match prefix.trunc() {
            IpNet::V4(net) => net.addr().to_ipv6_mapped(),
            IpNet::V6(net) => net.addr(),
        };
        let bytes = address.octets().into_iter().chain([prefix.prefix_len()]);
        let hash = bytes
            .fold(0xcbf2_9ce4_8422_2325_u64, |hash, it| (hash ^ u64::from(it)).wrapping_mul(0x100_0000_01b3));
        let half = if prefix.prefix_len() == prefix.max_prefix_len() { 16 } else { 0 };
        let picks = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes().into_iter().take(3);
        picks.map(move |pick| (half + usize::from(pick >> 4), 1 << (pick & 7)))
    }

    pub fn may_have(&self, prefix: IpNet) -> bool {
        Self::places(prefix).all(|(byte, bit)| self.0[byte] & bit != 0)
    }
}

impl Extend<IpNet> for PrefixDigest {
    fn extend<I: IntoIterator<Item = IpNet>>(&mut self, prefixes: I) {
        prefixes.into_iter().flat_map(Self::places).for_each(|(byte, bit)| self.0[byte] |= bit);
    }
}

impl FromIterator<IpNet> for PrefixDigest {
    fn from_iter<I: IntoIterator<Item = IpNet>>(prefixes: I) -> Self {
        let mut digest = Self::default();
        digest.extend(prefixes);
        digest
    }
}

/// Names one version of a node's record. The node draws a random one at every start and every change, so it
/// needs neither a disk nor a clock. Editions have no order: every other node takes the one that its next hop has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Edition(pub u32);

impl Edition {
    pub const UNKNOWN: Self = Self(0);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_digest_tells_networks_apart_however_many_single_addresses_it_has() {
        let network = |number: u8| IpNet::new_assert([10, 1, number, 0].into(), 24);
        let hosts = (0..1024_u16).map(|it| IpNet::new_assert([10, 2, (it >> 8) as u8, it as u8].into(), 32));
        let digest: PrefixDigest = hosts.clone().chain([network(0), network(1)]).collect();
        assert!(hosts.into_iter().all(|host| digest.may_have(host)));
        assert!((0..=255).filter(|&number| digest.may_have(network(number))).eq([0, 1]));
    }
}
