//! Writes of a client that can send the commands of one pipeline to different nodes.

use std::sync::Arc;

use tierkv_cluster::{WriteArrival, WriteSummary};
use tierkv_format::NamespaceId;

use super::{Flow, HandlerResult, Session, get_common_slot};
use crate::connection::{Cost, OperationResult, ReleaseCondition, Request, Routing, WriteKind};
use crate::failure::{Failure, Redirect};
use crate::monitoring::CommandLabel;
use crate::server::Server;
use crate::worker::Worker;

const UNORDERED_WRITE_ERROR: &str = "writes to this key were sent to different nodes, so their \
    order is unknown; send the whole pipeline again";

impl Session {
    /// Starts a write outside a transaction. After a move, it refuses one that would be out of order.
    #[inline(never)]
    pub(super) fn start_order_checked_write(&mut self, request: &Request<'_>) -> HandlerResult {
        let (worker, slot) = (self.worker.clone(), get_common_slot(request)?);
        let namespace = worker.server.slot_map.get_namespace(slot);
        let support = worker.server.cluster.get_client_support();
        // redis-py reloads its slot map only after an error, so the map can have any age.
        let may_be_split = match self.library.splits_only_after_crash() {
            true => support.has_crashed_recently(namespace),
            false => {
                self.library.splits_pipelines_in_any_move()
                    || support.has_owner_changed_recently(namespace)
            }
        };
        if !may_be_split {
            return self.start_other_command(request);
        }
        let failure = match self.router.route_command(request.batch, slot) {
            Routing::Blocked => return Ok(Flow::Blocked),
            Routing::Local(_) => None,
            Routing::Refused(failure) => Some(failure),
        };
        let sequence = self.replies.get_next_sequence();
        // GLIDE reverses the resends of independent threads, which a graceful stop must not fail.
        let client_id = (!self.library.splits_among_random_nodes()
            || support.has_crashed_recently(namespace))
        .then_some(self.client_id);
        let has_ordered_resends = self.library.resends_in_order();
        let summary = summarize_write(&worker.server, request);
        let write = WriteSummary { client_id, sequence, has_ordered_resends, ..summary };
        let label = CommandLabel::new(request, Some(slot));
        let arrival = WriteArrival {
            is_increment: WriteKind::from_command(request.command.id) == WriteKind::Increment,
            is_refused: failure.is_some() && !self.library.splits_among_random_nodes(),
            has_ordered_resends,
        };
        let is_exempt = self.library.sends_to_any_node(request.command.id);
        match failure {
            None if self.order_checked_sequence == Some(sequence) => {
                return self.start_other_command(request);
            }
            _ if !support.is_write_in_order(&write, arrival) && !is_exempt => {
                self.replies.push_failure(label, Failure::unavailable(UNORDERED_WRITE_ERROR));
            }
            None => {
                self.order_checked_sequence = Some(sequence);
                return self.start_other_command(request);
            }
            Some(Failure::Redirect(redirect))
                if support.needs_redirect_report(
                    namespace,
                    self.library.splits_pipelines_in_any_move()
                        || support.has_crashed_recently(namespace),
                ) =>
            {
                let cost = Cost { request_bytes: size_of_val(&*write.positions), read_count: 0 };
                // The router already knows this redirect, as it does that of an immediate reply.
                let (condition, report) = (
                    ReleaseCondition::Immediate,
                    report_redirect(worker, namespace, write, redirect, is_exempt),
                );
                self.replies.push_operation_with_condition(label, condition, cost, report);
            }
            Some(failure) => self.replies.push_failure(label, failure),
        }
        Ok(Flow::Started)
    }
}

fn summarize_write(server: &Server, request: &Request<'_>) -> WriteSummary {
    let mut hasher = blake3::Hasher::new_derive_key("tierkv redirected write digest");
    hasher.update(&server.engine.get_cluster_record().secret);
    for argument in request.arguments.iter() {
        hasher.update(&(argument.len() as u64).to_le_bytes()).update(argument);
    }
    let digest = *hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes");
    let positions = request.hash_keys(server.key_hasher).map(|key| key.position).collect();
    WriteSummary { positions, digest: u64::from_le_bytes(digest), ..Default::default() }
}

async fn report_redirect(
    worker: Arc<Worker>,
    namespace: NamespaceId,
    write: WriteSummary,
    redirect: Redirect,
    is_exempt: bool,
) -> OperationResult {
    let support = worker.server.cluster.get_client_support();
    // The owner's transfer has the write if the report precedes it, and otherwise precedes the reply.
    if let Redirect::Moved(address) | Redirect::StaleMoved(address) = &redirect
        && !(support.report_redirected_write(address, &write).await
            && support.record_redirect_in_move(namespace, &write))
        && !is_exempt
    {
        return Err(match redirect {
            // It is withheld too, which makes the client pause and so ends the repetition.
            Redirect::StaleMoved(_) => Failure::Redirect(Redirect::TryAgain),
            _ => Failure::unavailable("the slot's owner did not accept a redirect in time"),
        });
    }
    Err(Failure::Redirect(redirect))
}
