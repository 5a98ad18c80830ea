//! Decides when writes whose response was lost can no longer start (F4).
//!
//! A broken link is no evidence: the message may still be in the owner's socket buffer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::sleep;

use crate::link::{ForwardedCommand, Message, MessageLink as Link};
use crate::worker::Worker;

const PROBE_INTERVAL: Duration = Duration::from_millis(20);

/// Returns once each write that was sent on `lost_link` is in the commit order or never will be.
/// `writes` has a slot and the highest named epoch for each namespace. The caller bounds the wait.
pub(super) async fn wait_until_settled(
    worker: &Arc<Worker>,
    lost_link: &Link,
    writes: BTreeMap<NamespaceId, (u16, u64)>,
) {
    let links = &worker.server.links;
    let settle_namespace = |(namespace, (slot, epoch)): (NamespaceId, (u16, u64))| async move {
        while links.get_epoch(namespace) <= epoch {
            let link = worker.links.lock().find_link(worker, namespace);
            if let Some(link) = link
                && let Ok(response) = link.send_message(create_probe(slot, lost_link)).await
            {
                if link.process_id == lost_link.process_id {
                    return record_probe("server.lost_write_fenced_by_owner");
                }
                links.record_epoch(namespace, response.results[0].epoch);
            }
            if links.get_epoch(namespace) <= epoch {
                sleep(PROBE_INTERVAL).await;
            }
        }
        record_probe("server.lost_write_fenced_by_epoch");
    };
    if !is_bug_planted("indeterminate_after_broken_link") {
        join_all(writes.into_iter().map(settle_namespace)).await;
    }
}

fn create_probe(slot: u16, lost_link: &Link) -> Message {
    Message {
        commands: vec![ForwardedCommand { slot: slot.into(), ..ForwardedCommand::default() }],
        fenced_link_id: Some(lost_link.id),
        ..Message::default()
    }
}
