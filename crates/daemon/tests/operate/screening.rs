//! The screen at a boot, and beside guests whose frames meet no firewall of the host's.

use neap_sandbox::Namespace;
use socket2::Type;

use crate::answering::check_servers;
use crate::exit_seal::client;
use crate::exit_table::OUTSIDE;
use crate::exits::SERVERS;
use crate::leaks::gateways;
use crate::naming::FLAP;
use crate::seal::{Wire, send_from, sh};
use crate::together;

#[test]
fn an_uplink_that_comes_up_after_a_boots_guard_is_screened() {
    let _together = together();
    let mut world = client("");
    world.neap(1, "reload");
    world.stop(1);
    world.forget_as_at_a_boot(1);
    world.run(1, "ip link set to2 down && ip address flush dev to2");
    world.guard(1);
    world.run(1, &format!("{FLAP}; ip address add 30.0.1.9/24 dev to2; ip route add default via 30.0.1.2"));
    check_servers(&world, OUTSIDE, 100);
    world.run(1, "nft flush ruleset; for v in -4 -6; do ip $v rule flush protocol 78; ip $v route flush proto 78; done");
    for (addresses, way) in
        [(SERVERS, "refused"), (["10.9.0.3", "fd00:9::3"], "refused"), (["30.0.1.2", "2b00:1::2"], "default")]
    {
        for kind in [Type::DGRAM, Type::STREAM] {
            assert_eq!(addresses.map(|it| world.connects(kind, None, it)), [way; 2], "{addresses:?}");
        }
    }
}

#[test]
fn a_guest_on_a_macvlan_reaches_its_router_from_an_announced_network() {
    let _together = together();
    let (world, guest) = (gateways(2, "announce = ['10.5.0.0/24']"), Namespace::new().unwrap());
    let wire = Wire::tap(&world, 2);
    sh(&wire.far_end, "ip address add 10.5.0.2/24 dev world");
    world.run(2, "ip route add 10.5.0.0/24 via 192.0.2.2");
    world.run(2, &format!("ip link add eth0 link uplink netns {} type macvlan mode bridge", guest.path()));
    world.neap(2, "reload");
    sh(
        &guest,
        "ip link set eth0 up; ip address add 10.5.0.7/24 dev eth0; ip route add default via 10.5.0.2; ping -c1 -w9 10.5.0.2",
    );
    assert_eq!(wire.carries_from(&world, &["10.9.0.1"], |to| send_from(&guest, to)), [true]);

    sh(&wire.far_end, "ip route add default via 192.0.2.1 src 10.5.0.2");
    world.pause(2);
    world.run(2, "nft flush ruleset; ip route flush proto 78 table all; ip rule flush protocol 78");
    let forwarded = wire.carries_from(&world, &["10.9.0.1", "20.0.0.1"], |to| send_from(&wire.far_end, to));
    assert_eq!(forwarded, [false, true], "what the host itself forwards from that network is screened");
}

#[test]
fn a_router_on_a_macvlan_forwards_a_lan_that_the_host_is_on_too() {
    let _together = together();
    let (world, guest) = (gateways(2, ""), Namespace::new().unwrap());
    let wire = Wire::tap(&world, 2);
    world.run(2, "ip link add shared up type bridge; ip address add 10.5.0.2/24 dev shared");
    world.run(2, &format!("ip link add eth0 link uplink netns {} type macvlan mode bridge", guest.path()));
    world.until("it is routed", || world.way(2, "10.9.0.1") == "overlay");
    world.neap(2, "reload");
    sh(&wire.far_end, "ip address add 10.6.0.2/24 dev world");
    sh(&guest, "ip link set eth0 up; ip address add 10.6.0.7/24 dev eth0; ping -c1 -w9 10.6.0.2");
    for source in ["10.5.0.9", "10.5.0.2"] {
        sh(
            &guest,
            &format!("ip address add {source} dev eth0; ip route replace default via 10.6.0.2 src {source}"),
        );
        assert_eq!(wire.carries_from(&world, &["10.9.0.1"], |to| send_from(&guest, to)), [true]);
    }
}

#[test]
fn a_boots_guard_leaves_the_qdisc_to_whoever_made_it_last_time() {
    let _together = together();
    let mut world = crate::World::new(2, &[(1, 2)]);
    world.plug(1, 2);
    world.add_uplink(1);
    world.keep_state(1);
    let set_up = "tc qdisc add dev uplink clsact";
    world.run(1, set_up);
    (1..=2).for_each(|node| world.start(node));
    world.converge();
    world.neap(1, "reload");
    assert!(world.run(1, "tc filter show dev uplink egress").contains("6327"));
    world.stop(1);
    world.forget_as_at_a_boot(1);
    world.run(1, "ip link set uplink down && ip address flush dev uplink");
    world.guard(1);
    world.run(1, set_up);
}
