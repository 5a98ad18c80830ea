//! The Prometheus view of a node's statistics.

use std::collections::BTreeMap;
use std::fmt;

use prometheus_client::encoding::{EncodeMetric, MetricEncoder, NoLabelSet, prometheus_text};
use prometheus_client::registry::Registry;
use tierkv_engine::NamespaceStatistics;
use tierkv_runtime::metrics::{Metric, MetricType, Sample};

use super::metrics::{BUCKET_BOUNDS_US, Histogram};
use crate::server::Server;

/// The sums of the workers' histograms. The library's own histogram takes a lock for each sample.
#[derive(Debug)]
struct HistogramFamily(Vec<(Vec<(&'static str, &'static str)>, Histogram)>);

impl EncodeMetric for HistogramFamily {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(labels, histogram)| {
            let bounds = BUCKET_BOUNDS_US.iter().map(|bound| *bound as f64 / 1e6);
            let buckets: Vec<_> =
                bounds.chain([f64::INFINITY]).zip(histogram.bucket_counts).collect();
            let (sum, count) = (histogram.sum_us as f64 / 1e6, histogram.get_count());
            encoder
                .encode_family(labels)?
                .encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
        })
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}

/// Returns each metric with one sample for each of `namespaces`.
fn merge_namespace_metrics(namespaces: &[NamespaceStatistics]) -> Vec<Metric> {
    let mut merged = BTreeMap::new();
    for statistics in namespaces {
        for mut metric in statistics.list_metrics() {
            let samples = std::mem::take(&mut metric.samples).into_iter();
            let add_label =
                |sample| Sample { label_value: Some(statistics.namespace.to_string()), ..sample };
            // Not `namespace`, which Kubernetes service discovery sets on every series.
            let metric = merged.entry(metric.name).or_insert(metric.with_label("namespace_id"));
            metric.samples.extend(samples.map(add_label));
        }
    }
    merged.into_values().collect()
}

impl Server {
    /// Returns the body of `/metrics`.
    pub fn render_metrics(&self) -> String {
        let mut registry = Registry::with_prefix("tierkv");
        let sections =
            self.list_sections().into_iter().map(|section| (section.name, section.metrics));
        let namespace_metrics = merge_namespace_metrics(&self.get_namespace_statistics());
        for (prefix, metrics) in sections.chain([("namespace", namespace_metrics)]) {
            let registry = registry.sub_registry_with_prefix(prefix);
            metrics.into_iter().for_each(|metric| metric.add_to_registry(registry));
        }
        let worker_metrics = self.sum_worker_metrics();
        let latencies = worker_metrics.get_histograms().map(|(command, tier, histogram)| {
            (vec![("command", command), ("tier", tier)], histogram.clone())
        });
        registry.register(
            "command_duration_seconds",
            "The time from the arrival of a command until its reply is ready to send",
            HistogramFamily(latencies.collect()),
        );
        registry.register(
            "read_behind_commit_seconds",
            "The latency of the reads that waited for an earlier write of their connection",
            HistogramFamily(vec![(Vec::new(), worker_metrics.reads_behind_commits.clone())]),
        );
        let mut text = String::new();
        prometheus_text::encode(&mut text, &registry).expect("writing to a String cannot fail");
        text
    }
}
