//! Merges the statistics of a phase's threads into a report with a time series.

use std::sync::mpsc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use serde::Serialize;

use crate::statistics::{Statistics, Summary};

#[derive(Clone, Debug, Serialize)]
pub struct PhaseReport {
    pub start_unix_s: f64,
    #[serde(flatten)]
    pub total: Summary,
    pub wrong_answer_examples: Vec<String>,
    pub intervals: Vec<Summary>,
}

impl PhaseReport {
    pub(crate) fn check_answers(&self) -> anyhow::Result<()> {
        let (count, examples) = (self.total.counts.wrong_answers, &self.wrong_answer_examples);
        anyhow::ensure!(count == 0, "{count} answers were wrong: {examples:?}");
        Ok(())
    }
}

/// Called with each interval as it ends.
pub type IntervalObserver<'a> = &'a mut dyn FnMut(&Summary);

pub struct PhaseRecorder {
    pub start_time: Instant,
    pub total: Statistics,
    pub has_histograms: bool,
    start_unix_s: f64,
    interval_s: f64,
    intervals: Vec<Summary>,
}

impl PhaseRecorder {
    pub fn start(interval: Duration) -> Self {
        Self {
            total: Statistics::default(),
            has_histograms: false,
            start_time: Instant::now(),
            start_unix_s: UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64(),
            interval_s: interval.as_secs_f64(),
            intervals: Vec::new(),
        }
    }

    /// Receives each thread's statistics of each interval, until every thread has ended.
    pub fn record_intervals(
        &mut self,
        receivers: &[mpsc::Receiver<Statistics>],
        observer: IntervalObserver<'_>,
    ) {
        while let Some(statistics) = merge_next_interval(receivers) {
            let start_s = self.intervals.len() as f64 * self.interval_s;
            let mut summary = statistics.summarize(start_s, self.interval_s);
            if self.has_histograms {
                summary.fetch_histogram_us = statistics.fetch_latency.list_buckets();
            }
            observer(&summary);
            self.intervals.push(summary);
            self.total.merge(&statistics);
        }
    }

    /// Rates are computed over at most `offered_duration`, which excludes the wait for the last replies.
    pub fn finish(self, offered_duration: Duration) -> PhaseReport {
        let duration = self.start_time.elapsed().min(offered_duration);
        PhaseReport {
            start_unix_s: self.start_unix_s,
            total: self.total.summarize(0.0, duration.as_secs_f64()),
            wrong_answer_examples: self.total.wrong_answer_examples,
            intervals: self.intervals,
        }
    }
}

/// Returns `None` once every thread has ended.
fn merge_next_interval(receivers: &[mpsc::Receiver<Statistics>]) -> Option<Statistics> {
    receivers.iter().filter_map(|receiver| receiver.recv().ok()).reduce(|mut sum, statistics| {
        sum.merge(&statistics);
        sum
    })
}
