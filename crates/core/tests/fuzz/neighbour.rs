//! Coverage-guided fuzzing of routers whose neighbour sends any bytes inside its epoch:
//!
//!     cargo fuzz run --fuzz-dir crates/core/tests/fuzz -s none -a neighbour

#![no_main]
#![allow(dead_code, reason = "the tests use more of the harness")]

#[path = "../router/net.rs"]
mod net;
#[path = "../router/puppet.rs"]
mod puppet;

libfuzzer_sys::fuzz_target!(|input: (bool, Vec<(u8, bool, &[u8])>)| {
    let mut net = net::Net::new(&[(0, 1, 2), (1, 2, 2)]);
    let mut puppet = puppet::Puppet::join(&mut net, 0);
    net.busy = input.0;
    for (wait_ms, as_frames, bytes) in input.1.into_iter().take(16) {
        match puppet.tag(&net) {
            Some(tag) if as_frames => {
                net.deliver(puppet.end, &[&[0x10][..], &tag.0.to_be_bytes(), bytes].concat())
            }
            _ => puppet.send_segment(&mut net, &bytes[..bytes.len().min(neap_core::wire::MAX_SEGMENT)]),
        }
        puppet.run(&mut net, wait_ms.into());
    }
    assert!(net.most_bytes_a_second() <= net::MOST_BYTES_A_SECOND);
    assert_eq!(net.nodes[1].router.counters().malformed, 0, "nonsense is never passed on malformed");
});
