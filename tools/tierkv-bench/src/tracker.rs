//! Checks each reply and accounts for finished fetches and writes.

use std::net::SocketAddr;

use slab::Slab;

use crate::dataset::KeyBuffer;
use crate::generator::Generator;
use crate::oracle::{Violation, WriteOutcome};
use crate::request::{Operation, Request};
use crate::resp::{Frame, get_error_code, is_refusal};
use crate::statistics::{Statistics, add_count};
use crate::topology::parse_redirect;

const MAX_REDIRECT_COUNT: u8 = 16;

pub struct Fetch {
    pub remaining_count: usize,
    pub is_failed: bool,
}

pub struct Tracker<'a> {
    generator: &'a Generator,
    timeout_ns: u64,
    pub read_field_count: usize,
    pub statistics: Statistics,
    pub fetches: Slab<Fetch>,
    /// Writes and sweep requests that have not finished.
    pub single_request_count: usize,
    /// Requests that got MOVED, with the new owner.
    pub redirected: Vec<(Request, SocketAddr)>,
    /// Sweep requests that failed and must be repeated.
    pub failed_sweep_requests: Vec<Request>,
    /// The latest error, for the message of a sweep that makes no progress.
    pub last_error: String,
    /// An error that repeating cannot fix, such as a wrong password.
    pub fatal_error: Option<String>,
}

