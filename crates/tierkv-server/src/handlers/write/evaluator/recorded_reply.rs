//! What a request record holds in place of a reply with stored data (W3).

use smallvec::SmallVec;
use tierkv_commands::list_element_offsets;

const APPLIED_REPLY: &[u8] =
    b"-APPLIED this request already ran, and its reply is not kept because it held stored data\r\n";
/// The error of a script may quote stored data.
const FAILED_SCRIPT_REPLY: &[u8] = b"-ERR this request already ran; its script failed and changed nothing, and its error is not kept\r\n";
const RETURNED_ERROR_REPLY: &[u8] = b"-ERR this request already ran; its script kept its writes and returned an error, which is not kept\r\n";

/// If a reply is longer, its parts above [`MAX_SHORT_PART_BYTES`] are not kept.
const MAX_RECORDED_BYTES: usize = 4 << 20;
const MAX_SHORT_PART_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ReplyContent {
    Storable,
    MayHoldData,
    /// The error of a script whose writes were undone.
    ScriptFailure,
}

/// The offset in the request's reply, and the content, of the reply to each command.
pub(super) type ReplyParts = SmallVec<[(usize, ReplyContent); 2]>;

/// Returns `None` if the record may hold `reply`. If no command failed, one `APPLIED` stands for all of
/// it. Otherwise each command keeps an element, so that a repeat shows the same failures.
pub(super) fn redact_reply(reply: &[u8], mut parts: ReplyParts) -> Option<Vec<u8>> {
    if reply.len() > MAX_RECORDED_BYTES {
        let mut end = reply.len();
        for (start, content) in parts.iter_mut().rev() {
            if *content == ReplyContent::Storable && end - *start > MAX_SHORT_PART_BYTES {
                *content = ReplyContent::MayHoldData;
            }
            end = *start;
        }
    }
    let is_error = |start: usize| reply.get(start) == Some(&b'-');
    if parts.iter().all(|(_, content)| *content == ReplyContent::Storable) {
        return None;
    } else if !parts.iter().any(|(start, _)| is_error(*start)) {
        return Some(APPLIED_REPLY.to_vec());
    }
    let mut redacted = reply[..parts[0].0].to_vec();
    let ends = parts[1..].iter().map(|(start, _)| *start).chain([reply.len()]);
    for (&(start, content), end) in parts.iter().zip(ends) {
        redacted.extend_from_slice(match content {
            ReplyContent::Storable => &reply[start..end],
            ReplyContent::ScriptFailure => FAILED_SCRIPT_REPLY,
            ReplyContent::MayHoldData if is_error(start) => RETURNED_ERROR_REPLY,
            ReplyContent::MayHoldData => APPLIED_REPLY,
        });
    }
    Some(redacted)
}

/// Returns a recorded `reply` with only its errors, for a user whose rights differ from the first one's.
pub(super) fn redact_values(reply: &[u8]) -> Vec<u8> {
    // A script's own array holds no error, or it would not have been recorded.
    let starts = list_element_offsets(reply).unwrap_or_default();
    let get_content = |start: usize| match reply.get(start) {
        Some(b'-') => ReplyContent::Storable,
        _ => ReplyContent::MayHoldData,
    };
    let starts = if starts.is_empty() { vec![0] } else { starts };
    let parts = starts.into_iter().map(|start| (start, get_content(start))).collect();
    redact_reply(reply, parts).unwrap_or_else(|| reply.to_vec())
}
