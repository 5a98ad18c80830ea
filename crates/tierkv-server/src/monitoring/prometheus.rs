//! The Prometheus view of a node's statistics.
//!
//! A number at `section.field` becomes `tierkv_section_field`: a counter if the name ends in
//! `_total`, and otherwise a gauge. A map named `field_by_label` becomes one metric with that label.

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, prometheus_text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use serde_json::{Value, json};

use super::metrics::{BUCKET_BOUNDS_US, Histogram};
use crate::server::Server;

type Labels = Vec<(String, String)>;

#[derive(Debug)]
pub(super) struct Sample {
    pub name: String,
    pub labels: Labels,
    pub value: f64,
}

pub(super) fn list_samples(sections: &Value) -> Vec<Sample> {
    let mut samples = Vec::new();
    collect_samples("", &Vec::new(), sections, &mut samples);
    samples
}

fn collect_samples(name: &str, labels: &Labels, value: &Value, samples: &mut Vec<Sample>) {
    if let Some(value) = value.as_f64().or(value.as_bool().map(f64::from)) {
        // Prometheus reserves `_count` for histograms, and measures time in seconds.
        let (name, value) = match (name.strip_suffix("_count"), name.contains("_ms")) {
            (Some(noun), _) => (format!("{noun}s"), value),
            (_, true) if name.ends_with("_ms") || name.ends_with("_ms_total") => {
                (name.replace("_ms", "_seconds"), value / 1000.0)
            }
            _ => (name.to_owned(), value),
        };
        return samples.push(Sample { name, labels: labels.clone(), value });
    }
    for (field, value) in value.as_object().into_iter().flatten() {
        if let Some((name, label)) = name.rsplit_once("_by_") {
            let labels = [&labels[..], &[(label.to_owned(), field.clone())]].concat();
            collect_samples(name, &labels, value, samples);
        } else {
            let separator = if name.is_empty() { "" } else { "_" };
            collect_samples(&format!("{name}{separator}{field}"), labels, value, samples);
        }
    }
}

#[derive(Debug)]
struct Snapshot {
    samples_by_name: BTreeMap<String, Vec<Sample>>,
    latencies: Vec<([(&'static str, &'static str); 2], Histogram)>,
}

impl Collector for Snapshot {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        for (name, samples) in &self.samples_by_name {
            let help = "See docs/reference/monitoring.md.";
            let (name, metric_type) = (name.strip_suffix("_total"))
                .map_or((&**name, MetricType::Gauge), |name| (name, MetricType::Counter));
            let mut family = encoder.encode_descriptor(name, help, None, metric_type)?;
            for Sample { labels, value, .. } in samples {
                let mut metric = family.encode_family(labels)?;
                match metric_type {
                    MetricType::Counter => {
                        metric.encode_counter::<NoLabelSet, _, f64>(value, None)?
                    }
                    _ => metric.encode_gauge(value)?,
                }
            }
        }
        let help = "The time from the start of a command until its reply is ready to send.";
        let mut family = encoder.encode_descriptor(
            "command_duration_seconds",
            help,
            None,
            MetricType::Histogram,
        )?;
        for (labels, histogram) in &self.latencies {
            let bounds = BUCKET_BOUNDS_US.iter().map(|bound| *bound as f64 / 1e6);
            let buckets: Vec<_> =
                bounds.chain([f64::INFINITY]).zip(histogram.bucket_counts).collect();
            let (sum, count) = (histogram.sum_us as f64 / 1e6, histogram.get_count());
            family
                .encode_family(labels)?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)?;
        }
        Ok(())
    }
}

impl Server {
    /// Returns the body of `/metrics`.
    pub fn render_metrics(&self) -> String {
        let mut samples = list_samples(&self.get_statistics_sections());
        for statistics in self.get_namespace_statistics() {
            // Not `namespace`, which Kubernetes service discovery sets on every series.
            let labels = vec![("namespace_id".to_owned(), statistics.namespace.to_string())];
            collect_samples("namespace", &labels, &json!(statistics), &mut samples);
        }
        let mut samples_by_name = BTreeMap::<_, Vec<_>>::new();
        for sample in samples.into_iter().filter(|sample| sample.name != "namespace_namespace") {
            samples_by_name.entry(sample.name.clone()).or_default().push(sample);
        }
        let latencies = (self.sum_worker_metrics().get_histograms())
            .map(|(command, tier, histogram)| {
                ([("command", command), ("tier", tier)], histogram.clone())
            })
            .collect();
        let mut registry = Registry::with_prefix("tierkv");
        registry.register_collector(Box::new(Snapshot { samples_by_name, latencies }));
        let mut text = String::new();
        prometheus_text::encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}
