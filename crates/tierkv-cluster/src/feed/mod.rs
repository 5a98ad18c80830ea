//! The connections that carry feeds. A standby opens one to each owner of its namespaces.
//! The engine's `replica` module decides what is sent.

mod connection;
mod subscriptions;

pub use self::connection::is_feed_stream;
pub(crate) use self::connection::serve_feeds;
pub(crate) use self::subscriptions::follow_owners;
