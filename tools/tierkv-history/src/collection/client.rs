//! The clients of a history of collections. The caller sends their pipelines, and reports the replies.

use super::script::REPEATED_FAILURE;
use super::{
    Action, CollectionEvent, CollectionKeys, Command, ERASED, KEY_COUNT, Kind, OTHER_TEXT, Request,
    ScriptPart,
};
use crate::expiring_row::{RowEvent, RowOutcome};
use crate::row_search::ModelOperation;

// These keep a history below 128 requests.
const WRITER_PIPELINE_COUNT: usize = 8;
const READER_PIPELINE_COUNT: usize = 28;
/// A client stops after this many pipelines with an error or without a reply.
const MAX_FAILURE_COUNT: usize = 30;
/// Replaces `ERASED` if the transaction has deleted the blocked key.
const BLOCKED_AFTER_DELETE: &str = "ERR the transaction deletes a key and then writes it";

/// The strings and numbers of a reply, with `0` for nil; or its error message.
pub type FlatReply = Result<Vec<String>, String>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// Starts by filling the key that has the client's index.
    Writer,
    Reader,
    /// Reads both keys whole.
    FinalReader,
}

pub struct CollectionClient<'a> {
    keys: &'a CollectionKeys,
    index: usize,
    role: Role,
    remaining_count: usize,
    failure_count: usize,
    request_count: u64,
    /// A pop from a set whose reply is lost multiplies the search by the size of the set, so a history has one.
    may_pop_from_set: bool,
    /// The requests in flight, each with the index of its last command.
    pipeline: Vec<(Request, usize)>,
    /// The writes whose outcome is unknown.
    uncertain_requests: Vec<Request>,
    pub events: Vec<CollectionEvent>,
}

impl<'a> CollectionClient<'a> {
    fn new(keys: &'a CollectionKeys, index: usize, role: Role, pipeline_count: usize) -> Self {
        Self {
            keys,
            index,
            role,
            remaining_count: pipeline_count,
            failure_count: 0,
            request_count: 0,
            may_pop_from_set: keys.kind == Kind::Set && index == 1,
            pipeline: Vec::new(),
            uncertain_requests: Vec::new(),
            events: Vec::new(),
        }
    }

    /// Returns the clients that run concurrently.
    pub fn create_clients(keys: &'a CollectionKeys) -> [Self; 4] {
        [0, 1, 2, 3].map(|index| match index < KEY_COUNT {
            true => Self::new(keys, index, Role::Writer, WRITER_PIPELINE_COUNT),
            false => Self::new(keys, index, Role::Reader, READER_PIPELINE_COUNT),
        })
    }

    /// Returns a client that reads both keys whole. It has no event if all its attempts fail.
    pub fn create_final_reader(keys: &'a CollectionKeys) -> Self {
        Self::new(keys, 0, Role::FinalReader, 1)
    }

    /// A client also stops at an uncertain write that it cannot repeat, which bounds the search.
    pub fn is_finished(&self) -> bool {
        self.failure_count >= MAX_FAILURE_COUNT
            || match self.uncertain_requests.is_empty() {
                true => self.remaining_count == 0,
                false => self.uncertain_requests.iter().all(|request| request.id.is_none()),
            }
    }

    /// Returns the commands to send at `now_us`, with spaces between their arguments. `draw` returns a random number
    /// below its argument.
    pub fn draw_pipeline(&mut self, now_us: u64, mut draw: impl FnMut(u64) -> u64) -> Vec<String> {
        let mut commands = Vec::new();
        for request in self.draw_requests(now_us, &mut draw) {
            commands.extend(request.format_commands(self.keys));
            self.pipeline.push((request, commands.len() - 1));
        }
        commands
    }

