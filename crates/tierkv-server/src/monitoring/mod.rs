//! Counters, latency histograms and the views of them: `INFO`, `TIERKV STATUS` and HTTP.

mod http;
mod info;
mod metrics;
mod prometheus;
mod slow_log;
mod status;
mod tiers;

pub(crate) use http::serve_http;
pub(crate) use info::{COMPATIBLE_REDIS_VERSION, get_mode_name};
pub(crate) use metrics::{CommandLabel, LatencyRecorder, WorkerMetrics};
pub(crate) use slow_log::SlowLog;
pub use status::ServerStatistics;
pub(crate) use tiers::{ReadHistory, sample_read_counts};
