//! The streams that a process leads, reads or collects.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::{NamespaceId, StreamId};
use tierkv_runtime::TaskClass;
use tokio::time::Instant;

use super::collection::CollectionState;
use super::extraction::{AnnouncedTakeovers, TakeoverAnnouncement};
use super::leader::run_leader;
use super::membership::StreamHandle;
use crate::engine::Engine;
use crate::log_reader::LogReader;

/// Takeovers share a reader for at least the first time, and while they overlap for the second.
const READER_LIFETIMES: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(30));

#[derive(Default)]
enum OwnStream {
    #[default]
    Absent,
    Creating,
    Open(Arc<StreamHandle>),
}

#[derive(Default)]
pub(crate) struct StreamRegistry {
    own_stream: Mutex<OwnStream>,
    /// The leader starts no swap before this time.
    pause_end: Mutex<Option<Instant>>,
    reader: Mutex<Option<(Weak<LogReader>, Instant)>>,
    takeovers: Arc<AnnouncedTakeovers>,
    collections: Mutex<BTreeMap<StreamId, Weak<tokio::sync::Mutex<CollectionState>>>>,
}

impl StreamRegistry {
    pub(super) fn set_open_stream(&self, stream: Option<Arc<StreamHandle>>) {
        *self.own_stream.lock() = stream.map_or(OwnStream::Absent, OwnStream::Open);
    }

    pub fn set_pause_end(&self, pause_end: Instant) {
        *self.pause_end.lock() = Some(pause_end);
    }

    pub(super) fn get_pause_end(&self) -> Option<Instant> {
        *self.pause_end.lock()
    }

    /// Makes later takeovers read and seal their streams again.
    pub fn discard_log_reader(&self) {
        *self.reader.lock() = None;
    }

    /// Returns the state that all running collections of `stream` share.
    pub(super) fn get_collection(
        &self,
        stream: StreamId,
    ) -> Arc<tokio::sync::Mutex<CollectionState>> {
        let mut collections = self.collections.lock();
        let collection = collections.get(&stream).and_then(Weak::upgrade).unwrap_or_default();
        collections.retain(|_, collection| collection.strong_count() > 0);
        collections.insert(stream, Arc::downgrade(&collection));
        collection
    }
}

impl Engine {
    /// Returns the stream to which a namespace should attach. If there is none, it starts creating one.
    pub(crate) fn get_open_stream(self: &Arc<Self>) -> Option<Arc<StreamHandle>> {
        if self.namespaces.lock().len() < self.config.min_stream_namespace_count {
            return None;
        }
        let mut own_stream = self.streams.own_stream.lock();
        match &*own_stream {
            OwnStream::Open(stream) => return Some(stream.clone()),
            OwnStream::Creating => {}
            OwnStream::Absent => {
                *own_stream = OwnStream::Creating;
                self.env.spawn_detached(TaskClass::Urgent, run_leader(self.clone()));
            }
        }
        None
    }

    /// Makes the takeovers of other namespaces keep the batches of `namespace` that they download.
    pub fn announce_takeover(&self, namespace: NamespaceId) -> TakeoverAnnouncement {
        self.streams.takeovers.add_namespace(namespace)
    }

    /// Returns the reader through which concurrent takeovers share their downloads.
    pub(crate) fn get_log_reader(&self) -> Arc<LogReader> {
        let (min_lifetime, max_lifetime) = READER_LIFETIMES;
        let mut current = self.streams.reader.lock();
        if let Some((reader, creation_time)) = &*current
            && creation_time.elapsed() < max_lifetime
            && let Some(reader) = reader.upgrade()
        {
            return reader;
        }
        let reader = Arc::new(LogReader::for_takeovers(
            &self.store,
            self.streams.takeovers.clone(),
            self.replicas.clone(),
        ));
        *current = Some((Arc::downgrade(&reader), Instant::now()));
        let retained = reader.clone();
        self.env.spawn_detached(TaskClass::Control, async move {
            tokio::time::sleep(min_lifetime).await;
            drop(retained);
        });
        reader
    }
}