    /// All requests share a key, so the pipeline orders them.
    fn draw_requests(&mut self, now_us: u64, draw: &mut impl FnMut(u64) -> u64) -> Vec<Request> {
        let (keys, key) = (self.keys, draw(KEY_COUNT as u64) as usize);
        let commands: Vec<_> = match self.role {
            Role::FinalReader => [0, 1].map(|key| Command { key, action: Action::ReadAll }).into(),
            Role::Reader => [key, 1 - key][..1 + usize::from(draw(4) == 0)]
                .iter()
                .map(|&key| Command { key, action: Action::draw_read(keys, draw) })
                .collect(),
            Role::Writer if self.events.is_empty() => {
                let commands =
                    vec![Command { key: self.index, action: Action::draw_fill(keys, draw) }];
                return vec![self.create_write(commands, draw)];
            }
            Role::Writer => {
                let earlier = &self.events[draw(self.events.len() as u64) as usize].operation;
                let mut repeats =
                    self.uncertain_requests.iter().chain((draw(6) == 0).then_some(earlier));
                return match repeats.find(|request| request.id.is_some()) {
                    Some(request) => vec![request.clone()],
                    None => (0..=draw(3)).map(|_| self.draw_write(key, now_us, draw)).collect(),
                };
            }
        };
        let script = ScriptPart::draw_for_commands(keys, &commands, draw);
        let script = script.filter(|script| self.role == Role::Reader && !script.fails);
        vec![Request { kind: keys.kind, id: None, commands, script }]
    }

    fn draw_write(
        &mut self,
        key: usize,
        now_us: u64,
        draw: &mut impl FnMut(u64) -> u64,
    ) -> Request {
        let keys = self.keys;
        let is_blocked = self
            .events
            .last()
            .is_some_and(|event| event.outcome == RowOutcome::Completed(vec![ERASED]));
        let mut later_count = 0;
        let action = match draw(50) {
            0..25 if is_blocked => Action::Unblock,
            0 => Action::Erase { starts_block: keys.has_erase_block },
            1..3 => Action::draw_expiry(now_us, draw),
            3..12 if std::mem::take(&mut self.may_pop_from_set) => Action::Pop,
            _ => {
                later_count = if draw(3) == 0 { 1 + draw(4) } else { 0 };
                Action::draw_write(keys, draw)
            }
        };
        let mut commands = vec![Command { key, action }];
        for _ in 0..later_count {
            let action = match draw(30) {
                0 => Action::draw_expiry(now_us, draw),
                // ONCE refuses the reads of a hash or string.
                1..6 if !matches!(keys.kind, Kind::Hash | Kind::Bitmap) => {
                    Action::draw_read(keys, draw)
                }
                6 => Action::Rename,
                _ => Action::draw_write(keys, draw),
            };
            commands.push(Command { key: draw(KEY_COUNT as u64) as usize, action });
        }
        self.create_write(commands, draw)
    }

    /// The first writer always uses request IDs, so that it continues after a failover.
    fn create_write(
        &mut self,
        commands: Vec<Command>,
        draw: &mut impl FnMut(u64) -> u64,
    ) -> Request {
        self.request_count += 1;
        let is_first_writer = self.index == 0;
        let has_id = (is_first_writer || draw(3) == 0) && commands[0].action != Action::Unblock;
        let id = has_id.then_some(2 * self.request_count + u64::from(is_first_writer));
        let script = ScriptPart::draw_for_commands(self.keys, &commands, draw);
        Request { kind: self.keys.kind, id, commands, script }
    }

    /// Records that no connection could be opened, so that nothing was sent.
    pub fn record_connection_failure(&mut self) {
        self.pipeline.clear();
        self.failure_count += 1;
    }

