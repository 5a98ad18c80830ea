//! Tests of the public interface.

mod data_commands;
mod glob;
mod hyperloglog;
mod parser;
mod replies;
mod session;
mod table;
mod valkey;
