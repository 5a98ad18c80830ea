//! The bounded queue between the event loops and the thread that writes the audit log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use parking_lot::{Condvar, Mutex};
use serde::Serialize;
use tierkv_runtime::define_statistics;
use tokio::time::Instant;

use super::{AuditEvent, KeyDigest};

/// It holds the digests of the largest `ERASE`.
const MAX_QUEUED_BYTES: usize = 24 << 20;
/// An estimate of a line's allocations other than its digests.
const LINE_OVERHEAD_BYTES: usize = 64;
/// Each user and outcome may have this many refusal lines at once, and then one for each interval.
const REFUSAL_BURST_COUNT: u32 = 1000;
const REFUSAL_INTERVAL: Duration = Duration::from_secs(1);

define_statistics! {
    pub(crate) struct AuditStatistics {
        /// Lines that were written to `audit_log`.
        lines_total: u64 => Counter,
        /// Lines that are missing, because `audit_log` could not be written, or not fast enough.
        lost_lines_total: u64 => Counter,
        /// Refusals and failed logins of a flood, of which `audit_log` has only the number.
        suppressed_lines_total: u64 => Counter,
    }
}

pub(super) struct Line {
    pub unix_ms: u64,
    pub event: AuditEvent,
    pub outcome: Box<str>,
    /// The number of lines that this one stands for.
    pub count: Option<u64>,
    pub is_refusal: bool,
}

impl Line {
    pub fn new(unix_ms: u64, event: AuditEvent, outcome: &str) -> Self {
        Self { unix_ms, event, outcome: outcome.into(), count: None, is_refusal: false }
    }

    fn for_summary(user: Option<Arc<str>>, action: &str, outcome: &str, gap: Gap) -> Self {
        let event = AuditEvent { user, action: action.into(), ..AuditEvent::default() };
        Self { count: Some(gap.line_count), ..Self::new(gap.unix_ms, event, outcome) }
    }

    pub fn encode_to(&self, output: &mut Vec<u8>) {
        #[derive(Serialize)]
        struct Fields<'a> {
            time: String,
            user: Option<&'a str>,
            address: Option<&'a str>,
            action: &'a str,
            outcome: &'a str,
            #[serde(skip_serializing_if = "Vec::is_empty")]
            key_digests: Vec<String>,
            #[serde(skip_serializing_if = "BTreeMap::is_empty")]
            settings: &'a BTreeMap<String, String>,
            #[serde(skip_serializing_if = "Option::is_none")]
            count: Option<u64>,
        }
        let time = UNIX_EPOCH + Duration::from_millis(self.unix_ms);
        let fields = Fields {
            time: humantime::format_rfc3339_millis(time).to_string(),
            user: self.event.user.as_deref(),
            address: self.event.address.as_deref(),
            action: &self.event.action,
            outcome: &self.outcome,
            key_digests: self.event.key_digests.iter().map(|digest| digest.to_hex()).collect(),
            settings: &self.event.settings,
            count: self.count,
        };
        serde_json::to_writer(&mut *output, &fields).expect("writing to a Vec cannot fail");
        output.push(b'\n');
    }
}

/// Lines that the file lacks and does not mention yet.
#[derive(Clone, Copy, Default)]
struct Gap {
    line_count: u64,
    /// The time of the latest one.
    unix_ms: u64,
}

struct RefusalBudget {
    /// When the whole burst is available again.
    full_time: Instant,
    suppressed: Gap,
}

#[derive(Default)]
struct State {
    lines: Vec<Line>,
    queued_bytes: usize,
    /// By user and outcome, so that one flood hides no other refusals. Only defined users appear.
    budgets: BTreeMap<(Option<Arc<str>>, &'static str), RefusalBudget>,
    lost: Gap,
    statistics: AuditStatistics,
    is_closed: bool,
}

impl State {
    fn record_loss(&mut self, line: &Line) {
        self.lost.line_count += line.count.unwrap_or(1);
        self.lost.unix_ms = self.lost.unix_ms.max(line.unix_ms);
        self.statistics.lost_lines_total += u64::from(line.count.is_none());
    }
}

#[derive(Default)]
pub(super) struct LineQueue {
    state: Mutex<State>,
    change: Condvar,
}

impl LineQueue {
    pub fn get_statistics(&self) -> AuditStatistics {
        self.state.lock().statistics.clone()
    }

    pub fn push_line(&self, line: Line) {
        let digest_bytes = line.event.key_digests.len() * size_of::<KeyDigest>();
        let settings = line.event.settings.iter();
        let setting_bytes: usize = settings.map(|(name, value)| name.len() + value.len()).sum();
        let size_bytes = size_of::<Line>() + LINE_OVERHEAD_BYTES + digest_bytes + setting_bytes;
        let mut state = self.state.lock();
        if state.queued_bytes + size_bytes > MAX_QUEUED_BYTES || state.is_closed {
            return state.record_loss(&line);
        }
        state.queued_bytes += size_bytes;
        state.lines.push(line);
        self.change.notify_one();
    }

    /// Returns whether a refusal gets a line of its own. Otherwise a summary counts it.
    pub fn admit_refusal(
        &self,
        user: Option<&Arc<str>>,
        outcome: &'static str,
        unix_ms: u64,
    ) -> bool {
        let (state, now) = (&mut *self.state.lock(), Instant::now());
        let budget = (state.budgets.entry((user.cloned(), outcome)))
            .or_insert(RefusalBudget { full_time: now, suppressed: Gap::default() });
        let full_time = budget.full_time.max(now) + REFUSAL_INTERVAL;
        let is_admitted = full_time - now <= REFUSAL_BURST_COUNT * REFUSAL_INTERVAL;
        if is_admitted {
            budget.full_time = full_time;
        } else {
            budget.suppressed = Gap { line_count: budget.suppressed.line_count + 1, unix_ms };
            state.statistics.suppressed_lines_total += 1;
        }
        is_admitted
    }

    /// Blocks for up to `timeout` while there is no line. Also returns whether the queue is closed.
    pub fn take_lines(&self, timeout: Duration) -> (Vec<Line>, bool) {
        let mut state = self.state.lock();
        let is_idle = |state: &mut State| state.lines.is_empty() && !state.is_closed;
        self.change.wait_while_for(&mut state, is_idle, timeout);
        state.queued_bytes = 0;
        (std::mem::take(&mut state.lines), state.is_closed)
    }

    /// Returns the lines that count the suppressed and the lost ones.
    pub fn take_summaries(&self) -> Vec<Line> {
        let State { budgets, lost, .. } = &mut *self.state.lock();
        let summaries = budgets.iter_mut().map(|((user, outcome), budget)| {
            let gap = std::mem::take(&mut budget.suppressed);
            Line { is_refusal: true, ..Line::for_summary(user.clone(), "suppressed", outcome, gap) }
        });
        let loss = Line::for_summary(None, "lost", "unknown", std::mem::take(lost));
        summaries.chain([loss]).filter(|line| line.count > Some(0)).collect()
    }

    pub fn record_result(&self, written_count: usize, lost_lines: &[Line]) {
        let mut state = self.state.lock();
        state.statistics.lines_total += written_count as u64;
        lost_lines.iter().for_each(|line| state.record_loss(line));
    }

    pub fn close_queue(&self) {
        self.state.lock().is_closed = true;
        self.change.notify_one();
    }
}
