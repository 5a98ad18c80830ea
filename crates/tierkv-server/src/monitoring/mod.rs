//! Counters, latency histograms and the views of them: `INFO`, `TIERKV STATUS` and HTTP.

mod hot_keys;
mod http;
mod info;
mod load_samples;
mod metrics;
mod prometheus;
mod recent;
mod slow_log;
mod status;
mod tiers;
mod users;

pub(crate) use hot_keys::{HotKeys, KeySampler};
pub(crate) use http::serve_http;
pub(crate) use info::{COMPATIBLE_REDIS_VERSION, get_mode_name, list_info_sections};
pub(crate) use metrics::{ClientLabel, CommandLabel, LatencyRecorder, WorkerMetrics};
pub(crate) use recent::RecentInterval;
pub(crate) use slow_log::SlowLog;
pub use status::ServerStatistics;
pub(crate) use tiers::{ReadHistory, sample_statistics};
