//! Checks each reply and accounts for finished fetches and writes, without I/O.

use std::collections::VecDeque;
use std::io;

use slab::Slab;

use super::collection::{check_absent_reply, get_offset};
use super::dataset::Dataset;
use super::history::Version;
use super::sender::{Command, ReadPurpose, Request};
use super::table::WriteReply;
use crate::oracle::Violation;
use crate::resp::{Frame, get_error_code, parse_frame, write_header};
use crate::statistics::{FETCH_LIMIT_NS, Statistics, WRITE_LIMIT_NS, add_count};
use crate::tracker::Fetch;

/// The latency that is recorded for a failed request.
pub const FAILURE_LATENCY_NS: u64 = 5_000_000_000;
/// Further mismatches are judged at once.
const MAX_MISMATCH_COUNT: usize = 1 << 20;

/// An answer that is wrong unless a failed write explains it. Another thread may not have received
/// that write's error yet, so the verdict waits until the phase has ended.
pub struct Mismatch {
    request: Request,
    violation: Violation,
}

impl Mismatch {
    fn is_explained(&self, dataset: &Dataset) -> bool {
        let Request { command, id, version, .. } = self.request;
        let (history, generation) = (dataset.get_history(id), version.get_generation());
        match (self.violation, command) {
            (Violation::Damaged | Violation::Foreign | Violation::MalformedReply, _) => false,
            // No later update repairs a collection.
            _ if dataset.get_table(id.table_index).spec.collection.is_some() => {
                history.has_failure_since(0)
            }
            (_, Command::Read { .. })
                if !dataset.get_table(id.table_index).spec.supports_edits() =>
            {
                history.has_unanswered_write()
            }
            // The reply to a whole write or a delete describes the generation before it.
            (_, Command::Write { .. }) if version.get_edit_count() == 0 => {
                history.has_failure_since(generation.saturating_sub(2))
            }
            _ => history.has_failure_since(generation),
        }
    }

    pub fn record_verdict(&self, dataset: &Dataset, statistics: &mut Statistics) {
        if self.is_explained(dataset) {
            statistics.counts.unchecked_answers += 1;
            return;
        }
        let Request { command, id, version, start_ns } = self.request;
        statistics.record_wrong_answer(|| {
            let mut key = Vec::new();
            dataset.create_key(id).bulk.append_to(&mut key);
            format!(
                "{:?}: {command:?} of {id:?} ({}) at {:.3} s, with version {version}",
                self.violation,
                key.escape_ascii(),
                start_ns as f64 / 1e9,
            )
        });
    }
}

/// Requests that missed the limits that define capacity.
#[derive(Clone, Copy, Default)]
pub struct LimitMisses {
    pub late_fetch_count: u64,
    pub late_write_count: u64,
    pub failure_count: u64,
}

pub struct Checker<'a> {
    dataset: &'a Dataset,
    pub statistics: Statistics,
    pub limit_misses: LimitMisses,
    pub mismatches: Vec<Mismatch>,
    /// Answered reads whose rows are now to be written.
    pub due_updates: Vec<Request>,
    /// Failed reads and writes of rows, for a source that repeats them.
    pub failed_requests: Vec<Request>,
    pub last_error: String,
    fetches: Slab<Fetch>,
    expected_reply: Vec<u8>,
    field_versions: Vec<(usize, Version)>,
}

impl<'a> Checker<'a> {
    pub fn new(dataset: &'a Dataset) -> Self {
        Self {
            dataset,
            statistics: Statistics::default(),
            limit_misses: LimitMisses::default(),
            mismatches: Vec::new(),
            due_updates: Vec::new(),
            failed_requests: Vec::new(),
            last_error: String::new(),
            fetches: Slab::new(),
            expected_reply: Vec::new(),
            field_versions: Vec::new(),
        }
    }

    pub fn begin_fetch(&mut self, row_count: usize) -> ReadPurpose {
        let index = self.fetches.insert(Fetch { remaining_count: row_count, is_failed: false });
        ReadPurpose::Fetch { index: index as u32 }
    }

