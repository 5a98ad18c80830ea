//! The control interface of the S3 stand-in.

use anyhow::Context;
use serde_json::{Value, json};
use tierkv_bench::resources::{StoreTotals, create_http_agent, set_store_faults};
use tierkv_bench::statistics::add_count;

use crate::misreads::Misreads;

pub const BUCKET: &str = "check";

#[derive(Clone)]
pub struct StoreControl {
    pub endpoint: String,
    /// The stand-ins that a router joins to one store, or only `endpoint`.
    shard_endpoints: Vec<String>,
    pub misreads: Misreads,
}

impl StoreControl {
    /// `endpoints` has the URLs of the store's stand-ins, separated by commas.
    pub fn new(endpoints: String) -> Self {
        let shard_endpoints: Vec<_> =
            endpoints.split(',').map(|url| url.trim_end_matches('/').to_owned()).collect();
        Self {
            endpoint: shard_endpoints[0].clone(),
            shard_endpoints,
            misreads: Misreads::default(),
        }
    }

    pub fn is_sharded(&self) -> bool {
        self.shard_endpoints.len() > 1
    }

    /// Replaces all fault rules of each stand-in with the JSON list `rules`.
    pub fn set_faults(&self, rules: &Value) -> anyhow::Result<()> {
        self.shard_endpoints.iter().try_for_each(|endpoint| set_store_faults(endpoint, rules))
    }

    pub fn clear_faults(&self) -> anyhow::Result<()> {
        self.set_faults(&json!([]))
    }

    pub fn get_totals(&self) -> anyhow::Result<StoreTotals> {
        let mut sum = StoreTotals::default();
        for endpoint in &self.shard_endpoints {
            let totals = StoreTotals::fetch(endpoint)?;
            for (sums, counts) in [
                (&mut sum.requests, totals.requests),
                (&mut sum.faults, totals.faults),
                (&mut sum.responses, totals.responses),
                (&mut sum.deleted_objects, totals.deleted_objects),
            ] {
                counts.into_iter().for_each(|(name, count)| add_count(sums, &name, count));
            }
            sum.overlapping_gets += totals.overlapping_gets;
            sum.bytes_read += totals.bytes_read;
            sum.bytes_written += totals.bytes_written;
        }
        Ok(sum)
    }

    pub fn corrupt_object(&self, key: &str, offset: u64) -> anyhow::Result<()> {
        let body = json!({"bucket": BUCKET, "key": key, "offset": offset}).to_string();
        let response =
            create_http_agent().post(format!("{}/_sim/corrupt", self.endpoint)).send(body);
        response.map(drop).with_context(|| format!("cannot corrupt {key}"))
    }

    pub fn delete_object(&self, key: &str) -> anyhow::Result<()> {
        let response =
            create_http_agent().delete(format!("{}/{BUCKET}/{key}", self.endpoint)).call();
        response.map(drop).with_context(|| format!("cannot delete {key}"))
    }
}

/// Sums the responses whose name, "METHOD kind status", starts with `prefix`.
pub fn count_responses(totals: &StoreTotals, prefix: &str) -> u64 {
    totals
        .responses
        .iter()
        .filter(|(name, _)| name.starts_with(prefix))
        .map(|(_, count)| count)
        .sum()
}
