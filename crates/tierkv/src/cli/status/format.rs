//! Formats the values of a status report. A missing value is a dash.

use std::time::Duration;

use bytesize::ByteSize;
use comfy_table::{Table, presets};
use serde_json::Value;

pub fn format_value(value: &Value) -> String {
    match value {
        Value::Null => "-".into(),
        Value::String(text) => text.replace(char::is_control, " "),
        other => other.to_string(),
    }
}

pub fn format_size(value: &Value) -> String {
    value.as_u64().map_or("-".into(), |byte_count| ByteSize(byte_count).to_string())
}

pub fn format_ratio(value: &Value, precision: usize) -> String {
    value.as_f64().map_or("-".into(), |ratio| format!("{:.precision$}%", ratio * 100.0))
}

pub fn format_age(age_ms: u64) -> String {
    humantime::format_duration(Duration::from_secs(age_ms / 1000)).to_string()
}

pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

pub fn format_rate(value: &Value) -> String {
    value.as_f64().map_or("-".into(), |rate| format!("{rate:.0$}", usize::from(rate < 10.0)))
}

pub fn format_latency(seconds: &Value) -> String {
    seconds.as_f64().map_or("-".into(), |seconds| {
        format!("{:.1$} ms", seconds * 1000.0, usize::from(seconds < 0.01))
    })
}
