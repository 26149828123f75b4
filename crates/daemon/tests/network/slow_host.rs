//! A host that takes longer to send a packet than the daemon would like to leave between two.

use std::thread::sleep;
use std::time::Duration;

use crate::world::World;

#[test]
fn a_daemon_whose_sends_are_slow_stops_its_test_traffic_and_keeps_its_other_links() {
    let world = World::prepared(3, &[(1, 2), (1, 3)], |world| {
        let config = world.read(1, "toml").replace("'to2'\n", "'to2'\nbandwidth = '100 Mbit/s'\n");
        std::fs::write(world.path(1, "toml"), config).unwrap();
    });
    let (control_thread, trace) = (world.thread(1, "neap"), world.path(1, "trace"));
    let slowly = "-e trace=sendmmsg -e raw=sendmmsg -e inject=sendmmsg:delay_enter=300";
    let _strace = world.spawn(1, &format!("exec strace {slowly} -o {trace:?} -p {control_thread}"));
    world.until("its sends are delayed", || world.read(1, "trace").contains("DELAYED"));

    // More traffic than the configured bandwidth has the daemon test the tunnel with trains and filler.
    let [mut client, _server] = world.iperf3(1, 2, "10.9.0.2", 5201, "-u -b 110M -l 1200 -t 2");
    world.until("the traffic has ended", || client.0.try_wait().unwrap().is_some());

    let sent = || {
        let shown: serde_json::Value = serde_json::from_str(&world.run(1, "ip -s -j link show to2")).unwrap();
        shown[0]["stats64"]["tx"]["bytes"].as_u64().unwrap()
    };
    world.until("the tunnel carries under 1 Mbit/s", || {
        let before = sent();
        sleep(Duration::from_secs(1));
        sent() - before < 125_000
    });
    world.converge();
    world.ping(3, 1);
}