    /// Checks the reply at the start of `input` and returns its length, or `None` if it is incomplete.
    #[inline]
    pub fn check_reply(
        &mut self,
        input: &[u8],
        pending: &mut VecDeque<Request>,
        now_ns: u64,
    ) -> io::Result<Option<usize>> {
        let request = match (input.first(), pending.front()) {
            (None, _) => return Ok(None),
            (_, Some(request)) => *request,
            // A server may explain why it closes an idle connection.
            (Some(b'-'), None) => return Err(io::ErrorKind::ConnectionAborted.into()),
            _ => return Err(io::Error::new(io::ErrorKind::InvalidData, "reply without a request")),
        };
        if let Some(length) = self.match_likely_reply(&request, input) {
            pending.pop_front();
            self.finish_request(&request, None, now_ns);
            return Ok(Some(length));
        }
        let Some((reply, length)) = parse_frame(input)? else { return Ok(None) };
        pending.pop_front();
        let error_code = if let Frame::Error(message) = reply {
            self.last_error = message.escape_ascii().to_string();
            Some(get_error_code(message))
        } else {
            if let Err(violation) = self.check_frame(&request, reply) {
                self.record_mismatch(Mismatch { request, violation });
            }
            None
        };
        self.finish_request(&request, error_code, now_ns);
        if let Command::Exec { command_count } = request.command {
            for request in pending.drain(..command_count) {
                self.finish_request(&request, error_code.or(Some("MALFORMED")), now_ns);
            }
        }
        Ok(Some(length))
    }

    /// Most reads return the row at its floor, so one comparison checks them without parsing.
    #[inline]
    fn match_likely_reply(&mut self, request: &Request, input: &[u8]) -> Option<usize> {
        let table = self.dataset.get_table(request.id.table_index);
        self.expected_reply.clear();
        let expected = match request.command {
            _ if table.spec.collection.is_some() => return None,
            Command::Read { projection, .. } if request.version.is_present() => {
                let content = table.get_content(request.id.row, request.version);
                content.append_reply(&mut self.expected_reply, projection);
                &self.expected_reply
            }
            Command::Read { projection, .. } => table.get_absent_reply(projection),
            Command::Exec { command_count } => {
                write_header(&mut self.expected_reply, b'*', command_count);
                &self.expected_reply
            }
            _ => return None,
        };
        input.starts_with(expected).then_some(expected.len())
    }

    fn check_frame(&mut self, request: &Request, reply: Frame<'_>) -> Result<(), Violation> {
        let require = |is_correct: bool, violation| is_correct.then_some(()).ok_or(violation);
        if let Command::Read { is_absent, purpose, .. } = request.command
            && let Some(window) =
                self.dataset.get_table(request.id.table_index).get_window(request.id.row)
        {
            if is_absent {
                return check_absent_reply(reply);
            }
            let last_sent = self.dataset.get_history(request.id).get_last_sent();
            let offsets = get_offset(request.version)..=get_offset(last_sent);
            return window.check_reply(purpose.get_query(request.start_ns), offsets, reply);
        }
        match (request.command, reply) {
            (Command::Read { is_absent: true, .. }, _) => Err(Violation::Foreign),
            (Command::Read { projection, .. }, _) => self.check_row(request, projection, reply),
            (
                Command::Write { reply: expected, .. } | Command::PartialWrite { reply: expected },
                Frame::Integer(value),
            ) => match expected {
                WriteReply::Counter(counter) => {
                    require(value as u64 == counter, Violation::WrongCounter)
                }
                WriteReply::Count(count) => {
                    require(value == i64::from(count), Violation::WrongCount)
                }
                WriteReply::AnyCount => Ok(()),
                WriteReply::Ok => Err(Violation::MalformedReply),
            },
            (Command::Expire, Frame::Integer(0)) => {
                // Once the write before EXPIRE is applied, a delete may use another connection.
                let history = self.dataset.get_history(request.id);
                require(history.has_delete_after(request.version), Violation::WrongCount)
            }
            (
                Command::Write { reply: WriteReply::Ok, .. } | Command::Multi,
                Frame::Simple(b"OK"),
            )
            | (Command::Queued, Frame::Simple(b"QUEUED"))
            | (Command::Expire, Frame::Integer(1)) => Ok(()),
            _ => Err(Violation::MalformedReply),
        }
    }

