use neap_core::NodeId;

use crate::{Refused, Sender, testing};

#[test]
fn a_packet_opens_once_and_only_at_its_egress_in_the_name_of_its_ingress() {
    let ids = [1, 2, 3].map(NodeId);
    let rings = testing::keyrings(&ids);
    for (from, to, other) in [(0, 1, 2), (2, 0, 1)] {
        let (Sender::Sealed(key), mut payload) = (rings[from].sender(ids[to]), *b"secret") else { panic!() };
        let trailer = key.seal(b"header", &mut payload);
        assert_ne!(&payload, b"secret");
        let open = |at: usize, from: usize, bound: &[u8]| {
            let mut payload = payload;
            rings[at].open(ids[from], bound, &mut payload, &trailer).map(|()| payload)
        };
        assert!(
            [(other, from), (to, other), (from, to)].iter().all(|it| open(it.0, it.1, b"header").is_err())
        );
        assert_eq!(open(to, from, b"forged"), Err(Refused::Unauthentic));
        assert_eq!(open(to, from, b"header"), Ok(*b"secret"));
        assert_eq!(open(to, from, b"header"), Err(Refused::Replayed));
        assert!(rings[from].reopen(ids[to], b"header", &mut payload, &trailer) && payload == *b"secret");
    }
}
