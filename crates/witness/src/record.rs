//! What one run of the witness on one node saw: a header, then one line of JSON for each event.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::plan::Plan;
use crate::time::Micros;

pub const FORMAT: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Header {
    pub format: u32,
    pub node: String,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    /// The event's time names the packet. One that the host refused counts too.
    Sent {
        flow: usize,
    },
    Got {
        flow: usize,
        sent: Micros,
        relays: u8,
    },
    /// The TTL of a probe, sent with others at `sent`, ran out at `node`, which may be the destination.
    Hop {
        flow: usize,
        sent: Micros,
        ttl: u8,
        node: usize,
    },
    /// So many more bytes of a TCP stream were right.
    Streamed {
        stream: usize,
        bytes: usize,
    },
    Corrupt {
        what: String,
    },
    Misdelivered {
        what: String,
    },
    /// Came from a neighbour outside the overlay, and so shows the tunnel's own delay.
    Beacon {
        from: usize,
        sent: Micros,
    },
    /// A sealed message of the size of `source`'s tracers came from a neighbour.
    Tracer {
        from: usize,
        source: usize,
    },
    /// The same, but without a tracer's mark. It is a bundle or padding, unless the tunnel passes no marks on.
    Lookalike {
        from: usize,
        source: usize,
    },
    /// A sealed message with the mark, of no tracer's size, came from a neighbour. So marks pass just now.
    Marked {
        from: usize,
    },
    /// This node sent a neighbour a message of the size of `source`'s tracers, with the mark.
    TracerLeft {
        to: usize,
        source: usize,
    },
    /// A tracer that `source` sent at that time has come out of the overlay here.
    TracerArrived {
        source: usize,
        sent: Micros,
    },
    /// A neighbour that had been silent sent its first data, this long after its first message.
    Resumed {
        from: usize,
        after: Micros,
    },
    /// So many more sealed messages were seen.
    Sealed {
        packets: usize,
    },
    Clear {
        what: String,
    },
}

pub struct Record {
    pub node: usize,
    pub events: Vec<(Micros, Event)>,
}

impl Event {
    fn fits(&self, plan: &Plan) -> bool {
        let (flows, nodes) = (plan.flows.len(), plan.nodes.len());
        match *self {
            Self::Sent { flow } | Self::Got { flow, .. } => flow < flows,
            Self::Hop { flow, node, .. } => flow < flows && node < nodes,
            Self::Streamed { stream, .. } => stream < plan.streams.len(),
            Self::Beacon { from, .. } | Self::Resumed { from, .. } | Self::Marked { from } => from < nodes,
            Self::Tracer { from: far, source }
            | Self::Lookalike { from: far, source }
            | Self::TracerLeft { to: far, source } => far < nodes && source < nodes,
            Self::TracerArrived { source, .. } => source < nodes,
            Self::Corrupt { .. } | Self::Misdelivered { .. } | Self::Sealed { .. } | Self::Clear { .. } => {
                true
            }
        }
    }
}

pub fn read(path: &Path, plan: &Plan) -> Result<Record> {
    let text = std::fs::read_to_string(path).map_err(Into::into);
    text.and_then(|text| parse(&text, plan)).with_context(|| path.display().to_string())
}

fn parse(text: &str, plan: &Plan) -> Result<Record> {
    // A witness that was killed may have left half a line.
    let mut lines = text.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    let header: Header = serde_json::from_str(lines.next().unwrap_or_default()).context("not a record")?;
    ensure!(header.format == FORMAT, "format {} needs a later neap-witness", header.format);
    let event = |(line, number)| {
        let event: (Micros, Event) = serde_json::from_str(line).with_context(|| format!("line {number}"))?;
        ensure!(event.1.fits(plan), "line {number} was recorded under another plan");
        Ok(event)
    };
    Ok(Record { node: plan.index(&header.node)?, events: lines.zip(2..).map(event).collect::<Result<_>>()? })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_last_line_may_be_torn() {
        let read = |events: &str| {
            parse(&format!("{{\"format\":1,\"node\":\"b\"}}\n{events}"), &crate::check::tests::plan())
        };
        let record = read("[5,{\"sent\":{\"flow\":0}}]\n[6,{\"se").unwrap();
        assert_eq!((record.node, record.events), (1, vec![(5, Event::Sent { flow: 0 })]));
        assert!(read("[6,{\"se\n[5,{\"sent\":{\"flow\":0}}]\n").is_err());
        assert!(read("[5,{\"sent\":{\"flow\":99}}]\n").is_err());
    }
}
