//! What 35 days of figures take on the disk, and how long a query of them all takes.
//!
//! It takes the number of sites, and how many minutes apart the minutes with traffic are. Each site has two classes.

use std::time::Instant;

use jiff::Timestamp;
use neap_api::control::Answer;
use neap_api::control::sla::Query;
use neap_core::Span;
use neap_history::sla::{Figures, Store, Update};

const MINUTES: u64 = 35 * 24 * 60;

fn at(minute: u64) -> Timestamp {
    Timestamp::from_second(1_800_001_800 + 60 * minute.cast_signed()).unwrap()
}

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
    let (sites, every) = (numbers.next().unwrap_or(60), numbers.next().unwrap_or(1));
    let dir = tempfile::tempdir().unwrap();
    let store = Store::new(Some(dir.path().into()));
    for minute in 0..MINUTES {
        let row = |it: u64| {
            (
                at(minute),
                format!("site{}", it / 2),
                format!("class{}", it % 2),
                figures(it / 2, minute << 16 | it),
            )
        };
        let figures = (0..if minute % every == 0 { 2 * sites } else { 0 }).map(row).collect();
        store.note(Update { time: at(minute + 1), watched: Span::secs(60), figures, ..Update::default() });
        store.save(false);
    }
    let bytes: u64 =
        std::fs::read_dir(dir.path()).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum();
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
