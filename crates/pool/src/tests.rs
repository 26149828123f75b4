//! Tokens, signatures, and what a gateway makes of forgeries. The node's tests play whole fleets.

use std::collections::BTreeSet;
use std::sync::Arc;

use jiff::Timestamp;
use neap_api::control::pools::{Attendance, RollPage};
use neap_config::keys::PrivateKey;
use neap_config::policy::{Format, Policy, SigningKey, seal};
use neap_core::{NodeId, Span, Time};

use super::*;

const NOW: Timestamp = Timestamp::constant(1_800_000_000, 0);
const LATER: Timestamp = Timestamp::constant(1_900_000_000, 0);

fn key(number: u8) -> PrivateKey {
    PrivateKey::new([number; 32])
}

/// Gateway 1 gives out the ids 10 to 12, and gateway 2 those from 20 to 1,219.
fn policy() -> Arc<Policy> {
    policy_with("")
}

fn policy_with(line: &str) -> Arc<Policy> {
    let block = |gateway: u8, first, last| {
        format!(
            "{{ gateway = {gateway}, first = {first}, last = {last}, keys = ['{}'] }}",
            key(gateway).public
        )
    };
    let body = format!(
        "version = 1\n{line}\nnodes = {{}}\nmay_announce = {{}}\n[[pool]]\nname = 'web'\nsite = 'fra'\nsize = 3\ngone_after_s = 60\n\
         gateways = [1, 2]\nblocks = [{}, {}]\n",
        block(1, 10, 12),
        block(2, 20, 1219)
    );
    let text = seal(Format::Directory, &body, &[], &SigningKey::new(&[7; 32]));
    Policy::parse("policy".as_ref(), &text).unwrap().into()
}

fn token(expires: Timestamp) -> String {
    let seeds = vec![("192.0.2.1".into(), key(1).public)];
    let bearings =
        Bearings { policy_keys: policy().signers.clone(), sealed: true, ranges: Vec::new(), seeds };
    Token::write(&SigningKey::new(&[7; 32]), &[8; 32], "web", expires, &bearings)
}

fn pass(server: u8) -> Pass {
    Token::read(token(LATER).as_bytes()).unwrap().pass(&format!("s{server}"), key(server).public).unwrap()
}

/// As it is once it has travelled.
fn seat(server: u8, id: u16, generation: u64, issuer: u8) -> Arc<Seat> {
    Seat::decode(Seat::sign(&pass(server), NodeId(id), generation, &key(issuer)).bytes()).unwrap().into()
}

fn roll(node: u16) -> Roll {
    Roll::new(NodeId(node), policy(), &[])
}

/// The answer of gateway 1, which reaches no other node and has long been running.
fn ask(roll: &mut Roll, wall: Timestamp, server: u8, request: &Request) -> Reply {
    let (mut desk, later) = (Desk::default(), Time(0) + Span::secs(100));
    let gate = Gate { key: &key(1), wall, routed: &BTreeSet::new(), is_neighbour: &|_| false };
    desk.advance(Time(0), &gate, roll);
    if let Err(why) = desk.hear(later, roll, key(server).public, Request::decode(&request.encode()).unwrap())
    {
        return Reply::Refused(why);
    }
    (0..3).for_each(|_| assert!(desk.advance(later, &gate, roll).is_empty()));
    let revision = roll.revision();
    desk.saved(roll, revision, true);
    Reply::decode(&desk.take_replies(roll).remove(0).1.encode()).unwrap()
}

fn seek(server: u8, lost: Option<Arc<Seat>>) -> Request {
    Request::Seek { pass: pass(server).into(), lost, wants_one: true }
}

fn given(roll: &mut Roll, wall: Timestamp, server: u8) -> Arc<Seat> {
    let Reply::Seated(seat) = ask(roll, wall, server, &seek(server, None)) else {
        panic!("{server} is refused")
    };
    seat
}

