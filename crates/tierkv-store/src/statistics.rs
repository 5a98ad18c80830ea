//! Counters since the store was created, and current gauges.

use tierkv_runtime::define_statistics;

use crate::backend::Method;

define_statistics! {
    #[derive(PartialEq)]
    pub struct StoreStatistics {
        /// GET requests, with retries and hedges.
        gets_total: u64 => Counter,
        /// HEAD requests, with retries and hedges.
        heads_total: u64 => Counter,
        /// PUT requests, with retries and hedges.
        puts_total: u64 => Counter,
        /// LIST requests, with retries and hedges.
        lists_total: u64 => Counter,
        /// DELETE requests, with retries.
        deletes_total: u64 => Counter,
        /// Bytes requested by range GETs.
        requested_bytes_total: u64 => Counter,
        /// Bytes sent by PUTs.
        uploaded_bytes_total: u64 => Counter,
        /// Requests that repeated a failed one.
        retries_total: u64 => Counter,
        /// Requests that duplicated a slow one.
        hedges_total: u64 => Counter,
        /// The hedges that are GETs, HEADs or LISTs.
        read_hedges_total: u64 => Counter,
        /// Range reads that were served, at least in part, by another read's GET.
        merged_reads_total: u64 => Counter,
        /// Requests that the store answered with SlowDown.
        throttled_requests_total: u64 => Counter,
        /// Requests that the store refused, as for invalid credentials.
        denied_requests_total: u64 => Counter,
        /// Requests that ended with a server or transport error.
        failed_requests_total: u64 => Counter,
        /// Requests that got no answer in time.
        timeouts_total: u64 => Counter,
        /// Downloads that failed verification.
        invalid_downloads_total: u64 => Counter,
        /// Uploads that were stored with other bytes.
        damaged_uploads_total: u64 => Counter,
        /// Verified reads that succeeded after a 404.
        recovered_not_found_total: u64 => Counter,
        /// Calls that failed without a request because of overload.
        shed_calls_total: u64 => Counter,
        /// Calls that failed without a request because the circuit breaker was open.
        breaker_refusals_total: u64 => Counter,
        /// Requests that wait for their answer.
        in_flight_requests: u64 => Gauge,
        /// The size of those requests.
        in_flight_bytes: u64 => Gauge,
        /// Requests that wait to be sent.
        queued_requests: u64 => Gauge,
        /// The node's own limit on reads per second, or 0 if it has none.
        bucket_read_rate_limit: u64 => Gauge,
        /// Key prefixes whose request rate the node limits.
        limited_prefixes: u64 => Gauge,
        /// Whether the store has recently throttled this node.
        is_throttled: bool => Gauge,
        /// Whether the store counts as unavailable.
        is_breaker_open: bool => Gauge,
        /// Whether a lifecycle rule of the bucket expires or archives the cluster's objects.
        has_harmful_lifecycle_rule: bool => Gauge,
        /// Whether the node could not read the bucket's lifecycle rules.
        is_lifecycle_unknown: bool => Gauge,
    }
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
