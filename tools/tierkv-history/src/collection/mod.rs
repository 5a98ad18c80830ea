//! Short histories of two sorted sets, sets, lists, wide hashes, bitmaps or HyperLogLogs in one slot.
//!
//! Clients pipeline commands, transactions and scripts, with and without request IDs. The history must have one order of all
//! requests and expiries. The model shares no code with the server.

mod client;
mod command;
mod model;
mod script;

pub use client::{CollectionClient, FlatReply};
pub use command::{Action, Command, Request};
pub use script::{SCRIPT_TEXT, ScriptPart};

use crate::expiring_row::{RowEvent, RowOutcome};
use crate::row_search::find_order;
use crate::{Options, ViolationKind};

const KEY_COUNT: usize = 2;
/// Stands for a reply's text that is neither a number nor a member.
const OTHER_TEXT: i64 = -100;
/// Stands for the error `ERASED`.
const ERASED: i64 = -101;
const MEMBER_UNIT_BYTES: usize = 10;

/// Pairs of `member_count` and `member_bytes`: logged whole; logged as edits; near each limit above which a collection
/// is paged; and a tree of three levels, which is also the only size at which a hash is paged.
const SIZES: [(u64, usize); 5] = [(4, 10), (30, 10), (130, 10), (36, 120), (580, 30)];

pub type CollectionEvent = RowEvent<Request>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    SortedSet,
    Set,
    List,
    Hash,
    /// A string in which each member is one bit, `member_bytes` after the previous one.
    Bitmap,
    /// Its members are so few that each has its own register, so its count is exact.
    HyperLogLog,
}

/// The keys of one history.
#[derive(Clone, Debug)]
pub struct CollectionKeys {
    /// Must contain a hash tag.
    pub prefix: String,
    pub kind: Kind,
    /// The size of the largest insertion.
    pub member_count: u64,
    pub member_bytes: usize,
    pub has_erase_block: bool,
    /// The Unix time at which the history's clock is zero.
    pub origin_ms: u64,
    pub has_scripts: bool,
    /// The reply to `SCRIPT LOAD` of [`SCRIPT_TEXT`].
    pub script_digest: Option<String>,
}

impl CollectionKeys {
    /// `draw` returns a random number below its argument.
    pub fn draw(
        prefix: String,
        has_erase_block: bool,
        origin_ms: u64,
        mut draw: impl FnMut(u64) -> u64,
    ) -> Self {
        let kind =
            [Kind::SortedSet, Kind::SortedSet, Kind::Set, Kind::List, Kind::Hash, Kind::Bitmap]
                [draw(6) as usize];
        let sizes = if kind == Kind::Hash { &SIZES[3..] } else { &SIZES };
        let (member_count, member_bytes) = sizes[draw(sizes.len() as u64) as usize];
        Self {
            prefix,
            kind,
            member_count,
            member_bytes,
            has_erase_block,
            origin_ms,
            has_scripts: false,
            script_digest: None,
        }
    }

    /// Makes the keys HyperLogLogs.
    pub fn select_hyperloglogs(&mut self) {
        (self.kind, (self.member_count, self.member_bytes)) = (Kind::HyperLogLog, SIZES[1]);
    }

    fn format_key(&self, key: usize) -> String {
        format!("{}.{key}", self.prefix)
    }

    /// The byte order of the results is the numeric order of `member`.
    fn format_member(&self, member: i64) -> String {
        format!("m{member:09}").repeat(self.member_bytes / MEMBER_UNIT_BYTES)
    }

    fn list_numbers(&self, text: &str) -> Vec<i64> {
        if self.kind != Kind::Bitmap || !text.starts_with('\0') {
            return vec![self.parse_text(text)];
        }
        let decode_byte = |(index, byte): (usize, u8)| match byte {
            0 if index + 1 < text.len() => None,
            1 if index.is_multiple_of(self.member_bytes) => {
                Some((index / self.member_bytes) as i64)
            }
            _ => Some(OTHER_TEXT),
        };
        text.bytes().enumerate().filter_map(decode_byte).collect()
    }

    fn parse_text(&self, text: &str) -> i64 {
        let member = text.get(1..MEMBER_UNIT_BYTES).and_then(|digits| digits.parse().ok());
        let member = member.filter(|member| self.format_member(*member) == text);
        member.or_else(|| text.parse().ok()).unwrap_or(OTHER_TEXT)
    }
}

/// Returns one event for each request. Fails if two attempts of a request ID have different replies.
fn merge_attempts(history: &[CollectionEvent]) -> Result<Vec<CollectionEvent>, ViolationKind> {
    let mut events: Vec<CollectionEvent> = Vec::new();
    for attempt in history.iter().filter(|event| event.outcome != RowOutcome::Refused) {
        let id = attempt.operation.id;
        let Some(event) = events.iter_mut().find(|event| id.is_some() && event.operation.id == id)
        else {
            events.push(attempt.clone());
            continue;
        };
        match (&event.outcome, &attempt.outcome) {
            (RowOutcome::Uncertain, _) => {
                *event = RowEvent { start_us: event.start_us, ..attempt.clone() }
            }
            (RowOutcome::Completed(first), RowOutcome::Completed(second)) if first != second => {
                return Err(ViolationKind::DivergentRepeat);
            }
            _ => {}
        }
    }
    // The search then applies an uncertain write only where a reply needs it.
    events.sort_by_key(RowEvent::is_uncertain_write);
    Ok(events)
}

/// Checks the history of keys that start absent. The attempts of a request ID must be in order. The error describes
/// the whole history.
pub fn check_collection_history(
    history: &[CollectionEvent],
    options: &Options,
) -> Result<(), String> {
    let result =
        merge_attempts(history).and_then(|events| find_order::<model::State>(&events, options));
    result.map_err(|kind| {
        let mut events = Vec::from_iter(history);
        events.sort_by_key(|event| event.start_us);
        let lines =
            Vec::from_iter(events.iter().map(|event| format!("{:.700}", format!("{event:?}"))));
        format!("{kind:?} history of collections:\n    {}", lines.join("\n    "))
    })
}
