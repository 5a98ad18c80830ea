//! Decides when writes whose response was lost can no longer start (F6).
//!
//! A broken link is no evidence: the request may still be in the owner's socket buffer.

mod deadlines;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_cluster::Route;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, sleep, timeout_at};

pub(super) use self::deadlines::WriteDeadlines;
use super::legacy::{convert_response, encode_request};
use crate::link::{
    BatchHeader, ForwardedCommand, Link, LinkEvent, Mailbox, ResponseHeader, decode_outcome,
};
use crate::pipeline::{Outcome, Refusal};
use crate::worker::Worker;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// Returns whether, by `deadline`, each write that was sent on `lost_link` is in the commit order or never will be.
/// `writes` has the highest named epoch and a slot for each namespace. If the link has expiries, all precede `deadline`.
pub(super) async fn wait_until_settled(
    worker: Arc<Worker>,
    lost_link: Arc<Link>,
    writes: BTreeMap<NamespaceId, (u64, u16)>,
    deadline: Instant,
) -> bool {
    let (worker, lost_link, links) = (&worker, &lost_link, &worker.server.links);
    let settle_namespace = |(namespace, (epoch, slot)): (NamespaceId, (u64, u16))| async move {
        while links.get_epoch(namespace) <= epoch {
            let link = match worker.routes.get_route(namespace) {
                Route::Moved(peer) => worker.links.lock().get_link(worker, &peer),
                Route::Local(guard) => {
                    links.record_epoch(namespace, guard.get_namespace().get_epoch());
                    None
                }
                Route::Pending | Route::Unavailable(_) => None,
            };
            if let Some(link) = link {
                link.send_fence(lost_link.id);
                match query_epoch(&link, slot).await {
                    Some(_) if link.process_id == lost_link.process_id => {
                        return record_probe("server.lost_write_fenced_by_owner");
                    }
                    served_epoch => links.record_epoch(namespace, served_epoch.unwrap_or(0)),
                }
            }
            if links.get_epoch(namespace) <= epoch {
                sleep(PROBE_INTERVAL).await;
            }
        }
        record_probe("server.lost_write_fenced_by_epoch");
    };
    if !is_bug_planted("indeterminate_after_broken_link")
        && timeout_at(deadline, join_all(writes.into_iter().map(settle_namespace))).await.is_err()
    {
        record_probe("server.lost_write_expired");
        return lost_link.is_expiry_certain(&worker.server.env);
    }
    true
}

/// Returns the epoch in which the peer serves `slot`, or 0 if it does not.
async fn query_epoch(link: &Link, slot: u16) -> Option<u64> {
    let mailbox = Arc::<Mailbox>::default();
    let query = std::iter::once((ForwardedCommand::for_epoch_query(slot), &[][..]));
    let encode =
        |output: &mut _| encode_request(link.version, BatchHeader::default(), query, output);
    link.send_request(mailbox.clone(), 0, encode).ok()?;
    let (_, LinkEvent::Response { body, .. }) =
        poll_fn(|context| mailbox.poll_event(context)).await
    else {
        return None;
    };
    let body = convert_response(link.version, body, &[0]);
    let mut input = &body[..];
    ResponseHeader::decode_from(&mut input)?;
    match decode_outcome(&mut input, body.len())? {
        (_, Outcome::Refused(Refusal::NoOwner { epoch })) => Some(epoch),
        _ => Some(0),
    }
}
