//! Runs the confirmation of forwarded reads beside them, so that they cost one round trip (F1).

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use tierkv_cluster::RemoteWitnesses;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use crate::link::{CommandResult, LinkError, Message, MessageLink as Link, Outcome, Response};
use crate::worker::Worker;

/// After a failed round, the owner confirms a link's reads for this long. It can also ask the store.
const SUSPENSION_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
struct CacheState {
    witnesses: Option<RemoteWitnesses>,
    resume_time: Option<Instant>,
}

/// The witnesses that the owner at the end of a link has last named.
#[derive(Default)]
pub(crate) struct WitnessCache(Mutex<CacheState>);

/// Sends a `message` that has only reads. If they are not confirmed, all get [`Outcome::Deferred`].
pub(super) fn send_reads(
    worker: Arc<Worker>,
    link: Arc<Link>,
    mut message: Message,
) -> impl Future<Output = Result<Response, LinkError>> {
    let round = link.get_witness_cache().0.lock().witnesses.as_ref().map(|witnesses| {
        let slot_map = worker.server.slot_map;
        let mut epochs: SmallVec<[_; 16]> = (message.commands.iter())
            .map(|command| (slot_map.get_namespace(command.slot as u16), command.epoch))
            // The owner refuses a command whose epoch is not known yet.
            .filter(|(_, epoch)| *epoch > 0)
            .collect();
        epochs.sort_unstable();
        epochs.dedup();
        message.witness_digest = Some(witnesses.compute_digest());
        worker.routes.start_entry_round(witnesses, &epochs)
    });
    let response = link.send_message(message);
    async move {
        let (mut response, cache) = (response.await?, &link.get_witness_cache().0);
        let Some(round) = round else {
            let cache = &mut *cache.lock();
            if let Some(list) = &response.witnesses
                && cache.resume_time <= Some(Instant::now())
            {
                cache.witnesses = worker.routes.resolve_witnesses(list);
            }
            return Ok(response);
        };
        if !response.results.iter().any(is_answered) {
            return Ok(response);
        } else if response.is_delegation_refused {
            record_probe("server.delegation_refused");
            cache.lock().witnesses = None;
        } else if round.await || is_bug_planted("no_entry_round") {
            record_probe("server.entry_round_confirmed");
            return Ok(response);
        } else {
            record_probe("server.entry_round_failed");
            worker.metrics.lock().counters.failed_entry_rounds_total += 1;
            let resume_time = Some(Instant::now() + SUSPENSION_TIME);
            *cache.lock() = CacheState { witnesses: None, resume_time };
        }
        for result in response.results.iter_mut().filter(|result| is_answered(result)) {
            *result = Outcome::Deferred.into();
        }
        Ok(response)
    }
}

pub(super) fn is_answered(result: &CommandResult) -> bool {
    result.outcome() == Outcome::Answered
}
