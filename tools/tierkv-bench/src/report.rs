//! The result of a benchmark, as JSON and as text.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::options::{DataOptions, GeneratorOptions, TrafficOptions};
use crate::phase::PhaseReport;
use crate::resources::ResourceUsage;
use crate::statistics::{Latency, Summary};

#[derive(Debug, Serialize)]
pub struct Report {
    pub data: DataOptions,
    pub traffic: TrafficOptions,
    pub generator: GeneratorOptions,
    pub node_count: usize,
    /// Over all phases. Any value but 0 voids the other figures.
    pub wrong_answers: u64,
    pub resources: Option<ResourceUsage>,
    pub load: Option<PhaseReport>,
    pub warm: Option<PhaseReport>,
    pub run: Option<PhaseReport>,
    pub verify: Option<PhaseReport>,
}

impl Report {
    pub fn iterate_phases(&self) -> impl Iterator<Item = &PhaseReport> {
        [&self.load, &self.warm, &self.run, &self.verify].into_iter().flatten()
    }

    fn format_run(&self, output: &mut fmt::Formatter<'_>, run: &Summary) -> fmt::Result {
        let counts = &run.counts;
        writeln!(output, "run            {:.1} s on {} node(s)", run.duration_s, self.node_count)?;
        if counts.fetches > 0 {
            writeln!(
                output,
                "reads          {:.0}/s; errors: {}",
                run.reads_per_s,
                format_counts(&counts.read_errors)
            )?;
            writeln!(output, "fetch latency  {}", run.fetch_latency)?;
            let share = counts.fetches_within_50ms as f64 * 100.0 / counts.fetches as f64;
            writeln!(output, "within 50 ms   {share:.3}% of {} fetches", counts.fetches)?;
            writeln!(output, "send delay     {}", run.send_delay)?;
        }
        if counts.cold_reads > 0 {
            let next_offset = u64::from(self.traffic.cold_offset)
                + counts.cold_reads * u64::from(self.generator.generator_count);
            let warning = if next_offset > self.data.cold_keys.into() {
                "; TOO FEW --cold-keys, rows repeated"
            } else {
                ""
            };
            writeln!(
                output,
                "cold rows      {} read; next --cold-offset {next_offset}{warning}",
                counts.cold_reads
            )?;
        }
        if counts.writes > 0 || !counts.write_errors.is_empty() {
            writeln!(
                output,
                "writes         {:.0}/s; errors: {}",
                run.writes_per_s,
                format_counts(&counts.write_errors)
            )?;
            writeln!(output, "write latency  {}", run.write_latency)?;
        }
        let Some(resources) = &self.resources else { return Ok(()) };
        if let Some((cores, rate)) =
            resources.server_cores.zip(resources.reads_per_s_per_server_core)
        {
            writeln!(output, "server CPU     {cores:.2} cores; {rate:.0} reads/s per core")?;
        }
        writeln!(output, "generator CPU  {:.2} cores", resources.generator_cores)?;
        if let Some((requests, rate)) =
            resources.store_requests.as_ref().zip(resources.store_requests_per_million_operations)
        {
            writeln!(
                output,
                "store requests {rate:.0} per million operations ({})",
                format_counts(requests)
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, phase) in [("load", &self.load), ("warm", &self.warm), ("verify", &self.verify)]
        {
            let Some(PhaseReport { total, .. }) = phase else { continue };
            let (row_count, rate) =
                (total.counts.reads + total.counts.writes, total.reads_per_s + total.writes_per_s);
            writeln!(
                output,
                "{name:14} {row_count} rows in {:.1} s, {rate:.0}/s",
                total.duration_s
            )?;
        }
        if let Some(run) = &self.run {
            self.format_run(output, &run.total)?;
        }
        for example in self.iterate_phases().flat_map(|phase| &phase.wrong_answer_examples) {
            writeln!(output, "WRONG          {example}")?;
        }
        write!(output, "wrong answers  {}", self.wrong_answers)
    }
}

impl fmt::Display for Latency {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p90_ms, p99_ms, p999_ms, max_ms } = self;
        write!(
            output,
            "p50 {p50_ms:.3}  p90 {p90_ms:.3}  p99 {p99_ms:.3}  p99.9 {p999_ms:.3}  max {max_ms:.3} ms"
        )
    }
}

/// One progress line.
impl fmt::Display for Summary {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{:6.1} s  reads {:8.0}/s  fetch p99 {:8.2} ms  writes {:7.0}/s  p99 {:7.1} ms",
            self.start_s + self.duration_s,
            self.reads_per_s,
            self.fetch_latency.p99_ms,
            self.writes_per_s,
            self.write_latency.p99_ms
        )?;
        for (name, errors) in
            [("read", &self.counts.read_errors), ("write", &self.counts.write_errors)]
        {
            if !errors.is_empty() {
                write!(output, "  {name} errors: {}", format_counts(errors))?;
            }
        }
        match self.counts.wrong_answers {
            0 => Ok(()),
            count => write!(output, "  WRONG ANSWERS: {count}"),
        }
    }
}

pub fn format_counts(counts: &BTreeMap<String, u64>) -> String {
    let entries: Vec<_> = counts.iter().map(|(name, count)| format!("{name} {count}")).collect();
    if entries.is_empty() { "none".into() } else { entries.join(", ") }
}
