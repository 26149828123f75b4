//! Aligned tables for a terminal, and the cells that several of them have.

use comfy_table::{CellAlignment, Table, presets};
use neap_api::text::Plain;

/// A heading that starts with `>` is of a column of numbers, which are aligned to the right.
pub fn table<const N: usize>(headings: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    table_of(&headings, rows.into_iter().map(Vec::from))
}

/// The same, for a table whose columns vary.
pub fn table_of(headings: &[&str], rows: impl IntoIterator<Item = Vec<String>>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING);
    table.add_row(headings.iter().map(|heading| heading.trim_start_matches('>')));
    table.add_rows(rows.into_iter().map(|row| row.into_iter().map(|cell| Plain(&cell).to_string())));
    for (column, heading) in table.column_iter_mut().zip(headings) {
        column.set_padding((0, 2));
        if heading.starts_with('>') {
            column.set_cell_alignment(CellAlignment::Right);
        }
    }
    table.trim_fmt()
}

/// Rows without headings, whose cells are wrapped so that no line is wider than this.
pub fn wrapped<const N: usize>(width: u16, rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_width(width);
    table.set_content_arrangement(comfy_table::ContentArrangement::Dynamic);
    table.add_rows(rows.into_iter().map(|row| row.map(|cell| Plain(&cell).to_string())));
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt()
}

pub fn or_dash(text: Option<String>) -> String {
    text.filter(|text| !text.is_empty()).unwrap_or_else(|| "-".into())
}

pub fn millis(ms: Option<f64>) -> String {
    or_dash(ms.map(|ms| format!("{ms:.2} ms")))
}

pub fn estimate(ms: Option<f64>) -> String {
    or_dash(ms.map(|ms| format!("~{}", millis(Some(ms)))))
}

pub fn mbit(mbit: Option<f64>) -> String {
    or_dash(mbit.map(|mbit| format!("{mbit:.1} Mbit/s")))
}

pub fn age(seconds: f64) -> String {
    match seconds as u64 {
        s @ ..60 => format!("{s}s"),
        s @ ..3600 => format!("{}m {:02}s", s / 60, s % 60),
        s @ ..86400 => format!("{}h {:02}m", s / 3600, s / 60 % 60),
        s => format!("{}d {:02}h", s / 86400, s / 3600 % 24),
    }
}

pub fn host_delay(ms: f64) -> Option<String> {
    (ms > 0.0).then(|| format!("packets wait {} for a processor", millis(Some(ms))))
}

pub fn joined(items: impl IntoIterator<Item = String>) -> String {
    or_dash(Some(items.into_iter().collect::<Vec<_>>().join(", ")))
}