    /// Records the `replies` that arrived for the last pipeline, each with its time. `end_us` is the current time.
    /// Returns the error replies that the interface does not allow.
    pub fn record_replies(
        &mut self,
        start_us: u64,
        end_us: u64,
        replies: &[(FlatReply, u64)],
    ) -> Vec<String> {
        // EXECABORT would hide a syntax error inside a transaction.
        let errors = replies.iter().filter_map(|(reply, _)| reply.as_ref().err());
        let mut unexpected_errors = Vec::from_iter(
            errors
                .filter(|message| {
                    message.starts_with("ERR ")
                        && !message.starts_with(BLOCKED_AFTER_DELETE)
                        && !message.starts_with(REPEATED_FAILURE)
                })
                .cloned(),
        );
        let mut has_failure = false;
        for (request, index) in std::mem::take(&mut self.pipeline) {
            let outcome = match replies.get(index) {
                None => RowOutcome::Uncertain,
                // The repeat of a transaction with a failed command lacks only the stored data.
                Some((Ok(texts), _))
                    if request.id.is_some()
                        && self.events.iter().any(|event| event.operation.id == request.id)
                        && has_code(texts, &["APPLIED"])
                        && has_code(texts, &["ERR", "WRONGTYPE"]) =>
                {
                    RowOutcome::Applied
                }
                Some((Ok(texts), _)) => RowOutcome::Completed(
                    texts.iter().flat_map(|text| self.keys.list_numbers(text)).collect(),
                ),
                Some((Err(message), _)) => {
                    interpret_error(&request, message).unwrap_or_else(|| {
                        unexpected_errors.push(format!("{request:?} got {message}"));
                        RowOutcome::Uncertain
                    })
                }
            };
            has_failure |= !outcome.is_completed();
            if outcome == RowOutcome::Refused || (request.is_read() && !outcome.is_completed()) {
                continue;
            }
            self.uncertain_requests.retain(|other| other.id.is_none() || other.id != request.id);
            self.uncertain_requests.extend((!outcome.is_completed()).then(|| request.clone()));
            let end_us = replies.get(index).map_or(end_us, |(_, end_us)| *end_us);
            self.events.push(RowEvent {
                start_us,
                end_us,
                pipeline_id: self.get_pipeline_id(start_us),
                operation: request,
                outcome,
            });
        }
        match has_failure {
            true => self.failure_count += 1,
            false => self.remaining_count = self.remaining_count.saturating_sub(1),
        }
        unexpected_errors
    }

    /// Differs between clients whose pipelines have the same `start_us`.
    fn get_pipeline_id(&self, start_us: u64) -> u64 {
        start_us << 2 | self.index as u64
    }
}

/// Returns whether one of `texts` is an error with one of `codes`.
fn has_code(texts: &[String], codes: &[&str]) -> bool {
    texts.iter().any(|text| text.split_once(' ').is_some_and(|(code, _)| codes.contains(&code)))
}

fn interpret_error(request: &Request, message: &str) -> Option<RowOutcome> {
    let script = request.script.as_ref();
    if message.starts_with("PLANNED") || message.starts_with(REPEATED_FAILURE) {
        return script?.fails.then(|| RowOutcome::Completed(vec![OTHER_TEXT]));
    }
    match message.split(' ').next()? {
        // The store can hide or damage the script in every download.
        "NOSCRIPT" => script?.uses_digest.then_some(RowOutcome::Refused),
        "MOVED" | "TRYAGAIN" | "OOM" | "UNAVAILABLE" | "CORRUPT" => Some(RowOutcome::Refused),
        "EXECABORT" if request.commands.len() > 1 => Some(RowOutcome::Refused),
        "NOPERM" if request.commands[0].action == Action::Unblock => Some(RowOutcome::Refused),
        "INDETERMINATE" => Some(RowOutcome::Uncertain),
        "ERASED" => Some(RowOutcome::Completed(vec![ERASED])),
        "ERR" if request.commands.len() > 1 && message.starts_with(BLOCKED_AFTER_DELETE) => {
            Some(RowOutcome::Completed(vec![ERASED]))
        }
        "APPLIED" | "EXPIREDID" if message.contains("already ran") => {
            request.id.map(|_| RowOutcome::Applied)
        }
        _ => None,
    }
}