impl<'a> Tracker<'a> {
    pub fn new(generator: &'a Generator, read_field_count: usize) -> Self {
        Self {
            generator,
            timeout_ns: generator.options.timeout.as_nanos() as u64,
            read_field_count,
            statistics: Statistics::default(),
            fetches: Slab::new(),
            single_request_count: 0,
            redirected: Vec::new(),
            failed_sweep_requests: Vec::new(),
            last_error: String::new(),
            fatal_error: None,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.fetches.is_empty() && self.single_request_count == 0
    }

    #[inline]
    pub fn handle_reply(
        &mut self,
        request: Request,
        reply: Frame<'_>,
        source: SocketAddr,
        now_ns: u64,
    ) {
        let check_result = match (request.operation, reply) {
            // Other servers reply with an error, and need no declaration.
            (Operation::DeclareRouting, _) => return,
            (_, Frame::Error(message)) => {
                return self.handle_error(request, message, source, now_ns);
            }
            (Operation::Authenticate, _) => return,
            (Operation::ReadRow | Operation::ReadAbsent, _) => {
                self.finish_read(request, false, now_ns);
                self.check_read(request, reply)
            }
            (Operation::Increment, Frame::Integer(value)) => {
                self.finish_write(request, WriteOutcome::Acknowledged, Some(value), None, now_ns)
            }
            (
                Operation::Load | Operation::Update | Operation::Delete,
                Frame::Integer(_) | Frame::Simple(b"OK"),
            ) => self.finish_write(request, WriteOutcome::Acknowledged, None, None, now_ns),
            _ => self
                .finish_write(request, WriteOutcome::Unanswered, None, Some("MALFORMED"), now_ns)
                .and(Err(Violation::MalformedReply)),
        };
        if let Err(violation) = check_result {
            self.report_violation(
                violation,
                request,
                &format!("{} from {source}", self.describe_reply(request, reply)),
            );
        }
    }

    #[inline]
    fn check_read(&mut self, request: Request, reply: Frame<'_>) -> Result<(), Violation> {
        let observed =
            self.generator.dataset.decode_row(request.key_index, reply, self.read_field_count)?;
        self.statistics.counts.reads += 1;
        self.statistics.counts.absent_reads += u64::from(observed.is_none());
        match request.operation {
            Operation::ReadAbsent => observed.map_or(Ok(()), |_| Err(Violation::Foreign)),
            _ => self.generator.oracle.check_read(request.key_index, request.version, observed),
        }
    }

    fn handle_error(
        &mut self,
        mut request: Request,
        message: &[u8],
        source: SocketAddr,
        now_ns: u64,
    ) {
        if request.redirect_count < MAX_REDIRECT_COUNT
            && let Some(owner) = parse_redirect(source, message)
        {
            request.redirect_count += 1;
            self.statistics.counts.redirects += 1;
            return self.redirected.push((request, owner));
        }
        let code = get_error_code(message);
        if matches!(code, "NOAUTH" | "WRONGPASS" | "NOPERM" | "WRONGTYPE") {
            self.fatal_error = Some(format!("{source} replied: {}", message.escape_ascii()));
        }
        let outcome = match code {
            "INDETERMINATE" => WriteOutcome::Indeterminate,
            _ if is_refusal(code) => WriteOutcome::Refused,
            _ => WriteOutcome::Unanswered,
        };
        self.fail_request(request, code, outcome, now_ns);
        if request.fetch_index.is_none() && !self.failed_sweep_requests.is_empty() {
            self.last_error = message.escape_ascii().to_string();
        }
    }

    /// Finishes a request that got no answer. `outcome` applies to writes.
    pub fn fail_request(
        &mut self,
        request: Request,
        code: &str,
        outcome: WriteOutcome,
        now_ns: u64,
    ) {
        code.clone_into(&mut self.last_error);
        match request.operation {
            Operation::Authenticate | Operation::DeclareRouting => {}
            Operation::ReadRow | Operation::ReadAbsent => {
                add_count(&mut self.statistics.counts.read_errors, code, 1);
                self.finish_read(request, true, now_ns);
            }
            _ => {
                if let Err(violation) =
                    self.finish_write(request, outcome, None, Some(code), now_ns)
                {
                    self.report_violation(violation, request, code);
                }
            }
        }
    }

    #[inline]
    fn finish_read(&mut self, request: Request, is_failed: bool, now_ns: u64) {
        let Some(fetch_index) = request.fetch_index else {
            self.single_request_count -= 1;
            return self.failed_sweep_requests.extend(is_failed.then_some(request));
        };
        let fetch = &mut self.fetches[fetch_index as usize];
        fetch.is_failed |= is_failed;
        fetch.remaining_count -= 1;
        if fetch.remaining_count == 0 {
            let fetch = self.fetches.remove(fetch_index as usize);
            self.statistics.record_fetch(
                now_ns.saturating_sub(request.start_ns),
                fetch.is_failed,
                self.timeout_ns,
            );
        }
    }

    fn finish_write(
        &mut self,
        request: Request,
        outcome: WriteOutcome,
        counter_value: Option<i64>,
        error_code: Option<&str>,
        now_ns: u64,
    ) -> Result<(), Violation> {
        let oracle = &self.generator.oracle;
        self.single_request_count -= 1;
        self.statistics.record_write(
            now_ns.saturating_sub(request.start_ns),
            error_code,
            self.timeout_ns,
        );
        match request.operation {
            Operation::Increment => {
                oracle.finish_increment(request.key_index, outcome, counter_value)
            }
            Operation::Load => {
                if outcome == WriteOutcome::Unanswered {
                    oracle.exclude_row(request.key_index);
                }
                self.failed_sweep_requests.extend(error_code.map(|_| request));
                Ok(())
            }
            _ => oracle.finish_write(request.key_index, request.version, outcome),
        }
    }

    #[cold]
    fn describe_reply(&self, request: Request, reply: Frame<'_>) -> String {
        match self.generator.dataset.decode_row(request.key_index, reply, self.read_field_count) {
            Ok(Some(stamp)) => format!("version {} of run {}", stamp.version, stamp.run_id),
            Ok(None) => "no row".into(),
            Err(_) if matches!(reply, Frame::Integer(_)) => format!("{reply:?}"),
            Err(_) => "an invalid value".into(),
        }
    }

    #[cold]
    fn report_violation(&mut self, violation: Violation, request: Request, answer: &str) {
        let generator = self.generator;
        self.statistics.record_wrong_answer(|| {
            let mut key = KeyBuffer::for_options(&generator.dataset.options);
            let slot = key.set_key(request.operation.get_key_space(), request.key_index);
            format!(
                "{violation:?}: {:?} of {} (slot {slot}) at {:.3} s, with version {} of run {}, got {answer}",
                request.operation,
                key.get_name().escape_ascii(),
                request.start_ns as f64 / 1e9,
                request.version,
                generator.oracle.run_id,
            )
        });
    }
}
