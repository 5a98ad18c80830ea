//! The verdict of a scenario: each condition with what was measured.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::time::Instant;

use serde::Serialize;

const MAX_EXAMPLE_COUNT: usize = 5;

#[derive(Debug, Serialize)]
pub struct Condition {
    pub name: String,
    pub is_met: bool,
    pub measured: String,
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub directory: PathBuf,
    pub conditions: Vec<Condition>,
    /// Figures without a limit.
    pub figures: BTreeMap<String, String>,
    /// Time series; only in the JSON form.
    pub series: BTreeMap<String, serde_json::Value>,
    /// The origin of the times in progress lines and histories.
    #[serde(skip)]
    pub start: Instant,
}

impl Report {
    pub(crate) fn new(seed: u64, directory: PathBuf) -> Self {
        let (conditions, figures, series) = Default::default();
        Self { seed, directory, conditions, figures, series, start: Instant::now() }
    }

    pub fn is_passed(&self) -> bool {
        self.conditions.iter().all(|condition| condition.is_met)
    }

    pub(crate) fn log_progress(&self, message: impl fmt::Display) {
        log_progress(self.start, message);
    }

    pub(crate) fn require(&mut self, name: &str, is_met: bool, measured: impl fmt::Display) {
        self.conditions.push(Condition {
            name: name.into(),
            is_met,
            measured: measured.to_string(),
        });
    }

    /// Adds a condition that is met if there are no `findings`.
    pub(crate) fn require_none(&mut self, name: &str, findings: &[impl fmt::Display]) {
        let examples =
            findings.iter().take(MAX_EXAMPLE_COUNT).map(|finding| format!("\n  {finding}"));
        self.require(
            name,
            findings.is_empty(),
            format!("{} found{}", findings.len(), examples.collect::<String>()),
        );
    }

    pub(crate) fn add_figure(&mut self, name: &str, value: impl fmt::Display) {
        self.figures.insert(name.into(), value.to_string());
    }

    pub(crate) fn add_series(&mut self, name: &str, series: &impl Serialize) {
        self.series.insert(name.into(), serde_json::json!(series));
    }
}

/// Prints a line with the time since `start` and the wall-clock time, which relates it to the nodes' logs.
pub fn log_progress(start: Instant, message: impl fmt::Display) {
    let now = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    eprintln!("{now} {:9.3} {message}", start.elapsed().as_secs_f64());
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in &self.figures {
            writeln!(output, "     {name}: {value}")?;
        }
        for Condition { name, is_met, measured } in &self.conditions {
            writeln!(output, "{} {name}: {measured}", if *is_met { "ok  " } else { "FAIL" })?;
        }
        write!(
            output,
            "{} (seed {})",
            if self.is_passed() { "PASSED" } else { "FAILED" },
            self.seed
        )
    }
}
