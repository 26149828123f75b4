//! Finds the first rule that a flow meets, without trying the rules one by one.
//!
//! This is the bit vector method of Lakshman and Stiliadis. Each field's values are cut into stretches over which the
//! same rules hold. A search for each field gives those rules as bits, and the first bit that all have is the answer.

use super::rule::{DSCP, FIELDS, FROM, NO_VNI, PORT, PROTOCOL, Rule, TENANT, TO, VNI, WRAPPER};
use crate::dissect::FlowHeaders;
use crate::ranges::number;

/// Rules are indexed in blocks of this many words of bits, so that memory grows with their number and not its square.
const WORDS: usize = 16;
const BLOCK: usize = 64 * WORDS;

type Bits = [u64; WORDS];

/// One field of a block of rules.
struct Column {
    /// The first value of each stretch but the first, which begins at zero.
    edges: Vec<u128>,
    holding: Vec<Bits>,
}

impl Column {
    fn new(rules: &[Rule], field: usize) -> Self {
        let edges =
            rules.iter().enumerate().flat_map(|(at, rule)| rule[field].edges().map(move |it| (it, at)));
        let mut edges: Vec<_> = edges.collect();
        edges.sort_unstable();
        let mut bits = [0; WORDS];
        let mut column = Self { edges: Vec::new(), holding: vec![bits] };
        for same in edges.chunk_by(|a, b| a.0 == b.0) {
            same.iter().for_each(|&(_, at)| bits[at / 64] ^= 1 << (at % 64));
            column.edges.push(same[0].0);
            column.holding.push(bits);
        }
        column
    }

    fn at(&self, value: impl Into<u128>) -> &Bits {
        let value = value.into();
        &self.holding[self.edges.partition_point(|&edge| edge <= value)]
    }
}

#[derive(Default)]
pub(super) struct Index(Vec<[Column; FIELDS]>);

impl Index {
    pub fn new(rules: &[Rule]) -> Self {
        Self(
            rules.chunks(BLOCK).map(|rules| std::array::from_fn(|field| Column::new(rules, field))).collect(),
        )
    }

    /// The position of the first rule that holds for a packet with these values.
    pub fn first_holding(&self, values: [u128; FIELDS]) -> Option<usize> {
        self.0.iter().enumerate().find_map(|(block, columns)| {
            let holding: [_; FIELDS] = std::array::from_fn(|field| columns[field].at(values[field]));
            (0..WORDS).find_map(|at| {
                let bits = holding.iter().fold(u64::MAX, |all, it| all & it[at]);
                (bits != 0).then(|| block * BLOCK + 64 * at + bits.trailing_zeros() as usize)
            })
        })
    }

    /// The position of the first rule that holds for the flow's own headers, or for those of its wrapper.
    pub fn find(&self, FlowHeaders { tuple, wrapper }: &FlowHeaders, dscp: u8, tenant: u64) -> Option<usize> {
        self.0.iter().enumerate().find_map(|(block, columns)| {
            let (dscp, vni) =
                (columns[DSCP].at(dscp), columns[VNI].at(wrapper.map_or(NO_VNI, |it| it.vni.into())));
            let tenant = columns[TENANT].at(tenant);
            let first = |protocol: u128, [from, to]: [_; 2], ports: [u16; 2]| {
                let (protocol, [source, dest]) =
                    (columns[PROTOCOL].at(protocol), ports.map(|it| columns[PORT].at(it)));
                let (from, to) = (columns[FROM].at(number(from)), columns[TO].at(number(to)));
                (0..WORDS).find_map(|at| {
                    let bits = tenant[at]
                        & dscp[at]
                        & vni[at]
                        & protocol[at]
                        & from[at]
                        & to[at]
                        & (source[at] | dest[at]);
                    (bits != 0).then(|| block * BLOCK + 64 * at + bits.trailing_zeros() as usize)
                })
            };
            let outer = wrapper.and_then(|it| first(WRAPPER, it.addresses, [it.port; 2]));
            first(tuple.protocol.into(), tuple.addresses, tuple.ports).into_iter().chain(outer).min()
        })
    }
}