#[test]
fn a_token_is_read_however_its_file_was_saved() {
    let text = token(LATER);
    let wrapped =
        Vec::from_iter(text.as_bytes().chunks(72).map(|it| str::from_utf8(it).unwrap())).join("\r\n  ");
    let files = [
        format!("{text}\n"),
        format!("\u{feff} {text}\r\n\r\n"),
        format!("# For the web servers\nexport TOKEN=\"{text}\"  # until June\nOTHER=1\n"),
        format!("neap: this token is a secret\n```\n{wrapped}\n```\nRegards"),
        format!("TOKEN={text};"),
        format!("{{\"token\": \"{text}\\n\"}}"),
        format!("<token>{text}</token>"),
        wrapped.replace("\r\n", "\\\n"),
        format!("\u{201c}{text}\u{201d}\u{a0}"),
    ];
    let utf16 = format!("\u{feff}{text}\r\n").encode_utf16().flat_map(u16::to_le_bytes).collect();
    for file in files.map(String::into_bytes).into_iter().chain([utf16]) {
        assert_eq!(
            Token::read(&file).map(|it| it.invitation.pool),
            Ok("web".into()),
            "{}",
            String::from_utf8_lossy(&file)
        );
    }
    assert_eq!(Token::read(b"\n").err(), Some(TokenError::Missing));
    assert_eq!(Token::read(format!("{text}\n{}", token(NOW)).as_bytes()).err(), Some(TokenError::Several));
}

#[test]
fn any_change_of_a_token_shows() {
    let text = token(LATER).into_bytes();
    for at in neap_config::keys::TOKEN_PREFIX.len()..text.len() {
        let mut altered = text.clone();
        altered[at] = if text[at] == b'A' { b'B' } else { b'A' };
        for file in [&altered[..], &text[..at], &[&text[..], &text[at..=at]].concat()] {
            assert_eq!(Token::read(file).err(), Some(TokenError::Altered), "at {at}");
        }
    }
}

#[test]
fn a_nodes_key_makes_signatures_that_only_it_has_made() {
    for number in 1..=16 {
        let signature = xeddsa::sign(&key(number), b"seat");
        assert!(xeddsa::has_signed(key(number).public, b"seat", &signature));
        assert!(!xeddsa::has_signed(key(number).public, b"heat", &signature));
        assert!(!xeddsa::has_signed(key(number + 1).public, b"seat", &signature));
    }
}

#[test]
fn the_frames_have_the_bytes_that_the_manual_gives() {
    let seat = seat(50, 0x010c, 0x0102_0304_0506_0708, 2);
    let bytes = Request::Keep(seat.clone()).encode();
    let fields: [&[u8]; _] = [
        &[0x7c, 0],
        &policy().signer().0,
        &SigningKey::new(&[8; 32]).signer().0,
        &[0, 0, 1, 0xba, 0x60, 0xd3, 0x38, 0, 3, b'w', b'e', b'b'],
        &bytes[78..142],
        &key(50).public.0,
        &[3, b's', b'5', b'0'],
        &bytes[178..242],
        &[1, 12, 1, 2, 3, 4, 5, 6, 7, 8],
        &key(2).public.0,
        &bytes[284..348],
    ];
    assert_eq!(bytes, fields.concat());
    assert!(
        policy().signer().has_signed_bytes(&[b"Neap invitation\n", &bytes[2..78]].concat(), &bytes[78..142])
    );
    assert_eq!(seek(50, None).encode(), [&[0x7c, 2], &bytes[2..242]].concat());
    assert_eq!(Reply::Seated(seat).encode(), [&[0x7d, 0], &bytes[2..]].concat());
    assert_eq!(Reply::NoSeat { is_first: true }.encode(), [0x7d, 1, 1]);
    assert_eq!(Reply::Refused(Refusal::Full).encode(), [0x7d, 2, 7]);
    (0..13).for_each(|why| assert_eq!(Reply::decode(&[0x7d, 2, why]).unwrap().encode(), [0x7d, 2, why]));
}

#[test]
fn no_altered_seat_is_taken_or_displaces_a_holder() {
    let (held, later) = (seat(50, 10, 5, 1), seat(51, 10, 6, 1));
    for at in 0..later.bytes().len() {
        let mut bytes = later.bytes().to_vec();
        bytes[at] ^= 1;
        let Some(altered) = Seat::decode(&bytes).map(Arc::new) else { continue };
        let mut rolls = [roll(1), roll(3)];
        rolls.iter_mut().for_each(|it| assert!(it.hear(&held)));
        assert!(
            matches!(ask(&mut rolls[0], NOW, 51, &Request::Keep(altered.clone())), Reply::Refused(_)),
            "at {at}"
        );
        rolls[1].hear(&altered);
        for roll in rolls {
            assert_eq!(Vec::from_iter(roll.members().filter(|it| it.is_authentic())), [&held], "at {at}");
        }
    }
}

