//! The whole node, to read. The other files here add what each kind of answer gathers from it.

use crate::context::Context;
use crate::finding::Finding;
use crate::host::HostView;
use crate::peers::Peers;
use crate::policy::Policies;
use crate::pools::Pools;
use crate::prefixes::Prefixes;
use crate::records::{Records, Sla};
use crate::rules::Rules;
use crate::sealing::Sealing;

pub struct View<'a> {
    pub cx: &'a Context,
    pub peers: &'a Peers,
    pub prefixes: &'a Prefixes,
    pub policies: &'a Policies,
    pub sealing: &'a Sealing,
    pub pools: &'a Pools,
    pub finding: &'a Finding,
    pub rules: &'a Rules,
    pub host: &'a HostView,
    pub records: &'a Records,
    pub sla: &'a Sla,
    pub is_drained: bool,
}
