//! Runs babeld on a node. The kernel does its forwarding, so the lab must stop that when the daemon is killed.

use std::fs;
use std::path::Path;

use anyhow::Result;
use neap_scenario::NodeIx;
use netlink_packet_route::AddressFamily;
use netlink_packet_route::route::{RouteProtocol, RouteType};

use super::daemon::{Daemon, NodeFiles};
use super::sys::netlink::Netlink;
use super::sys::netns::sysctl;
use super::{Lab, hosts};

/// Quick hellos, and a cost that is nearly linear in delay.
const TUNED: &str = "hello-interval 0.5 update-interval 10 split-horizon true rxcost 8 \
                     rtt-min 0.01 rtt-max 500 max-rtt-penalty 16000";

pub struct Babeld {
    pub tuned: bool,
}

impl Daemon for Babeld {
    fn program(&self, _: NodeIx, _: usize) -> &Path {
        Path::new("babeld")
    }

    fn prepare(&self, lab: &Lab, node: NodeIx, files: &NodeFiles) -> Result<Vec<String>> {
        let about = &lab.scenario.nodes[node];
        anyhow::ensure!(
            about.transit && !about.drained,
            "{:?} has `transit` or `drained`, which only Neap is given; remove it",
            about.name
        );
        lab.hosts[node].namespace.within(|| {
            let netlink = Netlink::open()?;
            // As after a reboot: an earlier daemon's routes are gone.
            netlink
                .routes(RouteProtocol::Babel)?
                .into_iter()
                .try_for_each(|route| netlink.delete_route(route))?;
            netlink.set_address(hosts::LOOPBACK, hosts::ipv6(node).into(), 128)?;
            if lab.with_ipv4 {
                netlink.set_address(hosts::LOOPBACK, hosts::ipv4(node).into(), 32)?;
            }
            Ok(())
        })?;
        let mut config = format!("default type tunnel {}\n", if self.tuned { TUNED } else { "" });
        for &(_, dir) in &lab.scenario.nodes[node].links {
            config += &format!("interface {}\n", hosts::interface(&lab.scenario, dir));
        }
        fs::write(&files.config, config)?;
        let state = format!("{}/babel-state", files.state);
        // babeld refuses to start with no interface at all.
        let alone = lab.scenario.nodes[node].links.is_empty().then_some("lo");
        Ok(["-c", &files.config, "-S", &state, "-I", ""].into_iter().chain(alone).map(String::from).collect())
    }

    fn killed(&self, lab: &Lab, node: NodeIx) -> Result<()> {
        lab.hosts[node].namespace.within(|| {
            sysctl("ipv6/conf/all/forwarding", 0)?;
            sysctl("ipv4/ip_forward", 0)
        })
    }

    fn reachable(&self, lab: &Lab, node: NodeIx) -> Result<usize> {
        let routes = lab.hosts[node].namespace.within(|| Netlink::open()?.routes(RouteProtocol::Babel))?;
        let usable =
            routes.iter().map(|route| &route.header).filter(|route| route.kind == RouteType::Unicast);
        Ok(usable.filter(|route| route.address_family == AddressFamily::Inet6).count())
    }
}
