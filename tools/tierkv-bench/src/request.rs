//! A request in flight.

use crate::dataset::KeySpace;
use crate::pool::Lane;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Operation {
    Authenticate,
    DeclareRouting,
    ReadRow,
    ReadAbsent,
    Load,
    Update,
    Delete,
    Increment,
}

impl Operation {
    pub fn get_key_space(self) -> KeySpace {
        match self {
            Self::ReadAbsent => KeySpace::Absent,
            Self::Increment => KeySpace::Counter,
            _ => KeySpace::Row,
        }
    }

    pub fn get_lane(self) -> Lane {
        if matches!(self, Self::ReadRow | Self::ReadAbsent) { Lane::Read } else { Lane::Write }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub operation: Operation,
    pub redirect_count: u8,
    pub key_index: u32,
    /// For a write, its version. For a read, the row's floor before the read was sent.
    pub version: u32,
    /// The fetch that a read belongs to; `None` in a sweep.
    pub fetch_index: Option<u32>,
    /// The intended send time, from the start of the phase.
    pub start_ns: u64,
}

impl Request {
    pub fn new(operation: Operation, key_index: u32, start_ns: u64) -> Self {
        Self { operation, redirect_count: 0, key_index, version: 0, fetch_index: None, start_ns }
    }
}
