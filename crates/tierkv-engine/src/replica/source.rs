//! What an owned namespace sends to its subscribers. No call waits for one.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use parking_lot::Mutex;
use tierkv_format::{Manifest, NamedProcess};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use super::message::{Accept, FedBatch, FedManifest, FedState, FeedBody};
use super::queue::{FeedQueue, SubscriptionSender};
use super::sample::Sampler;
use crate::namespace::Namespace;
use crate::standby::Reporter;

struct Subscriber {
    sender: SubscriptionSender,
    standby: NamedProcess,
    is_ready: bool,
    /// The last one that was sent.
    manifest: Option<Arc<Manifest>>,
}

impl Subscriber {
    /// Returns how `manifest` differs from the last one.
    fn update_manifest(
        &mut self,
        manifest: &Arc<Manifest>,
        has_replaced_rows: bool,
    ) -> Option<Box<FedManifest>> {
        let former = self.manifest.replace(manifest.clone());
        if former.as_ref().is_some_and(|former| Arc::ptr_eq(former, manifest)) {
            return None;
        }
        let has_new_tree = former.is_none_or(|former| former.tree != manifest.tree);
        Some(Box::new(FedManifest {
            sequence: manifest.sequence,
            term: manifest.term.clone(),
            flushed_batch: manifest.get_flushed_batch(),
            tree: has_new_tree.then(|| manifest.tree.clone()),
            has_replaced_rows: has_new_tree && has_replaced_rows,
        }))
    }
}

/// It is locked after the publication.
#[derive(Default)]
pub(crate) struct FeedSource {
    /// More than one only while nodes disagree about the standby.
    subscribers: Mutex<Vec<Subscriber>>,
    has_subscribers: AtomicBool,
    sampler: Mutex<Sampler>,
    pub reporter: Reporter,
}

impl FeedSource {
    fn update_subscribers(&self, update: impl FnOnce(&mut Vec<Subscriber>)) {
        let mut subscribers = self.subscribers.lock();
        update(&mut subscribers);
        self.has_subscribers.store(!subscribers.is_empty(), SeqCst);
    }

    pub(super) fn remove_subscriber(&self, queue: &Arc<FeedQueue>) {
        self.update_subscribers(|all| all.retain(|each| !Arc::ptr_eq(&each.sender.queue, queue)));
    }

    pub(super) fn mark_as_ready(&self, sender: &SubscriptionSender) {
        for subscriber in self.subscribers.lock().iter_mut() {
            subscriber.is_ready |= Arc::ptr_eq(&subscriber.sender.queue, &sender.queue)
                && subscriber.sender.subscription == sender.subscription;
        }
    }

    pub fn end_subscriptions(&self) {
        self.update_subscribers(|all| {
            all.drain(..).for_each(|each| each.sender.send_control(FeedBody::End(())));
        });
    }
}

impl Namespace {
    #[inline]
    pub(crate) fn has_replicas(&self) -> bool {
        self.feed.has_subscribers.load(SeqCst)
    }

    /// Returns the standbys whose replicas have started, in the order of their subscriptions.
    pub fn list_replicas(&self) -> Vec<NamedProcess> {
        let subscribers = self.feed.subscribers.lock();
        subscribers.iter().filter(|each| each.is_ready).map(|each| each.standby.clone()).collect()
    }

    pub(super) fn add_subscriber(&self, sender: SubscriptionSender, standby: NamedProcess) {
        let _publication = self.lock_publication();
        self.feed.update_subscribers(|subscribers| {
            // Every batch after `last_omitted_batch` is encoded after this store.
            self.feed.has_subscribers.store(true, SeqCst);
            let last_omitted_batch = self.writer.get_last_batch();
            if self.is_fenced() {
                return sender.send_control(FeedBody::End(()));
            }
            sender.send_control(FeedBody::Accept(Accept { epoch: self.epoch, last_omitted_batch }));
            subscribers.push(Subscriber { sender, standby, is_ready: false, manifest: None });
            self.request_flush(last_omitted_batch);
        });
        self.feed_state();
    }

    /// Ends each subscription whose queue is full.
    fn send_to_subscribers(&self, mut create_body: impl FnMut(&mut Subscriber) -> FeedBody) {
        let send = |subscriber: &mut Subscriber| {
            let body = create_body(subscriber);
            let is_sent = subscriber.sender.try_send(body);
            if !is_sent {
                record_probe("engine.feed_overflow");
                self.engine.counters.feed_overflows_total.inc();
                subscriber.sender.send_control(FeedBody::End(()));
            }
            is_sent
        };
        self.feed.update_subscribers(|subscribers| subscribers.retain_mut(send));
    }

    /// Sends a message that a replica can do without.
    pub(crate) fn send_hint(&self, body: FeedBody) {
        self.feed.subscribers.lock().iter().for_each(|each| each.sender.send_hint(body.clone()));
    }

    /// Call it when a batch is encoded, before its upload.
    pub(crate) fn feed_batch(&self, batch: FedBatch) {
        self.send_to_subscribers(|_| FeedBody::Batch(batch.clone()));
    }

    /// Call it at the end of each publication, under its lock.
    pub(crate) fn feed_state(&self) {
        if !self.has_replicas() {
            return;
        }
        let (manifest, clock_ms) = (self.get_published(), self.get_published_clock_ms());
        let visible_batch = self.progress.get_visible_batch();
        let closed_ms = clock_ms.max(self.get_held_clock_ms());
        let closed_ms = closed_ms.min(self.writer.get_oldest_evaluation_ms().unwrap_or(u64::MAX));
        let samples = self.feed.sampler.lock().take_due_samples(self, &manifest, clock_ms);
        // Fencing discards the rows, and the batches that this publication should have made visible.
        if self.get_tree().is_err() {
            return;
        }
        let has_replaced_rows =
            self.index.are_fills_suspended() && !is_bug_planted("replica_ignores_ingest");
        self.send_to_subscribers(|subscriber| {
            let manifest = subscriber.update_manifest(&manifest, has_replaced_rows);
            manifest.iter().for_each(|_| self.feed.reporter.manifest_sent.notify_one());
            FeedBody::State(FedState {
                visible_batch,
                closed_ms,
                clock_ms,
                manifest,
                samples: samples.clone(),
            })
        });
    }
}
