//! The running totals of `/_sim/stats`.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use hyper::StatusCode;
use parking_lot::Mutex;
use serde::Serialize;

use crate::download::parse_range;
use crate::request::{Operation, RequestClass, S3Request};

/// Returns the kind of tierkv object that `key` names.
pub(crate) fn classify_key(key: &str) -> &'static str {
    let mut kinds = ["/manifest/", "/log/", "/table/"].into_iter();
    kinds.find(|kind| key.contains(kind)).map_or("other", |kind| kind.trim_matches('/'))
}

#[derive(Default, Serialize)]
#[serde(rename_all = "UPPERCASE")]
struct RequestCounts {
    get: AtomicU64,
    put: AtomicU64,
    head: AtomicU64,
    list: AtomicU64,
    delete: AtomicU64,
}

#[derive(Default, Serialize)]
pub(crate) struct Statistics {
    requests: RequestCounts,
    bytes_read: AtomicU64,
    bytes_written: AtomicU64,
    /// Connections that the `timeout` fault holds open at this moment.
    pub hung_requests: AtomicU64,
    /// Keyed by "CLASS kind status".
    responses: Mutex<BTreeMap<String, u64>>,
    deleted_objects: Mutex<BTreeMap<&'static str, u64>>,
    /// Segment GETs that arrived while their access key had an overlapping range of the object in flight.
    overlapping_gets: AtomicU64,
    #[serde(skip)]
    ranges_in_flight: Mutex<HashMap<String, Vec<Range<u64>>>>,
}

/// Marks a segment's byte range as in flight until it is dropped.
pub(crate) struct RangeGuard<'a> {
    statistics: &'a Statistics,
    path: String,
    range: Range<u64>,
}

impl Drop for RangeGuard<'_> {
    fn drop(&mut self) {
        let mut objects = self.statistics.ranges_in_flight.lock();
        let ranges = objects.get_mut(&self.path).expect("track_range added the path");
        let index = ranges.iter().position(|range| *range == self.range);
        ranges.swap_remove(index.expect("track_range added the range"));
        if ranges.is_empty() {
            objects.remove(&self.path);
        }
    }
}

impl Statistics {
    pub fn count_request(&self, class: RequestClass) {
        let counter = match class {
            RequestClass::Get => &self.requests.get,
            RequestClass::Put | RequestClass::Post => &self.requests.put,
            RequestClass::Head => &self.requests.head,
            RequestClass::List => &self.requests.list,
            RequestClass::Delete => &self.requests.delete,
        };
        counter.fetch_add(1, Relaxed);
    }

    pub fn count_response(&self, class: RequestClass, kind: &str, status: StatusCode) {
        let class = format!("{class:?}").to_uppercase();
        let label = format!("{class} {kind} {}", status.as_u16());
        *self.responses.lock().entry(label).or_default() += 1;
    }

    pub fn count_deletion(&self, key: &str) {
        *self.deleted_objects.lock().entry(classify_key(key)).or_default() += 1;
    }

    /// Returns `None` unless `request` is a GET of a segment.
    pub fn track_range(&self, request: &S3Request) -> Option<RangeGuard<'_>> {
        let is_segment = matches!(classify_key(&request.key), "log" | "table");
        if request.operation != Operation::GetObject || !is_segment {
            return None;
        }
        let range = request.get_header("range").and_then(|header| parse_range(header, u64::MAX));
        let range = range.unwrap_or(0..u64::MAX);
        let path = format!("{}/{}/{}", request.get_access_key(), request.bucket, request.key);
        let mut objects = self.ranges_in_flight.lock();
        let ranges = objects.entry(path.clone()).or_default();
        if ranges.iter().any(|other| other.start < range.end && range.start < other.end) {
            self.overlapping_gets.fetch_add(1, Relaxed);
        }
        ranges.push(range.clone());
        Some(RangeGuard { statistics: self, path, range })
    }

    pub fn add_bytes_read(&self, byte_count: u64) {
        self.bytes_read.fetch_add(byte_count, Relaxed);
    }

    pub fn add_bytes_written(&self, byte_count: u64) {
        self.bytes_written.fetch_add(byte_count, Relaxed);
    }
}