#[test]
fn nobody_can_use_anothers_seat_or_make_one_for_itself() {
    let mut roll = roll(1);
    let seat = given(&mut roll, NOW, 50);
    assert_eq!(ask(&mut roll, NOW, 51, &Request::Keep(seat.clone())), Reply::Refused(Refusal::Altered));
    for issuer in [51, 2] {
        let forged = self::seat(51, seat.id.0, u64::MAX, issuer);
        assert_eq!(
            ask(&mut roll, NOW, 51, &Request::Keep(forged.clone())),
            Reply::Refused(Refusal::CatchingUp)
        );
        assert!(
            !roll.hear(&forged) && !Request::Keep(forged.clone()).is_of_a_member(key(51).public, &policy())
        );
        // Nor does it show that its server joined while the token was valid.
        assert_eq!(ask(&mut roll, LATER, 51, &seek(51, Some(forged))), Reply::Refused(Refusal::CatchingUp));
    }
    assert_eq!(Vec::from_iter(roll.members()), [&seat]);

    // A stolen gateway can make a seat in its own block. Once it is revoked, that does not stand in for a token that has expired.
    let lost = seek(51, Some(self::seat(51, 20, 5, 2)));
    roll.follow(policy_with(&format!("revoked_keys = ['{}']", key(2).public)));
    assert_eq!(ask(&mut roll, LATER, 51, &lost), Reply::Refused(Refusal::Expired));
    assert!(matches!(ask(&mut self::roll(1), LATER, 51, &lost), Reply::Seated(_)));
}

#[test]
fn the_later_generation_wins_in_either_order_until_it_has_long_been_silent() {
    let (earlier, later) = (seat(50, 10, 5, 1), seat(51, 10, 6, 1));
    for order in [[&earlier, &later], [&later, &earlier]] {
        let mut roll = roll(3);
        order.into_iter().for_each(|it| _ = roll.hear(it));
        roll.hear_goodbye(NodeId(10));
        roll.age(Span::secs(59));
        assert!(!roll.hear(&earlier) && roll.seat(NodeId(10)) == Some(&later));
        roll.age(Span::secs(1));
        assert!(roll.hear(&earlier));
    }
}

#[test]
fn the_id_that_was_given_back_longest_ago_is_next_and_its_generation_rises_though_the_clock_falls() {
    let mut roll = roll(1);
    let seats = [50, 51, 52].map(|server| given(&mut roll, NOW, server));
    assert_eq!(given(&mut roll, NOW, 51), seats[1]);
    for seat in [&seats[2], &seats[0], &seats[1]] {
        roll.hear_goodbye(seat.id);
        roll.age(Span::secs(1));
    }
    let mut roll = Roll::new(NodeId(1), policy(), &roll.save());
    let next = given(&mut roll, Timestamp::UNIX_EPOCH, 53);
    assert!(next.id == seats[2].id && next.generation > seats[2].generation);
}

#[test]
fn a_large_roll_comes_whole_in_pages_that_fit_an_errand() {
    let (mut roll, mut rows, mut from) = (roll(3), 0, Some(NodeId(0)));
    let told = Vec::from_iter((20..1220).map(|id| Attendance(id, u64::MAX, u64::MAX, false)));
    roll.hear_page("web", &RollPage { rows: told, ..RollPage::default() }, true);
    roll.doubt();
    while let Some(page) = from.map(|from| roll.page("web", from, 0)) {
        let page = RollPage { claims: vec![u64::MAX; desk::MOST_PETITIONS], ..page };
        assert!(serde_json::to_vec(&page).unwrap().len() < neap_core::MAX_REPLY - 100);
        (rows, from) = (rows + page.rows.len(), page.next.map(NodeId));
    }
    assert_eq!(rows, 1200);
}

#[test]
fn of_two_servers_that_parted_gateways_have_given_one_name_the_earlier_keeps_it() {
    let twin = Token::read(token(LATER).as_bytes()).unwrap().pass("S50", key(51).public).unwrap();
    let (earlier, later) = (seat(50, 20, 5, 2), Arc::new(Seat::sign(&twin, NodeId(10), 6, &key(1))));
    let mut roll = roll(1);
    assert!(roll.hear(&later) && roll.hear(&earlier));
    assert_eq!(roll.guests(|_| true), [&earlier]);
    assert_eq!(ask(&mut roll, NOW, 51, &Request::Keep(later)), Reply::Refused(Refusal::Name));
    assert_eq!(ask(&mut roll, NOW, 50, &Request::Keep(earlier.clone())), Reply::Seated(earlier));
}
