//! The S3 backend of the store layer: signed HTTP/1.1 requests on pooled connections, with no retries.

#![forbid(unsafe_code)]

mod backend;
mod bucket;
mod client;
mod config;
mod connection_limit;
mod connector;
mod credentials;
mod error;
mod lifecycle;
mod pool;
mod reply;
mod transfer;
mod xml;

pub use backend::S3Backend;
pub use bucket::{BucketState, StoreReport, check_store};
pub use config::{CredentialSource, S3Config};
pub use error::SetupError;
