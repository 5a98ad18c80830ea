//! `ERASE`, `ERASURE` and `TIERKV UNBLOCK`.

use tierkv_commands::{Arguments, ReplyWriter};
use tierkv_engine::{ErasureState, Transaction};
use tierkv_format::KeyHasher;

use super::{Flow, HandlerResult, Refusal, Session, Wait, get_common_slot, route_request};
use crate::connection::{Cost, KeyUse, Request};
use crate::monitoring::CommandLabel;

/// `ERASE key [key ...]`.
pub(super) fn run_erase(
    arguments: Arguments<'_>,
    hasher: KeyHasher,
    transaction: &mut Transaction,
    writer: &mut ReplyWriter<'_>,
) {
    let keys: Vec<_> = arguments.skip(1).iter().map(|key| hasher.hash_key(key)).collect();
    writer.write_bulk(transaction.erase_keys(&keys).as_bytes());
}

/// `TIERKV UNBLOCK key`.
pub(super) fn run_unblock(
    arguments: Arguments<'_>,
    hasher: KeyHasher,
    transaction: &mut Transaction,
    writer: &mut ReplyWriter<'_>,
) {
    match transaction.unblock_key(hasher.hash_key(arguments.get(2))) {
        Some(was_erased) => writer.write_integer(was_erased.into()),
        None => writer.write_error("ERR no key is blocked before `tierkv upgrade`"),
    }
}

fn get_erasure_reply(state: ErasureState) -> &'static str {
    match state {
        ErasureState::Pending => "+pending\r\n",
        ErasureState::Complete => "+complete\r\n",
        ErasureState::Rewritten => {
            "-NOTERASED the key has a value that is newer than the receipt\r\n"
        }
        ErasureState::Lost => {
            "-NOTERASED the store has no record of this ERASE, as after a restore or repair; run ERASE again\r\n"
        }
        ErasureState::InvalidReceipt => {
            "-ERR invalid receipt; pass the reply of this cluster's ERASE of this key\r\n"
        }
        ErasureState::UnboundReceipt => {
            "-ERR invalid receipt; one from before `tierkv upgrade` does not identify its key, so run ERASE again\r\n"
        }
    }
}

impl Session {
    /// `ERASURE key receipt [BLOCKED]`.
    pub(super) fn start_erasure_query(&mut self, request: &Request<'_>) -> HandlerResult {
        let needs_block = match request.arguments.len() {
            3 => false,
            4 if request.arguments.get(3).eq_ignore_ascii_case(b"BLOCKED") => true,
            _ => return Err(Refusal::Fixed("ERR syntax error")),
        };
        let slot = get_common_slot(request)?;
        // The answer must reflect this connection's earlier writes to the key.
        if request
            .first_key
            .is_some_and(|key| self.replies.writes.get_key_use(key.position) != KeyUse::None)
        {
            return Ok(Flow::Blocked(Wait::Replies));
        }
        let guard = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held.guard.clone(),
            Err(flow) => return Ok(flow),
        };
        let (worker, arguments) = (self.worker.clone(), request.arguments);
        let cost = Cost { request_bytes: arguments.get_size_bytes(), read_count: 1 };
        let label = CommandLabel::new(request, Some(slot));
        let key = worker.server.key_hasher.hash_key(arguments.get(1));
        let check = guard.get_namespace().check_erasure(key, arguments.get(2));
        let is_outdated = needs_block.then(|| guard.get_namespace().is_erasure_outdated(key));
        let get_reply = async move {
            if let Some(is_outdated) = is_outdated
                && is_outdated.await?
            {
                return Ok(
                    "-NOTERASED the key was unblocked or changed since its ERASE, or the backup may lack that\r\n",
                );
            }
            check.await.map(get_erasure_reply)
        };
        self.replies.push_operation(label, cost, async move {
            let reply = match get_reply.await {
                Ok(reply) => reply,
                Err(error) => return Err(worker.convert_read_error(&guard, error).await),
            };
            worker.confirm_ownership(&guard, 0).await?;
            Ok(reply.into())
        });
        Ok(Flow::Started)
    }
}
