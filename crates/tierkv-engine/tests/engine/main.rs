//! Tests of one namespace on an in-memory store, in simulated time.

mod commit;
mod erasure;
mod following_logs;
mod harness;
mod model;
mod reads;
mod requests;
mod takeover;
mod threads;
mod unreadable_logs;
