//! Counters since the store was created, and current gauges.

use serde::Serialize;

use crate::backend::Method;

#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct StoreStatistics {
    /// Requests sent, by method, with retries and hedges.
    pub gets_total: u64,
    pub heads_total: u64,
    pub puts_total: u64,
    pub lists_total: u64,
    pub deletes_total: u64,
    /// Bytes requested by range GETs, and bytes sent by PUTs.
    pub requested_bytes_total: u64,
    pub uploaded_bytes_total: u64,
    pub retries_total: u64,
    pub hedges_total: u64,
    /// The hedges that are GETs, HEADs or LISTs.
    pub read_hedges_total: u64,
    /// Range reads that were served, at least in part, by another read's GET.
    pub merged_reads_total: u64,
    /// Requests that ended with SlowDown, a refusal, a server or transport error, or a timeout.
    pub throttled_requests_total: u64,
    pub denied_requests_total: u64,
    pub failed_requests_total: u64,
    pub timeouts_total: u64,
    /// Downloads that failed verification, and uploads that were stored with other bytes.
    pub invalid_downloads_total: u64,
    pub damaged_uploads_total: u64,
    /// Verified reads that succeeded after a 404.
    pub recovered_not_found_total: u64,
    /// Calls that failed without a request, because of overload or the circuit breaker.
    pub shed_calls_total: u64,
    pub breaker_refusals_total: u64,

    pub in_flight_requests: u64,
    pub in_flight_bytes: u64,
    pub queued_requests: u64,
    /// Requests per second; 0 if there is no limit.
    pub bucket_read_rate_limit: u64,
    pub limited_prefixes: u64,
    pub is_throttled: bool,
    pub is_breaker_open: bool,
}

impl StoreStatistics {
    pub(crate) fn record_request(&mut self, method: Method, byte_count: u64) {
        match method {
            Method::Get => {
                self.gets_total += 1;
                self.requested_bytes_total += byte_count;
            }
            Method::Put => {
                self.puts_total += 1;
                self.uploaded_bytes_total += byte_count;
            }
            Method::Head => self.heads_total += 1,
            Method::List => self.lists_total += 1,
            Method::Delete => self.deletes_total += 1,
        }
    }
}
