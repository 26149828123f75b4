//! The witness on one node: a thread for each kind of traffic, and one that writes down what they see.

mod shared;
mod tcp;
mod udp;
mod wire;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use self::shared::{Watch, wall_clock};
use crate::plan::Plan;
use crate::record::{FORMAT, Header};

pub fn run(plan: Plan, me: usize, out: &Path, length: Duration) -> Result<()> {
    let (events, inbox) = mpsc::channel();
    let watch = Arc::new(Watch { plan, me, started: (Instant::now(), wall_clock()), events });
    let path = out.join(format!("{me}-{}.jsonl", watch.started.1));
    let file = std::fs::create_dir_all(out).and_then(|()| File::create_new(&path));
    let mut file = BufWriter::new(file.with_context(|| path.display().to_string())?);
    let header = Header { format: FORMAT, node: watch.plan.nodes[me].name.clone() };
    writeln!(file, "{}", serde_json::to_string(&header)?)?;

    wire::start(&watch)?;
    udp::start(&watch)?;
    tcp::start(&watch)?;
    while watch.started.0.elapsed() < length {
        std::thread::sleep(Duration::from_millis(50));
        for event in inbox.try_iter() {
            writeln!(file, "{}", serde_json::to_string(&event?)?)?;
        }
        file.flush().with_context(|| path.display().to_string())?;
    }
    Ok(())
}
