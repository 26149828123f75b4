//! Tells which traffic a drain that is already in force keeps away. No node remembers that, so it goes by the delays.

use neap_api::map::FleetMap;

use super::fit::{Distances, Drain, NOISE_MS};

/// On short ways, one that is so many times as long as another is not as likely to be used, however small the difference.
const CLEARLY_LONGER: f64 = 1.5;
/// Traffic would fare no better on a way that has a tunnel which loses this much.
const UNSOUND: f64 = 0.01;

/// The fleet with every tunnel closed that loses packets.
pub(super) fn without_losses(map: &FleetMap) -> FleetMap {
    let mut map = map.clone();
    map.tunnels.iter_mut().for_each(|it| it.lossy |= it.lost() > Some(UNSOUND));
    map
}

pub(super) struct Displacement<'a> {
    present: Distances<'a>,
    /// Each search keeps only its last sender, so there is one for the ways to what is drained, and one for those from it.
    towards: Distances<'a>,
    crossings: Vec<((u16, u16, f64), Distances<'a>)>,
}

impl<'a> Displacement<'a> {
    pub fn new(map: &'a FleetMap, sound: &'a FleetMap, drain: &Drain) -> Self {
        let distances = || Distances::new(sound, &Drain::NOTHING);
        Self {
            present: Distances::new(map, drain),
            towards: distances(),
            crossings: drain.crossings(map).into_iter().map(|it| (it, distances())).collect(),
        }
    }

    /// Whether the traffic between these two might otherwise go to `former`, by what is drained.
    pub fn has_left(&mut self, [from, to]: [u16; 2], former: u16) -> bool {
        let present = self.present.ms(from, to);
        let longest = (present + NOISE_MS).min(present * CLEARLY_LONGER).min(f64::MAX);
        self.crossings.iter_mut().any(|((near, far, ms), onwards)| {
            // A drained node keeps its own traffic, and gives up that of its shared prefixes however near it is.
            if near == far && [from, former].contains(near) {
                return ![from, to].contains(near);
            }
            self.towards.ms(from, *near) + *ms + onwards.ms(*far, former) <= longest
        })
    }
}