    fn check_row(
        &mut self,
        request: &Request,
        projection: u8,
        reply: Frame<'_>,
    ) -> Result<(), Violation> {
        let Request { id, version: floor, .. } = *request;
        let (table, history) =
            (self.dataset.get_table(id.table_index), self.dataset.get_history(id));
        table.decode_reply(id.row, projection, reply, &mut self.field_versions)?;
        let Some(newest) = self.field_versions.iter().map(|(_, version)| *version).max() else {
            return history.check_absence(floor);
        };
        let is_content_of = |version| {
            let content = table.get_content(id.row, version);
            self.field_versions
                .iter()
                .all(|&(index, actual)| actual == content.get_field_version(index))
        };
        let version = history.resolve_version(floor, newest)?;
        if !is_content_of(version) {
            return Err(if is_content_of(newest) { Violation::Stale } else { Violation::Partial });
        }
        history.raise_floor(version);
        Ok(())
    }

    #[cold]
    fn record_mismatch(&mut self, mismatch: Mismatch) {
        if mismatch.is_explained(self.dataset) || self.mismatches.len() == MAX_MISMATCH_COUNT {
            mismatch.record_verdict(self.dataset, &mut self.statistics);
        } else {
            self.mismatches.push(mismatch);
        }
    }

    /// Fails the requests of a connection that is closed.
    pub fn abandon_requests(&mut self, pending: &mut VecDeque<Request>, code: &str, now_ns: u64) {
        for request in pending.drain(..) {
            if let Command::Write { .. } = request.command {
                self.dataset.get_history(request.id).record_unanswered_write();
            }
            self.finish_request(&request, Some(code), now_ns);
        }
    }

    #[inline]
    fn finish_request(&mut self, request: &Request, error_code: Option<&str>, now_ns: u64) {
        let latency_ns = now_ns.saturating_sub(request.start_ns);
        self.limit_misses.failure_count += u64::from(error_code.is_some());
        match request.command {
            Command::Read { purpose, .. } => {
                self.finish_read(request, purpose, error_code, latency_ns)
            }
            Command::Write { .. } if error_code.is_some() => {
                self.dataset.get_history(request.id).record_failure(request.version);
                self.failed_requests.push(*request);
                self.record_write(latency_ns, error_code);
            }
            Command::Write { has_expire, .. } => {
                self.dataset.get_history(request.id).raise_floor(request.version);
                if !has_expire {
                    self.record_write(latency_ns, None);
                }
            }
            Command::Expire => self.record_write(latency_ns, error_code),
            Command::PartialWrite { .. } => {
                if let Some(code) = error_code {
                    self.dataset.get_history(request.id).record_failure(request.version);
                    add_count(&mut self.statistics.counts.write_errors, code, 1);
                }
            }
            Command::Multi | Command::Queued | Command::Exec { .. } => {}
        }
    }

    fn record_write(&mut self, latency_ns: u64, error_code: Option<&str>) {
        self.limit_misses.late_write_count += u64::from(latency_ns > WRITE_LIMIT_NS);
        self.statistics.record_write(latency_ns, error_code, FAILURE_LATENCY_NS);
    }

    #[inline]
    fn finish_read(
        &mut self,
        request: &Request,
        purpose: ReadPurpose,
        error_code: Option<&str>,
        latency_ns: u64,
    ) {
        let counts = &mut self.statistics.counts;
        match error_code {
            Some(code) => add_count(&mut counts.read_errors, code, 1),
            None => {
                counts.reads += 1;
                counts.absent_reads += u64::from(!request.version.is_present());
            }
        }
        match purpose {
            ReadPurpose::Update => self.due_updates.push(*request),
            ReadPurpose::Sweep => self.failed_requests.extend(error_code.map(|_| *request)),
            ReadPurpose::Fetch { index } => {
                let fetch = &mut self.fetches[index as usize];
                fetch.is_failed |= error_code.is_some();
                fetch.remaining_count -= 1;
                if fetch.remaining_count == 0 {
                    let is_failed = self.fetches.remove(index as usize).is_failed;
                    self.limit_misses.late_fetch_count += u64::from(latency_ns > FETCH_LIMIT_NS);
                    self.statistics.record_fetch(latency_ns, is_failed, FAILURE_LATENCY_NS);
                }
            }
        }
    }
}
