//! What 35 days of figures take on the disk, and how long a query of them all takes.
//!
//! It takes the number of sites, how many minutes apart the minutes with traffic are, and the number of tenants. Each has
//! two classes at each site. The 35 days end now, and stay in the directory `KEEP` if that variable is set.

use std::time::Instant;

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_api::control::sla::{Query, row_name};
use neap_core::Span;
use neap_history::sla::{Figures, Store, Update};

const MINUTES: u64 = 35 * 24 * 60;

/// Most delays are near the site's distance, and a few are up to 10 ms over it.
fn figures(site: u64, mut noise: u64) -> Figures {
    let mut figures = Figures::default();
    for step in 0..12 {
        noise = noise.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29) ^ step;
        let (delay, packets) =
            (Span(2000 + site * 7919 % 150_000 + noise % (1 + step * 900)), 1 + noise % (4096 >> step));
        figures.delays.add(delay, packets);
        (figures.packets, figures.worst_us) = (figures.packets + packets, figures.worst_us.max(delay.0));
    }
    figures
}

fn main() {
    let mut numbers = std::env::args().filter_map(|it| it.parse().ok());
    let [sites, every, tenants] = [60, 1, 1].map(|usual| numbers.next().unwrap_or(usual));
    let (scratch, first) =
        (tempfile::tempdir().unwrap(), Timestamp::now().as_second() / 60 - MINUTES.cast_signed());
    let dir = std::env::var_os("KEEP").map_or(scratch.path().into(), std::path::PathBuf::from);
    let at = |minute: u64| Timestamp::from_second(60 * (first + minute.cast_signed())).unwrap();
    let store = Store::new(Some(dir.clone()));
    for minute in 0..MINUTES {
        let row = |it: u64| {
            let name = row_name(&format!("class{}", it % 2), Some(&format!("tenant{}", it / 2 / sites)));
            (at(minute), format!("site{}", it / 2 % sites), name, figures(it / 2 % sites, minute << 16 | it))
        };
        let figures = (0..if minute % every == 0 { 2 * sites * tenants } else { 0 }).map(row).collect();
        store.note(Update { time: at(minute + 1), watched: Span::secs(60), figures, ..Update::default() });
        store.save(false);
    }
    let bytes: u64 = std::fs::read_dir(dir).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum();
    for _ in 0..3 {
        let (began, query) =
            (Instant::now(), Query { since: Some(at(0)), until: Some(at(MINUTES)), ..Query::default() });
        let Answer::Sla(sla) = store.answer(&query, |_| unreachable!()) else { panic!("it is refused") };
        println!(
            "{} MB, {} rows, {} minutes lacking, {:.0?}",
            bytes / 1_000_000,
            sla.rows.len(),
            sla.lacking_minutes,
            began.elapsed()
        );
    }
}
