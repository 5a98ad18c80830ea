//! The Redis protocol server: connections, pipelining, authentication and monitoring.
//!
//! A [`Server`] has no sockets or threads, so a simulation can run it over in-memory streams.
//! [`Listeners`] connects it to the network with one [`Worker`] on each thread.

mod buffer_pool;
mod config;
mod connection;
mod failure;
mod handlers;
mod link;
mod monitoring;
mod network;
mod pipeline;
mod scripts;
mod security;
mod server;
mod settings;
mod worker;

pub use config::ServerConfig;
#[cfg(any(test, feature = "fuzzing"))]
pub use link::fuzzing::{check_link_payload, create_link_seeds};
pub use monitoring::ServerStatistics;
pub use network::{IoBackend, Listeners, NetworkConfig, NetworkError, RunningNetwork};
pub use security::{AuditFile, SharedAcceptor, TlsConfig, TlsError, UserRole, Users, UsersError};
pub use server::Server;
pub use settings::{ReloadStatistics, SettingsChange};
pub use worker::{Port, Worker};
