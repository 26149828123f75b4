//! The scouts by which a tunnel times its peer's other addresses.

use std::cell::Cell;
use std::rc::Rc;

use neap_core::{Span, is_control};
use neap_packet::sizing;
use neap_tunnel::SCOUT;

use crate::network::Network;

#[test]
fn a_scout_is_answered_at_once() {
    let mut network = Network::running(2, &[(1, 2)]);
    let stream = network.stream(1, 2, 100);
    network[stream].every = Span::millis(37);
    let (scouts, answers) = (Rc::new(Cell::new(0)), Rc::new(Cell::new(0)));
    let (sent, answered) = (scouts.clone(), answers.clone());
    network.wire(1, 2).alter(move |it| {
        if !is_control(&it.bytes) {
            it.bytes = SCOUT.into();
            sent.set(sent.get() + 1);
        }
    });
    network.wire(2, 1).alter(move |it| {
        answered.set(answered.get() + usize::from(sizing::answer(&SCOUT).unwrap()[..] == it.bytes[..]));
    });
    for _ in 0..500 {
        let due = scouts.get();
        network.run_for(Span::millis(1));
        assert!(answers.get() >= due, "scout {due} still waits");
    }
    assert!(scouts.get() >= 10);
}
