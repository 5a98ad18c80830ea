//! The control interface of the S3 stand-in.

use anyhow::Context;
use serde_json::{Value, json};
use tierkv_bench::resources::{StoreTotals, create_http_agent};

use crate::misreads::Misreads;

pub const BUCKET: &str = "check";

#[derive(Clone)]
pub struct StoreControl {
    pub endpoint: String,
    pub misreads: Misreads,
}

impl StoreControl {
    pub fn new(endpoint: String) -> Self {
        Self { endpoint, misreads: Misreads::default() }
    }

    /// Replaces all fault rules with the JSON list `rules`.
    pub fn set_faults(&self, rules: &Value) -> anyhow::Result<()> {
        let response = create_http_agent()
            .put(format!("{}/_sim/faults", self.endpoint))
            .send(rules.to_string());
        response
            .map(drop)
            .with_context(|| format!("cannot set the faults {rules} at {}", self.endpoint))
    }

    pub fn clear_faults(&self) -> anyhow::Result<()> {
        self.set_faults(&json!([]))
    }

    pub fn get_totals(&self) -> anyhow::Result<StoreTotals> {
        StoreTotals::fetch(&self.endpoint)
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
