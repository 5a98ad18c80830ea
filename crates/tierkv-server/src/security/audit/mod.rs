//! The audit log: who erased a key, ran an administrative command, or was refused.
//!
//! An event holds no text from a client, apart from the settings that `CONFIG SET` has accepted.

mod file;
mod queue;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tierkv_engine::Engine;
use tierkv_format::ledger::LedgerKey;
use tierkv_runtime::Env;

pub use self::file::AuditFile;
pub(crate) use self::queue::AuditStatistics;
use self::queue::Line;
use crate::failure::{FAILURE_CODES, Failure};

const MAX_DIGESTS_PER_LINE: usize = 1000;
pub(crate) const OK_OUTCOME: &str = "ok";

/// Identifies a key to whoever has the ledger key.
#[derive(Clone, Copy)]
pub(crate) struct KeyDigest([u8; 16]);

impl KeyDigest {
    pub fn new(ledger_key: &LedgerKey, key: &[u8]) -> Self {
        Self(ledger_key.compute_audit_digest(key))
    }

    pub fn to_hex(self) -> String {
        format!("{:032x}", u128::from_be_bytes(self.0))
    }
}

#[derive(Clone, Default)]
pub(crate) struct AuditEvent {
    /// Absent before authentication, and for a name that no user has.
    pub user: Option<Arc<str>>,
    pub address: Option<Arc<str>>,
    pub action: String,
    pub key_digests: Vec<KeyDigest>,
    /// They are logged only if the outcome is [`OK_OUTCOME`].
    pub settings: BTreeMap<String, String>,
}

pub(crate) struct AuditLog {
    file: Arc<AuditFile>,
    env: Env,
    ledger_key: LedgerKey,
}

impl AuditLog {
    pub fn new(file: Arc<AuditFile>, engine: &Engine) -> Arc<Self> {
        Arc::new(Self { file, env: engine.get_env().clone(), ledger_key: engine.get_ledger_key() })
    }

    pub fn compute_digest(&self, key: &[u8]) -> KeyDigest {
        KeyDigest::new(&self.ledger_key, key)
    }

    pub fn get_statistics(&self) -> AuditStatistics {
        self.file.queue.get_statistics()
    }

    pub fn record_event(&self, mut event: AuditEvent, outcome: &str) {
        if outcome != OK_OUTCOME {
            event.settings.clear();
        }
        let (digests, unix_ms) = (std::mem::take(&mut event.key_digests), self.env.get_unix_ms());
        let chunks =
            digests.chunks(MAX_DIGESTS_PER_LINE).chain(digests.is_empty().then_some(&[][..]));
        for chunk in chunks {
            let event = AuditEvent { key_digests: chunk.to_vec(), ..event.clone() };
            self.file.queue.push_line(Line::new(unix_ms, event, outcome));
        }
    }

    /// Logs a refusal or a failed login, unless `user` has had too many with this `outcome`.
    pub fn record_refusal(
        &self,
        user: Option<&Arc<str>>,
        outcome: &'static str,
        create_event: impl FnOnce() -> AuditEvent,
    ) {
        let unix_ms = self.env.get_unix_ms();
        if self.file.queue.admit_refusal(user, outcome, unix_ms) {
            let event = AuditEvent { user: user.cloned(), ..create_event() };
            self.file
                .queue
                .push_line(Line { is_refusal: true, ..Line::new(unix_ms, event, outcome) });
        }
    }
}

/// An event whose command is running. If it is dropped unfinished, its outcome is `unknown`.
pub(crate) struct PendingEvent {
    pub log: Arc<AuditLog>,
    pub event: Option<AuditEvent>,
}

impl PendingEvent {
    pub fn finish_event(&mut self, outcome: &str) {
        self.event.take().into_iter().for_each(|event| self.log.record_event(event, outcome));
    }
}

impl Drop for PendingEvent {
    fn drop(&mut self) {
        self.finish_event("unknown");
    }
}

/// The events of one connection, with the sequence numbers of their replies.
#[derive(Default)]
pub(crate) struct PendingEvents(VecDeque<(u64, PendingEvent)>);

impl PendingEvents {
    pub fn add_event(&mut self, sequence: u64, event: PendingEvent) {
        self.0.push_back((sequence, event));
    }

    /// Returns the first sequence number that must be passed to [`Self::record_reply`].
    #[inline]
    pub fn get_first_sequence(&self) -> u64 {
        self.0.front().map_or(u64::MAX, |(sequence, _)| *sequence)
    }

    /// `failure` replaces `reply`.
    #[inline]
    pub fn record_reply(&mut self, sequence: u64, reply: &[u8], failure: Option<&Failure>) {
        if self.get_first_sequence() != sequence {
            return;
        }
        let get_code = |failure: &Failure| FAILURE_CODES[failure.get_code_index()];
        let outcome = failure.map_or_else(|| get_outcome(reply), get_code);
        while let Some((_, mut event)) = self.0.pop_front_if(|(first, _)| *first == sequence) {
            event.finish_event(outcome);
        }
    }
}

fn get_outcome(reply: &[u8]) -> &str {
    match reply {
        [b'-', text @ ..] => {
            let length = text.iter().take_while(|byte| byte.is_ascii_uppercase()).count();
            str::from_utf8(&text[..length]).expect("the code is ASCII")
        }
        b"*-1\r\n" | b"_\r\n" => "aborted",
        // A command of a split transaction can fail in some of its slots.
        [b'*', ..] if has_indeterminate_element(reply) => "INDETERMINATE",
        _ => OK_OUTCOME,
    }
}

/// Returns whether `reply` has an `INDETERMINATE` error at any depth. It skips the contents of strings.
fn has_indeterminate_element(mut reply: &[u8]) -> bool {
    while let Some(line_length) = reply.windows(2).position(|pair| pair == b"\r\n") {
        let string_length = match &reply[..line_length] {
            line if line.starts_with(b"-INDETERMINATE ") => return true,
            [b'$' | b'=', digits @ ..] => {
                str::from_utf8(digits).ok().and_then(|digits| digits.parse::<u32>().ok())
            }
            _ => None,
        };
        let element_length =
            line_length + 2 + string_length.map_or(0, |length| length as usize + 2);
        reply = reply.get(element_length..).unwrap_or_default();
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn string_that_resembles_an_error_does_not_change_the_outcome() {
        for value in ["-INDETERMINATE text", "text\r\n-INDETERMINATE text"] {
            let reply = format!("*2\r\n${}\r\n{value}\r\n:1\r\n", value.len());
            assert_eq!(get_outcome(reply.as_bytes()), OK_OUTCOME, "{value}");
        }
    }

    #[test]
    fn error_element_behind_strings_is_an_indeterminate_outcome() {
        let reply = b"*4\r\n$-1\r\n$0\r\n\r\n$4\r\n$9\r\n\r\n*1\r\n-INDETERMINATE text\r\n";
        assert_eq!(get_outcome(reply), "INDETERMINATE");
    }
}
