//! A new daemon deletes nothing of the last one's before it knows what to keep, and has made what takes its place.

use nix::sys::signal::Signal;

use crate::exits::{SERVERS, network};
use crate::leaks::gateways;
use crate::{World, together};

impl World {
    /// Restarts a daemon. Returns what became of the rules and routes until it answered, a line for each change.
    pub fn changes_in_a_restart(&mut self, node: usize) -> Vec<String> {
        self.signal(node, Signal::SIGTERM);
        self.reap(node);
        let _monitor =
            self.spawn(node, &format!("exec ip monitor route rule >{:?}", self.path(node, "seen")));
        let mark = |world: &World, table: &str| {
            world.until("the monitor keeps up", || {
                world.run(
                    node,
                    &format!("ip route add throw 10.99.0.1 table {table}; ip route flush table {table}"),
                );
                world.read(node, "seen").contains(&format!("table {table}"))
            });
        };
        mark(self, "9001");
        self.start(node);
        self.until("it answers", || self.status(node).is_some());
        mark(self, "9002");
        self.read(node, "seen").lines().filter(|it| it.contains("proto 78")).map(str::to_owned).collect()
    }

    /// The routes into the device may come and go meanwhile, as they have their guards behind them.
    #[track_caller]
    pub fn assert_a_restart_deletes_nothing(&mut self, node: usize) {
        let mut deleted = self.changes_in_a_restart(node);
        deleted.retain(|it| {
            it.starts_with("Deleted") && !it.contains("metric 2048") && !it.contains("metric 2304")
        });
        assert_eq!(deleted, [""; 0]);
    }
}

#[test]
fn a_restart_keeps_what_an_exits_client_has_for_its_own_addresses_and_networks() {
    let _together = together();
    for table in ["", "table = 78"] {
        let mut world = network(table, "30.0.3.9");
        world.raise_lan(1);
        world.run(
            1,
            "set -e; ip address add 10.53.0.53 dev lo; ip route add 10.70.0.0/24 via 10.60.1.7
            for v in -4 -6; do ip $v rule add priority 100 lookup 78; done",
        );
        world.browses_by_the_exit();
        world
            .reload(1, &format!("announce = ['10.53.0.53', '10.70.0.0/24']\n{}", world.read(1, "toml")))
            .unwrap();
        world.until("the holes or rules are there", || {
            let all = world.run(1, "ip rule; ip route show table 78; true");
            all.contains("throw 10.70.0.0/24")
                || world.run(1, "nft list ruleset").contains("ct label") && table.is_empty()
        });
        world.assert_a_restart_deletes_nothing(1);
    }
}

#[test]
fn a_restart_keeps_the_way_past_a_port_without_carrier() {
    let _together = together();
    let mut world = gateways(3, "announce = ['10.60.1.0/24', 'fd60:0:1::/64']");
    world.run(2, "ip link set far down");
    world.until("the standby is used", || {
        world.is_served_by(2, "node3") && !world.run(2, "ip route; ip -6 route").contains("2000000002")
    });
    world.assert_a_restart_deletes_nothing(2);
}

#[test]
fn a_change_of_table_makes_the_new_way_to_the_exit_before_it_breaks_the_old() {
    let _together = together();
    let mut world = network("announce_via_default = ['10.70.0.0/24']", "30.0.3.9");
    world.run(1, "for v in -4 -6; do ip $v rule add priority 100 lookup 78; done");
    let config = world.read(1, "toml");
    for (table, made, broken) in
        [("table = 78", "default table 78", "lookup 6328"), ("", "lookup 6328", "default table 78")]
    {
        world.until("the exit is used", || SERVERS.iter().all(|it| world.way(1, it) == "overlay"));
        std::fs::write(world.path(1, "toml"), format!("{table}\n{config}")).unwrap();
        let changes = world.changes_in_a_restart(1);
        let first = |text, is_deleted| {
            let is_it = |it: &String| it.contains(text) && it.starts_with("Deleted") == is_deleted;
            changes.iter().position(is_it).unwrap_or_else(|| panic!("no {text} in {changes:#?}"))
        };
        assert!(first(made, false) < first(broken, true), "{changes:#?}");
    }
}
