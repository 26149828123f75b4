//! Runs babeld on a node. The kernel does its forwarding, so the lab must stop that when the daemon is killed.

use std::fs;
use std::net::IpAddr;
use std::path::Path;

use anyhow::Result;
use neap_host::Netlink;
use neap_sandbox::sysctl;
use neap_scenario::NodeIx;
use netlink_packet_route::route::{RouteMessage, RouteProtocol, RouteType};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};

use super::daemon::{Daemon, NodeFiles};
use super::lab::Lab;
use super::{classes, hosts};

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
            let mut netlink = Netlink::open(0)?;
            // As after a reboot: an earlier daemon's routes are gone.
            for route in routes(&mut netlink)? {
                netlink.change_one(Message::DelRoute(route))?;
            }
            for address in classes::addresses(&lab.scenario, node) {
                netlink.add_address(hosts::LOOPBACK, IpAddr::V6(address).into())?;
            }
            if lab.with_ipv4 {
                netlink.add_address(hosts::LOOPBACK, IpAddr::V4(hosts::ipv4(node)).into())?;
            }
            Ok(())
        })?;
        let mut config = format!("default type tunnel {}\n", if self.tuned { TUNED } else { "" });
        for &(_, dir) in lab.scenario.nodes[node].links.iter().filter(|it| !lab.scenario.is_possible(it.1)) {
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
        let routes = lab.hosts[node].namespace.within(|| routes(&mut Netlink::open(0)?))?;
        let usable =
            routes.iter().map(|route| &route.header).filter(|route| route.kind == RouteType::Unicast);
        Ok(usable.filter(|route| route.address_family == AddressFamily::Inet6).count())
    }
}

/// The routes of both families that babeld has installed.
fn routes(netlink: &mut Netlink) -> Result<Vec<RouteMessage>> {
    let mut routes = Vec::new();
    netlink.dump(Message::GetRoute(RouteMessage::default()), |message| match message {
        Message::NewRoute(route) if route.header.protocol == RouteProtocol::Babel => routes.push(route),
        _ => {}
    })?;
    Ok(routes)
}
