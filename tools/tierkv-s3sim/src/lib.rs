//! An S3 stand-in: path-style S3 over HTTP on real files, with latency and fault injection.
//!
//! It shares no code with the crates that it tests. `tools/tierkv-s3sim/README.md` is the manual.

#![forbid(unsafe_code)]

mod admin;
mod bucket;
mod checksum;
mod download;
mod error;
mod faults;
mod latency;
mod layout;
mod listing;
mod multipart;
mod object_file;
mod operations;
mod request;
mod response;
mod router;
mod server;
mod service;
mod statistics;
mod upload;

pub use latency::LatencyProfile;
pub use router::{RouterArgs, run_router};
pub use server::{Args, Server, run};
