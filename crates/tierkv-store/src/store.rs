//! The handle that the rest of a node uses, and its simple operations.

use std::sync::Arc;
use std::sync::atomic::AtomicU8;
use std::time::Duration;

use tierkv_runtime::Env;

use crate::backend::{
    Backend, ETag, LifecycleState, ListEntry, ListPage, ListStart, MAX_DELETE_KEY_COUNT, Method,
    Object, ObjectMetadata,
};
use crate::clock_condition::{ClockCondition, ClockConditionSupport};
use crate::config::{Priority, StoreConfig};
use crate::error::StoreError;
use crate::executor::{Call, Executor};
use crate::merge::Merger;
use crate::statistics::StoreStatistics;
use crate::unresolved_uploads::UnresolvedUploads;
use crate::upload_gate::UploadGate;

/// Access to one cluster's objects. Any runtime may call it, and every call has a deadline.
#[derive(Clone)]
pub struct Store {
    pub(crate) executor: Arc<Executor>,
    pub(crate) merger: Arc<Merger>,
    pub(crate) upload_gate: Arc<UploadGate>,
    /// See [`Self::with_upload_gate`].
    pub(crate) gates_single_uploads: bool,
    pub(crate) unresolved_uploads: Arc<UnresolvedUploads>,
    /// See [`Self::hide_fences`].
    pub(crate) hides_fences: bool,
    /// See [`Self::with_object_length`]. Zero if it is unknown.
    pub(crate) object_length: u64,
    /// See [`Self::for_shared_logs`].
    pub(crate) uploads_shared_logs: bool,
    /// See [`Self::with_clock_limit`].
    pub(crate) clock_condition: Option<Arc<ClockCondition>>,
    pub(crate) clock_condition_support: Arc<parking_lot::Mutex<ClockConditionSupport>>,
    /// How many more ETags that differ from an upload's MD5 overrule its read-back.
    pub(crate) md5_mismatch_budget: Arc<AtomicU8>,
}

impl Store {
    pub fn new(env: Env, backend: Arc<dyn Backend>, config: StoreConfig) -> Self {
        let executor = Arc::new(Executor::new(env, backend, config));
        Self {
            merger: Arc::new(Merger::new(executor.clone())),
            executor,
            upload_gate: Arc::default(),
            gates_single_uploads: false,
            unresolved_uploads: Arc::default(),
            hides_fences: false,
            object_length: 0,
            uploads_shared_logs: false,
            clock_condition: None,
            clock_condition_support: Arc::default(),
            md5_mismatch_budget: Arc::default(),
        }
    }

    /// Returns a handle whose reads of whole objects have the timeouts for `object_length` bytes.
    pub fn with_object_length(&self, object_length: u64) -> Self {
        Self { object_length, ..self.clone() }
    }

    /// Returns a handle for logs of streams, and of namespaces without a backlog. One of them at a time may exceed the
    /// upload window, which the slow uploads of a few namespaces can fill.
    pub fn for_shared_logs(&self) -> Self {
        Self { uploads_shared_logs: true, ..self.clone() }
    }

    /// Reads a whole object with a request that starts after this call. Never merged with another.
    /// It retries neither a 404 nor a damaged download; [`Self::get_verified_object`] does.
    pub async fn get_object(&self, key: &str, priority: Priority) -> Result<Object, StoreError> {
        let call = self.executor.describe_call(Method::Get, key, priority);
        let byte_count = self.object_length;
        let call = Call { byte_count, ..self.executor.extend_deadline(call, byte_count) };
        self.executor.run_call(call, |backend, key| async move { backend.get(&key).await }).await
    }

    /// See [`Backend::get_location`].
    pub fn get_location(&self) -> String {
        self.executor.backend.get_location()
    }

    /// Reads an object's ETag with a request that starts after this call.
    pub async fn get_etag(&self, key: &str, priority: Priority) -> Result<ETag, StoreError> {
        Ok(self.get_metadata(key, priority).await?.etag)
    }

    pub async fn get_metadata(
        &self,
        key: &str,
        priority: Priority,
    ) -> Result<ObjectMetadata, StoreError> {
        self.head_object(self.executor.describe_call(Method::Head, key, priority)).await
    }

    pub(crate) async fn head_object(&self, call: Call<'_>) -> Result<ObjectMetadata, StoreError> {
        self.executor.run_call(call, |backend, key| async move { backend.head(&key).await }).await
    }

    /// Lists one page of the keys that start with `prefix`, at [`Priority::Compaction`].
    pub async fn list_page(
        &self,
        prefix: &str,
        token: Option<&str>,
    ) -> Result<ListPage, StoreError> {
        let start = token.map_or(ListStart::FirstKey, |token| ListStart::Token(token.into()));
        self.list_page_at(prefix, &start, Priority::Compaction).await
    }

