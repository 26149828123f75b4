//! Takes a policy's pieces through a visit whose path drops large datagrams. Unlike a tunnel, a visit is too short to measure its
//! path, so a node that gets no piece asks for each in two halves.

const KIND: u8 = 0x7e;
/// The frame that asks for halves. It holds for the rest of the visit.
pub const WANT_HALVES: [u8; 1] = [KIND];

#[derive(Default)]
pub struct Halves {
    is_wanted: bool,
    /// The number of the last frame that was halved here.
    number: u8,
    /// The first half that came last, with its frame's number.
    first: Option<(u8, Vec<u8>)>,
}

impl Halves {
    /// The datagrams to send for a piece's frame.
    pub fn split(&mut self, frame: Vec<u8>) -> Vec<Vec<u8>> {
        if !self.is_wanted {
            return vec![frame];
        }
        self.number = self.number.wrapping_add(1);
        let halves = frame.chunks(frame.len().div_ceil(2)).zip(0..);
        halves.map(|(half, place)| [&[KIND, self.number, place], half].concat()).collect()
    }

    /// Gives the frame that a datagram is or completes.
    pub fn join(&mut self, datagram: Vec<u8>) -> Option<Vec<u8>> {
        match datagram[..] {
            [KIND] => self.is_wanted = true,
            [KIND, number, 0, ref half @ ..] => self.first = Some((number, half.into())),
            [KIND, number, 1, ref half @ ..] => {
                return self.first.take_if(|it| it.0 == number).map(|(_, first)| [&first, half].concat());
            }
            _ => return Some(datagram),
        }
        None
    }
}
