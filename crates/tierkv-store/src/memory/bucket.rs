//! The objects of a [`MemoryBackend`](super::MemoryBackend), and the writes on their way to them.

use std::collections::BTreeMap;
use std::ops::Bound;

use bytes::Bytes;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::backend::{BackendError, Condition, ListEntry, ListPage, Object, ObjectMetadata};
use crate::digest::{compute_crc64, compute_md5_etag};

/// The simulated wall clock at the bucket's creation, equal to that of `Env::for_test`.
const START_UNIX_MS: u64 = 1_800_000_000_000;

/// A change that a request made to the bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mutation<'a> {
    Put { key: &'a str },
    Delete { key: &'a str },
}

pub(super) struct StoredObject {
    pub bytes: Bytes,
    pub metadata: ObjectMetadata,
    modified_unix_ms: u64,
}

/// The contents of the bucket at one instant.
#[derive(Default)]
pub struct Objects(pub(super) BTreeMap<String, StoredObject>);

impl Objects {
    /// Returns the sorted keys that contain `pattern`.
    pub fn list_keys(&self, pattern: &str) -> Vec<String> {
        self.0.keys().filter(|key| key.contains(pattern)).cloned().collect()
    }

    pub fn read_object(&self, key: &str) -> Option<Object> {
        let stored = self.0.get(key)?;
        Some(Object { bytes: stored.bytes.clone(), etag: stored.metadata.etag.clone() })
    }
}

pub(super) type Observer = Box<dyn FnMut(Mutation, &Objects) + Send>;
pub(super) type PutResult = Result<ObjectMetadata, BackendError>;

pub(super) enum Write {
    Put { key: String, bytes: Bytes, condition: Condition, reply: oneshot::Sender<PutResult> },
    Delete { keys: Vec<String> },
}

pub(super) struct Bucket {
    pub objects: Objects,
    pub observer: Option<Observer>,
    pub has_crc64: bool,
    pub has_md5_etag: bool,
    pub page_size: usize,
    pub clock_offset_ms: i64,
    /// Writes that were sent. They apply at their time even if the sender has stopped by then.
    pending_writes: BTreeMap<(Instant, u64), Write>,
    write_count: u64,
    created_at: Instant,
}

impl Bucket {
    pub fn new() -> Self {
        Self {
            objects: Objects::default(),
            observer: None,
            has_crc64: true,
            has_md5_etag: true,
            page_size: 1000,
            clock_offset_ms: 0,
            pending_writes: BTreeMap::new(),
            write_count: 0,
            created_at: Instant::now(),
        }
    }

    pub fn get_unix_ms(&self, time: Instant) -> u64 {
        START_UNIX_MS.saturating_add_signed(self.clock_offset_ms)
            + (time - self.created_at).as_millis() as u64
    }

    pub fn get_pending_write_count(&self) -> usize {
        self.pending_writes.len()
    }

    pub fn schedule_write(&mut self, time: Instant, write: Write) {
        self.write_count += 1;
        self.pending_writes.insert((time, self.write_count), write);
    }

    /// Applies the writes that are due. Every access calls this first, so no timer task is needed.
    pub fn apply_due_writes(&mut self) {
        let now = Instant::now();
        while let Some(entry) = self.pending_writes.first_entry()
            && entry.key().0 <= now
        {
            match entry.remove_entry() {
                ((time, _), Write::Put { key, bytes, condition, reply }) => {
                    let result = self.check_condition(&key, &condition).map(|()| {
                        let metadata = self.insert_object(&key, bytes, time);
                        self.notify_observer(Mutation::Put { key: &key });
                        metadata
                    });
                    let _ = reply.send(result);
                }
                (_, Write::Delete { keys }) => {
                    for key in &keys {
                        if self.objects.0.remove(key).is_some() {
                            self.notify_observer(Mutation::Delete { key });
                        }
                    }
                }
            }
        }
    }

    fn check_condition(&self, key: &str, condition: &Condition) -> Result<(), BackendError> {
        match (condition, self.objects.0.get(key)) {
            (Condition::None, _) | (Condition::IfAbsent, None) => Ok(()),
            (Condition::IfMatch(etag), Some(stored)) if *etag == stored.metadata.etag => Ok(()),
            (Condition::IfMatch(_), None) => Err(BackendError::NotFound),
            _ => Err(BackendError::PreconditionFailed),
        }
    }

    fn notify_observer(&mut self, mutation: Mutation) {
        if let Some(observer) = &mut self.observer {
            observer(mutation, &self.objects);
        }
    }

    pub fn insert_object(&mut self, key: &str, bytes: Bytes, time: Instant) -> ObjectMetadata {
        self.write_count += 1;
        let etag = match self.has_md5_etag {
            true => compute_md5_etag(&bytes),
            false => format!("\"{:032x}\"", self.write_count),
        };
        let metadata = ObjectMetadata {
            etag,
            checksums: Vec::new(),
            crc64: self.has_crc64.then(|| compute_crc64(&bytes)),
        };
        // The copy releases the sender's buffer, as a real upload does.
        let bytes = Bytes::copy_from_slice(&bytes);
        let modified_unix_ms = self.get_unix_ms(time);
        let stored = StoredObject { bytes, metadata: metadata.clone(), modified_unix_ms };
        self.objects.0.insert(key.to_owned(), stored);
        metadata
    }

    pub fn list_page(&self, prefix: &str, token: Option<&str>) -> ListPage {
        let start = token.map_or(Bound::Included(prefix), Bound::Excluded);
        let mut matches = (self.objects.0.range::<str, _>((start, Bound::Unbounded)))
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, stored)| ListEntry {
                key: key.clone(),
                length: stored.bytes.len() as u64,
                modified_unix_ms: stored.modified_unix_ms,
            });
        let entries: Vec<ListEntry> = matches.by_ref().take(self.page_size).collect();
        let next_token = matches.next().and(entries.last()).map(|entry| entry.key.clone());
        ListPage { entries, next_token }
    }
}
