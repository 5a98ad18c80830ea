//! Tests of the server with the real engine and cluster, on an in-memory store and peer network.

mod abandoned_writes;
mod admission;
mod cold_rows;
mod cold_writes;
mod collisions;
mod commands;
mod compatibility;
mod delayed_writes;
mod diagnosis;
mod draining;
mod erasure;
mod expiry;
mod expiry_continuations;
mod expiry_order;
mod failures;
mod flow_control;
mod flushes;
mod harness;
mod import;
mod interleavings;
mod keyspace;
mod libraries;
mod limits;
mod monitoring;
mod network;
mod pipelines;
mod proxy;
mod replica_port;
mod security;
mod sockets;
mod ssd_reads;
mod threads;
mod transactions;
mod wait;
mod warm_up;

use tierkv_testkit::async_client as client;
