//! The plots over time, as one SVG picture: a column for each report, and a row for each quantity.
//! The plots of a row share their axes, so that runs can be compared at a glance.

use anyhow::Result;
use neap_judge::report::{Report, Series, TunnelSeries};
use plotters::coord::Shift;
use plotters::prelude::*;

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;
type Line = Vec<Option<f64>>;

const FONT: &str = "sans-serif";
const HEADING_HEIGHT: u32 = 84;
const ROW_HEIGHT: u32 = 160;
const LEFT_MARGIN: i32 = 60;
/// More events than this would grey out the plot, so they are not marked.
const MOST_EVENT_MARKS: usize = 60;
const INK: RGBColor = RGBColor(29, 36, 48);
const GRID: RGBColor = RGBColor(230, 233, 238);
const EVENT: RGBColor = RGBColor(160, 166, 176);
/// The Okabe-Ito colours, which stay distinct for colour-blind readers.
const COLOURS: [RGBColor; 8] = [
    RGBColor(0, 114, 178),
    RGBColor(213, 94, 0),
    RGBColor(0, 158, 115),
    RGBColor(204, 121, 167),
    RGBColor(230, 159, 0),
    RGBColor(86, 180, 233),
    RGBColor(200, 190, 40),
    RGBColor(0, 0, 0),
];

struct Row {
    title: &'static str,
    /// The axis reaches at least this far, so that noise does not look like a storm.
    least_top: f64,
    per_tunnel: bool,
    lines: fn(&Series) -> Vec<Line>,
}

const ROWS: [Row; 6] = [
    Row {
        title: "Offered to the busiest tunnels, % of their rate",
        least_top: 100.0,
        per_tunnel: true,
        lines: |series| series.tunnels.iter().map(|tunnel| line(&tunnel.load, 100.0)).collect(),
    },
    Row {
        title: "Their queues, ms",
        least_top: 1.0,
        per_tunnel: true,
        lines: |series| series.tunnels.iter().map(|tunnel| line(&tunnel.queue_ms, 1.0)).collect(),
    },
    Row {
        title: "Flows' excess delay, p99, ms",
        least_top: 1.0,
        per_tunnel: false,
        lines: |series| vec![line(&series.excess_p99_ms, 1.0)],
    },
    Row {
        title: "Loss, %",
        least_top: 0.1,
        per_tunnel: false,
        lines: |series| vec![line(&series.loss, 100.0)],
    },
    Row {
        title: "Route changes a second (Neap: all; others: as packets show)",
        least_top: 5.0,
        per_tunnel: false,
        lines: |series| vec![line(&series.route_changes, 1.0)],
    },
    Row {
        title: "Control traffic per node, kB/s",
        least_top: 1.0,
        per_tunnel: false,
        lines: |series| vec![line(&series.control_bytes, 1e-3)],
    },
];

fn line<T: Copy + Into<Option<f32>>>(values: &[T], factor: f64) -> Line {
    let finite = |&value: &T| value.into().filter(|value| value.is_finite());
    values.iter().map(|value| finite(value).map(|value| f64::from(value) * factor)).collect()
}

/// Text that fits its place, without the control characters that XML forbids.
fn fitted(text: &str, most_chars: usize) -> String {
    let kept = text.chars().take(most_chars).map(|c| if c.is_control() { ' ' } else { c });
    kept.chain(text.chars().nth(most_chars).map(|_| '…')).collect()
}

pub fn draw(reports: &[Report]) -> Result<String> {
    let column_width = if reports.len() == 1 { 900 } else { 620 };
    let size = (column_width * reports.len() as u32, HEADING_HEIGHT + ROW_HEIGHT * ROWS.len() as u32);
    let end_s = reports.iter().map(|report| report.duration_s).fold(1.0, f64::max);
    let mut svg = String::new();
    {
        let picture = SVGBackend::with_string(&mut svg, size).into_drawing_area();
        picture.fill(&WHITE)?;
        let (headings, rows) = picture.split_vertically(HEADING_HEIGHT);
        for (area, report) in headings.split_evenly((1, reports.len())).iter().zip(reports) {
            heading(area, report)?;
        }
        for (area, row) in rows.split_evenly((ROWS.len(), 1)).iter().zip(&ROWS) {
            let values = reports.iter().flat_map(|report| (row.lines)(&report.series)).flatten().flatten();
            let top = 1.05 * values.fold(row.least_top, f64::max);
            for (area, report) in area.split_evenly((1, reports.len())).iter().zip(reports) {
                plot(area, row, &report.series, end_s, top)?;
            }
        }
        picture.present()?;
    }
    Ok(svg)
}

/// The run's title, and the tunnels' names in their colours.
fn heading(area: &Area, report: &Report) -> Result<()> {
    let title = (FONT, 20, FontStyle::Bold).into_font().color(&INK);
    area.draw_text(&fitted(&report.title(), 58), &title, (LEFT_MARGIN, 8))?;
    let spacing = (area.dim_in_pixel().0 as i32 - LEFT_MARGIN) / 3;
    for (index, (TunnelSeries { from, to, .. }, colour)) in
        (0..).zip(report.series.tunnels.iter().zip(COLOURS))
    {
        let (x, y) = (LEFT_MARGIN + index % 3 * spacing, 34 + index / 3 * 16);
        area.draw(&Rectangle::new([(x, y + 4), (x + 12, y + 7)], colour.filled()))?;
        let name = format!("{} → {}", fitted(from, 12), fitted(to, 12));
        area.draw_text(&name, &(FONT, 14).into_font().color(&INK), (x + 16, y))?;
    }
    Ok(())
}

fn plot(area: &Area, row: &Row, series: &Series, end_s: f64, top: f64) -> Result<()> {
    let lines = (row.lines)(series);
    let note = if lines.iter().flatten().flatten().next().is_none() { ": not measured" } else { "" };
    area.draw_text(&format!("{}{note}", row.title), &(FONT, 16).into_font().color(&INK), (LEFT_MARGIN, 6))?;
    let mut chart = ChartBuilder::on(area)
        .margin_top(26)
        .margin_right(24)
        .x_label_area_size(24)
        .y_label_area_size(LEFT_MARGIN)
        .build_cartesian_2d(0.0..end_s, 0.0..top)?;
    let short = |value: &f64| ((value * 1e3).round() / 1e3).to_string();
    chart
        .configure_mesh()
        .disable_x_mesh()
        .max_light_lines(0)
        .bold_line_style(GRID)
        .axis_style(EVENT)
        .label_style((FONT, 14).into_font().color(&INK))
        .x_labels(8)
        .y_labels(5)
        .x_label_formatter(&|seconds| format!("{} s", short(seconds)))
        .y_label_formatter(&short)
        .draw()?;
    if series.events_s.len() <= MOST_EVENT_MARKS {
        for &at_s in &series.events_s {
            chart.draw_series(DashedLineSeries::new([(at_s, 0.0), (at_s, top)], 3, 4, EVENT.into()))?;
        }
    }
    for (line, colour) in lines.iter().zip(COLOURS).rev() {
        let style = if row.per_tunnel { colour } else { INK }.stroke_width(2);
        let points: Vec<_> = line.iter().enumerate().collect();
        for unbroken in points.split(|(_, value)| value.is_none()).filter(|points| !points.is_empty()) {
            let middle_s = |index: usize| (index as f64 + 0.5) * series.step_s as f64;
            let points = unbroken.iter().filter_map(|&(index, value)| Some((middle_s(index), (*value)?)));
            chart.draw_series(LineSeries::new(points, style))?;
        }
    }
    Ok(())
}
