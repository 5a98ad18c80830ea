//! Checks a record of client requests and replies against tierkv's promises. It does no I/O and reads no clock.
//!
//! Each key must be linearizable, starting absent. That one property covers durability, deletes that stay deleted,
//! expiry that stays expired, refusals that are not applied, and request IDs that apply exactly once. To check a
//! transaction, write one value to several keys, record them as one key, and record a read that finds them different
//! as [`Response::Invalid`]. [`expiring_row`] checks TTL changes and field expiry, and [`collection`] checks
//! sorted sets, sets, lists and wide hashes.
//!
//! ```
//! use tierkv_history::{Event, Operation, Options, Outcome::Completed, Response, ViolationKind, check_history};
//!
//! let history = [
//!     Event::new(1, 0, 10, Operation::Write { value: 7 }, Completed(Response::Done)),
//!     Event::new(1, 20, 30, Operation::Delete, Completed(Response::Flag(true))),
//!     Event::new(1, 40, 50, Operation::Read, Completed(Response::Value(Some(7)))),
//! ];
//! assert_eq!(check_history(&history, &Options::default())[0].kind, ViolationKind::Resurrection);
//! ```

#![forbid(unsafe_code)]

mod call;
pub mod collection;
mod event;
pub mod expiring_row;
mod row_search;
mod search;
mod violation;
mod watch_oracle;

pub use event::{Event, Operation, Outcome, Response};
pub use violation::{Violation, ViolationKind};
pub use watch_oracle::WatchOracle;

#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How much earlier or later than its TTL a value may expire. With `u64::MAX`, the default, it may expire at any
    /// time but must stay expired.
    pub clock_tolerance_us: u64,
    /// Configurations to visit per event before a key is [`ViolationKind::Inconclusive`]. About 16 concurrent
    /// unconditional writes to one key reach the default.
    pub configuration_limit: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self { clock_tolerance_us: u64::MAX, configuration_limit: 2_000_000 }
    }
}

/// Returns the first violation of each key, earliest first. Events may be in any order, except within a pipeline.
pub fn check_history<'a>(
    history: impl IntoIterator<Item = &'a Event>,
    options: &Options,
) -> Vec<Violation> {
    let mut events: Vec<&Event> = history.into_iter().collect();
    events.sort_by_key(|event| (event.key, event.start_us));
    let keys = events.chunk_by(|left, right| left.key == right.key);
    let mut violations: Vec<_> =
        keys.filter_map(|events| check_key(events, options).err()).map(|found| *found).collect();
    violations.sort_by_key(|violation| violation.event.end_us);
    violations
}

fn check_key(events: &[&Event], options: &Options) -> Result<(), Box<Violation>> {
    let history = call::build_key_history(events, options)?;
    search::find_linearization(&history, options.configuration_limit)
        .map_err(|(kind, event)| Box::new(Violation::new(kind, event, events)))
}
