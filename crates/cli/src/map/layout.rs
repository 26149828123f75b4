//! Puts sites on a grid, so that none overlap and those that are near in delay lie near each other.
//!
//! The coordinates are FastMap's (Faloutsos and Lin, 1995): a site's projection on the line between two far ones, and
//! then on the line to the site that lies furthest off that. Only their order is used.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// How much wider than high the grid is, in cells.
const ASPECT: f64 = 1.3;

/// Each site's neighbours, with the delay to them in microseconds.
pub(super) type Ways = [Vec<(usize, u64)>];

/// A site that cannot be reached counts as at the start.
fn distances(ways: &Ways, start: usize) -> Vec<f64> {
    let (mut found, mut open) = (vec![None; ways.len()], BinaryHeap::from([Reverse((0, start))]));
    while let Some(Reverse((distance, site))) = open.pop() {
        if found[site].is_none() {
            found[site] = Some(distance as f64);
            open.extend(ways[site].iter().map(|&(next, delay)| Reverse((distance + delay, next))));
        }
    }
    found.into_iter().map(Option::unwrap_or_default).collect()
}

/// The column and row of each site. There must be one.
pub(super) fn cells(ways: &Ways) -> Vec<(usize, usize)> {
    let count = ways.len();
    let most = |value: &dyn Fn(usize) -> f64| {
        (0..count).max_by(|&a, &b| value(a).total_cmp(&value(b))).expect("there is a site")
    };
    let from_hub = distances(ways, most(&|site| ways[site].len() as f64));
    let from_west = distances(ways, most(&|site| from_hub[site]));
    let east = most(&|site| from_west[site]);
    let (from_east, width) = (distances(ways, east), from_west[east].max(1.0));
    let x = |site: usize| (from_west[site].powi(2) + width.powi(2) - from_east[site].powi(2)) / (2.0 * width);
    let north = most(&|site| from_west[site].powi(2) - x(site).powi(2));
    let from_north = distances(ways, north);
    let y = |site: usize| from_north[site].powi(2) - (x(site) - x(north)).powi(2);

    let rows = (count as f64 / ASPECT).sqrt().ceil() as usize;
    let (mut order, mut cells) = ((0..count).collect::<Vec<_>>(), vec![(0, 0); count]);
    order.sort_by(|&a, &b| x(a).total_cmp(&x(b)));
    for (column, sites) in order.chunks_mut(rows).enumerate() {
        sites.sort_by(|&a, &b| y(a).total_cmp(&y(b)));
        sites.iter().enumerate().for_each(|(row, &site)| cells[site] = (column, row));
    }
    cells
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::cells;

    #[test]
    fn a_chain_is_laid_out_in_order_and_no_two_sites_share_a_cell() {
        // Site 7 is cut off, and the others lie along the chain in this order.
        let chain = [3, 0, 8, 5, 1, 6, 2, 4];
        let mut ways = vec![Vec::new(); 9];
        for pair in chain.windows(2) {
            ways[pair[0]].push((pair[1], 10_000));
            ways[pair[1]].push((pair[0], 10_000));
        }
        let cells = cells(&ways);
        assert_eq!(cells.iter().collect::<BTreeSet<_>>().len(), 9);
        let columns = chain.map(|site| cells[site].0);
        assert!(columns.is_sorted() || columns.iter().rev().is_sorted(), "{columns:?}");
    }
}
