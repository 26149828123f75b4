//! The log on standard error, in the form that systemd's journal wants if it is the reader.

use std::{fmt, io};

use neap_sys::journal::{is_journal, priority};
use tracing::{Event, Level, Subscriber};
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::{FmtContext, FormatEvent, FormatFields};
use tracing_subscriber::prelude::*;
use tracing_subscriber::registry::LookupSpan;

/// Lines are dropped rather than waited for, so a stuck reader of the log cannot stop the hellos.
pub(crate) fn start() -> WorkerGuard {
    let (writer, guard) =
        NonBlockingBuilder::default().buffered_lines_limit(256).thread_name("log").finish(io::stderr());
    // The WireGuard library warns of every timer, without saying for which peer.
    let ours = Targets::new().with_target("neap", Level::INFO);
    let log = tracing_subscriber::fmt().with_writer(writer).with_target(false);
    match is_journal() {
        true => log.event_format(Journal).finish().with(ours).init(),
        false => log.finish().with(ours).init(),
    }
    guard
}

/// A priority and the message. The journal stamps each line itself.
struct Journal;

impl<S: Subscriber + for<'a> LookupSpan<'a>, N: for<'a> FormatFields<'a> + 'static> FormatEvent<S, N>
    for Journal
{
    fn format_event(
        &self,
        context: &FmtContext<'_, S, N>,
        mut line: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        line.write_str(priority(*event.metadata().level()))?;
        context.format_fields(line.by_ref(), event)?;
        writeln!(line)
    }
}
