//! Counters and latency histograms of one interval, and their summaries.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use serde::Serialize;

/// The limit for the share of fetches that include cold rows.
const FETCH_DEADLINE_NS: u64 = 50_000_000;
/// The limits on the 99th percentiles at a system's capacity.
pub const FETCH_LIMIT_NS: u64 = 5_000_000;
pub const WRITE_LIMIT_NS: u64 = 500_000_000;
const MAX_EXAMPLE_COUNT: usize = 20;
const BUCKET_MANTISSA_BITS: u32 = 6;

#[derive(Clone)]
pub struct LatencyHistogram(Histogram<u64>);

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new_with_max(3_600_000_000, 3).expect("the bounds are valid"))
    }
}

impl LatencyHistogram {
    #[inline]
    pub fn record_latency(&mut self, latency_ns: u64) {
        self.0.saturating_record(latency_ns / 1000);
    }

    /// Records a failure as taking at least `timeout_ns`.
    #[inline]
    fn record_outcome(&mut self, latency_ns: u64, is_failed: bool, timeout_ns: u64) {
        self.record_latency(if is_failed { latency_ns.max(timeout_ns) } else { latency_ns });
    }

    fn merge(&mut self, other: &Self) {
        self.0.add(&other.0).expect("all histograms have the same bounds");
    }

    /// Returns the count of each non-empty bucket, by its lowest latency in microseconds. A bucket is at most 1.6% wide.
    pub fn list_buckets(&self) -> BTreeMap<u64, u64> {
        let mut buckets = BTreeMap::new();
        for entry in self.0.iter_recorded() {
            let latency_us = entry.value_iterated_to();
            let shift =
                latency_us.checked_ilog2().unwrap_or(0).saturating_sub(BUCKET_MANTISSA_BITS);
            *buckets.entry(latency_us >> shift << shift).or_default() += entry.count_at_value();
        }
        buckets
    }

