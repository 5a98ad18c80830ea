//! Assembles a node from its layers. The binary passes real sockets, disks and S3; the simulation
//! passes in-memory ones.

#![forbid(unsafe_code)]

pub mod memory;
pub mod node;