    /// Lists every key that starts with `prefix`. For prefixes with few objects, such as `nodes/`.
    pub async fn list_all(
        &self,
        prefix: &str,
        priority: Priority,
    ) -> Result<Vec<ListEntry>, StoreError> {
        self.list_with_skips(prefix, priority, |_| None).await
    }

    /// Like [`Self::list_all`], but may omit the keys from any listed key through the one that
    /// `find_last_skipped_key` returns for it.
    pub(crate) async fn list_with_skips(
        &self,
        prefix: &str,
        priority: Priority,
        find_last_skipped_key: impl Fn(&str) -> Option<String>,
    ) -> Result<Vec<ListEntry>, StoreError> {
        let (mut entries, mut start) = (Vec::<ListEntry>::new(), ListStart::FirstKey);
        loop {
            let page = self.list_page_at(prefix, &start, priority).await?;
            entries.extend(page.entries);
            let Some(token) = page.next_token else { return Ok(entries) };
            let skipped_key = entries.last().and_then(|last| {
                find_last_skipped_key(&last.key).filter(|skipped_key| *skipped_key > last.key)
            });
            let next_start = skipped_key.map_or(ListStart::Token(token), ListStart::AfterKey);
            if std::mem::replace(&mut start, next_start) == start {
                return Err(StoreError::from_cause(prefix, "the continuation token repeats"));
            }
        }
    }

    async fn list_page_at(
        &self,
        prefix: &str,
        start: &ListStart,
        priority: Priority,
    ) -> Result<ListPage, StoreError> {
        let call = self.executor.describe_call(Method::List, prefix, priority);
        let send = |backend: Arc<dyn Backend>, prefix: String| {
            let start = start.clone();
            async move { backend.list(&prefix, &start).await }
        };
        let mut page = self.executor.run_call(call, send).await?;
        if self.hides_fences {
            self.remove_fences(&mut page);
        }
        Ok(page)
    }

    /// Deletes objects at [`Priority::Compaction`], and returns the keys that are now absent; the
    /// caller tries the others again later. Fails only if it could confirm no deletion.
    pub async fn delete(&self, keys: &[String]) -> Result<Vec<String>, StoreError> {
        let mut deleted_keys = Vec::new();
        for chunk in keys.chunks(MAX_DELETE_KEY_COUNT) {
            let call = self.executor.describe_call(Method::Delete, &chunk[0], Priority::Compaction);
            match self.delete_chunk(call, chunk).await {
                Ok(keys) => deleted_keys.extend(keys),
                Err(error) if deleted_keys.is_empty() => return Err(error),
                Err(_) => break,
            }
        }
        Ok(deleted_keys)
    }

    pub(crate) async fn delete_chunk(
        &self,
        call: Call<'_>,
        keys: &[String],
    ) -> Result<Vec<String>, StoreError> {
        let send = |backend: Arc<dyn Backend>, _| {
            let keys = keys.to_vec();
            async move { backend.delete(&keys).await }
        };
        self.executor.run_call(call, send).await
    }

    /// Takes one hedge from the PUT hedge budget, for a caller that hedges [`Self::put_once`] itself.
    pub fn try_start_hedge(&self) -> bool {
        self.executor.traffic.try_take_hedge(Method::Put)
    }

    /// Returns whether the store has throttled more than sporadic requests in the last seconds.
    /// Nothing may hedge then.
    pub fn is_throttled(&self) -> bool {
        self.executor.traffic.is_throttled()
    }

    /// Returns whether throttling, a rate limit or congestion delays downloads.
    pub fn is_overloaded(&self) -> bool {
        self.executor.traffic.is_overloaded()
    }

    /// Returns the shortest time between commits, which is zero unless the store throttles their uploads.
    pub fn get_min_commit_interval(&self) -> Duration {
        self.executor.traffic.get_min_commit_interval()
    }

    /// Returns how long to wait for a PUT before hedging it.
    pub fn get_put_hedge_delay(&self) -> Duration {
        self.executor.traffic.get_hedge_delay(Method::Put, 0)
    }

    /// Returns whether an upload has shown that the bucket keeps deleted versions, which defeats erasure.
    pub fn is_bucket_versioned(&self) -> bool {
        self.executor.backend.is_versioned()
    }

    pub fn get_damage_confirmation_time(&self) -> Duration {
        self.executor.config.damage_confirmation_time
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        let lifecycle_state = self.executor.backend.get_lifecycle_state();
        StoreStatistics {
            has_harmful_lifecycle_rule: lifecycle_state == LifecycleState::Harmful,
            is_lifecycle_unknown: lifecycle_state == LifecycleState::Unknown,
            ..self.executor.traffic.get_statistics()
        }
    }
}