    pub fn summarize(&self) -> Latency {
        let get_quantile_ms = |quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0;
        Latency {
            p50_ms: get_quantile_ms(0.5),
            p90_ms: get_quantile_ms(0.9),
            p99_ms: get_quantile_ms(0.99),
            p999_ms: get_quantile_ms(0.999),
            max_ms: get_quantile_ms(1.0),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Latency {
    pub p50_ms: f64,
    pub p90_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Counts {
    /// Finished fetches, failed ones included.
    pub fetches: u64,
    pub failed_fetches: u64,
    pub fetches_within_50ms: u64,
    pub fetches_within_5ms: u64,
    /// Reads that returned a row or its absence.
    pub reads: u64,
    pub absent_reads: u64,
    /// Cold rows that were requested.
    pub cold_reads: u64,
    /// Acknowledged writes.
    pub writes: u64,
    pub redirects: u64,
    /// By reply code, or `TIMEOUT`, `CONNECTION` (failed or lost) or `NOT_SENT` (the generator could not send it).
    pub read_errors: BTreeMap<String, u64>,
    pub write_errors: BTreeMap<String, u64>,
    /// The longest time from an intended send to its answer or error.
    pub slowest_fetch_ms: f64,
    pub slowest_write_ms: f64,
    pub wrong_answers: u64,
    /// Answers of a mixed workload that depend on a failed write, whose effect is unknown.
    pub unchecked_answers: u64,
    /// Rows that a backfill did not send, because of its limit of requests in flight.
    pub deferred_writes: u64,
}

#[derive(Clone, Default)]
pub struct Statistics {
    pub counts: Counts,
    pub fetch_latency: LatencyHistogram,
    pub write_latency: LatencyHistogram,
    pub send_delay: LatencyHistogram,
    pub wrong_answer_examples: Vec<String>,
}

/// The figures of one interval or of a whole phase.
#[derive(Clone, Debug, Serialize)]
pub struct Summary {
    /// From the start of the phase.
    pub start_s: f64,
    pub duration_s: f64,
    pub reads_per_s: f64,
    pub writes_per_s: f64,
    #[serde(flatten)]
    pub counts: Counts,
    /// A failed fetch or write counts as taking the whole timeout.
    pub fetch_latency: Latency,
    pub write_latency: Latency,
    /// How late the generator started fetches. It is part of `fetch_latency`.
    pub send_delay: Latency,
    /// With `--histograms`, an interval's [`LatencyHistogram::list_buckets`] of `fetch_latency`.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub fetch_histogram_us: BTreeMap<u64, u64>,
}

pub fn add_count(counts: &mut BTreeMap<String, u64>, name: &str, amount: u64) {
    match counts.get_mut(name) {
        Some(count) => *count += amount,
        None => drop(counts.insert(name.to_owned(), amount)),
    }
}

impl Counts {
    pub fn merge(&mut self, other: &Self) {
        self.fetches += other.fetches;
        self.failed_fetches += other.failed_fetches;
        self.fetches_within_50ms += other.fetches_within_50ms;
        self.fetches_within_5ms += other.fetches_within_5ms;
        self.unchecked_answers += other.unchecked_answers;
        self.deferred_writes += other.deferred_writes;
        self.reads += other.reads;
        self.absent_reads += other.absent_reads;
        self.cold_reads += other.cold_reads;
        self.writes += other.writes;
        self.redirects += other.redirects;
        self.wrong_answers += other.wrong_answers;
        self.slowest_fetch_ms = self.slowest_fetch_ms.max(other.slowest_fetch_ms);
        self.slowest_write_ms = self.slowest_write_ms.max(other.slowest_write_ms);
        other
            .read_errors
            .iter()
            .for_each(|(code, &count)| add_count(&mut self.read_errors, code, count));
        other
            .write_errors
            .iter()
            .for_each(|(code, &count)| add_count(&mut self.write_errors, code, count));
    }
}

impl Statistics {
    #[inline]
    pub fn record_fetch(&mut self, latency_ns: u64, is_failed: bool, timeout_ns: u64) {
        self.counts.fetches += 1;
        self.counts.failed_fetches += u64::from(is_failed);
        self.counts.fetches_within_50ms += u64::from(!is_failed && latency_ns <= FETCH_DEADLINE_NS);
        self.counts.fetches_within_5ms += u64::from(!is_failed && latency_ns <= FETCH_LIMIT_NS);
        self.counts.slowest_fetch_ms = self.counts.slowest_fetch_ms.max(latency_ns as f64 / 1e6);
        self.fetch_latency.record_outcome(latency_ns, is_failed, timeout_ns);
    }

    pub fn record_write(&mut self, latency_ns: u64, error_code: Option<&str>, timeout_ns: u64) {
        match error_code {
            Some(code) => add_count(&mut self.counts.write_errors, code, 1),
            None => self.counts.writes += 1,
        }
        self.counts.slowest_write_ms = self.counts.slowest_write_ms.max(latency_ns as f64 / 1e6);
        self.write_latency.record_outcome(latency_ns, error_code.is_some(), timeout_ns);
    }

    pub fn record_wrong_answer(&mut self, describe: impl FnOnce() -> String) {
        self.counts.wrong_answers += 1;
        if self.wrong_answer_examples.len() < MAX_EXAMPLE_COUNT {
            self.wrong_answer_examples.push(describe());
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.counts.merge(&other.counts);
        self.fetch_latency.merge(&other.fetch_latency);
        self.write_latency.merge(&other.write_latency);
        self.send_delay.merge(&other.send_delay);
        self.wrong_answer_examples.extend_from_slice(&other.wrong_answer_examples);
        self.wrong_answer_examples.truncate(MAX_EXAMPLE_COUNT);
    }

    pub fn summarize(&self, start_s: f64, duration_s: f64) -> Summary {
        Summary {
            start_s,
            duration_s,
            reads_per_s: self.counts.reads as f64 / duration_s,
            writes_per_s: self.counts.writes as f64 / duration_s,
            counts: self.counts.clone(),
            fetch_latency: self.fetch_latency.summarize(),
            write_latency: self.write_latency.summarize(),
            send_delay: self.send_delay.summarize(),
            fetch_histogram_us: BTreeMap::new(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buckets_keep_every_sample_within_their_width() {
        let mut histogram = LatencyHistogram::default();
        for latency_us in [0, 127, 1000, 1007, 1008, 5_000_000] {
            histogram.record_latency(latency_us * 1000);
        }
        let expected = [(0, 1), (127, 1), (1000, 2), (1008, 1), (4_980_736, 1)];
        assert_eq!(histogram.list_buckets(), BTreeMap::from(expected));
    }
}
