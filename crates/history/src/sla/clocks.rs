//! Finds the nodes whose wall clocks were wrong as a span began or ended, so that their minutes are not that span's.
//!
//! All nodes keep one virtual clock in step, whatever their hosts' clocks show. Each minute's record has a *reading*:
//! by how much the wall clock was ahead of that virtual clock at the minute's end, in wrapping microseconds. Nodes
//! whose wall clocks agree have the same reading.

use super::ledger::SAME_CLOCK_S;

/// The readings at a span's start and at its end.
pub(super) type Edges = [Option<u32>; 2];

/// Gives a function that says by how many seconds a reading is off, if it is. The majority of `all` is taken to be
/// right. Without a majority, any of them may be as far off as the two furthest are apart.
pub(super) fn judge(all: &[u32]) -> impl Fn(u32) -> Option<i64> + use<> {
    let first = all.first().copied().unwrap_or_default();
    let offset = move |reading: u32| i64::from(reading.wrapping_sub(first).cast_signed());
    let mut offsets = Vec::from_iter(all.iter().copied().map(offset));
    offsets.sort_unstable();
    let at = |index: usize| offsets.get(index).copied().unwrap_or_default();
    let (median, spread) = (at(all.len() / 2), at(all.len().saturating_sub(1)) - at(0));
    let seconds_off = |micros: i64| Some(micros.abs() / 1_000_000).filter(|&it| it >= SAME_CLOCK_S);
    let has_majority =
        2 * offsets.iter().filter(|&&it| seconds_off(it - median).is_none()).count() > all.len();
    move |reading| seconds_off(if has_majority { offset(reading) - median } else { spread })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdicts<const N: usize>(seconds: [i32; N]) -> [Option<i64>; N] {
        let readings = seconds.map(|it| (u32::MAX - 500_000).wrapping_add_signed(it * 1_000_000));
        readings.map(judge(&readings))
    }

    #[test]
    fn the_minority_is_wrong_and_without_a_majority_all_may_be() {
        assert_eq!(verdicts([0, 1, 0]), [None; 3]);
        assert_eq!(verdicts([120, 0, 1, -30, 0]), [Some(120), None, None, Some(30), None]);
        assert_eq!(verdicts([0, 120]), [Some(120); 2]);
    }
}
