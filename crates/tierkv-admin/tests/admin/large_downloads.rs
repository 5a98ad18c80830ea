//! A store that damages every download in the same way, but only beyond its first kibibyte.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tierkv_admin::Admin;
use tierkv_store::{
    Backend, BackendError, ClockSample, Condition, ListPage, ListStart, MemoryBackend, Object,
    ObjectMetadata, RangeReply, Store, StoreConfig, Upload,
};

use crate::bucket::{Bucket, create_options};
use crate::logs::{count_corrupt_keys, create_crashed_bucket};

const DAMAGED_OFFSET: u64 = 1024;

struct DamagingProxy(MemoryBackend);

/// `bytes` are those of the object `key` from `start` on.
fn damage_log(key: &str, start: u64, bytes: Bytes) -> Bytes {
    let mut bytes = Vec::from(bytes);
    let index = DAMAGED_OFFSET.checked_sub(start).filter(|_| key.contains("/log/"));
    if let Some(byte) = index.and_then(|index| bytes.get_mut(index as usize)) {
        *byte ^= 1;
    }
    bytes.into()
}

#[async_trait::async_trait]
impl Backend for DamagingProxy {
    async fn get(&self, key: &str) -> Result<Object, BackendError> {
        let object = self.0.get(key).await?;
        Ok(Object { bytes: damage_log(key, 0, object.bytes), ..object })
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<RangeReply, BackendError> {
        let reply = self.0.get_range(key, range.clone()).await?;
        Ok(RangeReply { bytes: damage_log(key, range.start, reply.bytes), ..reply })
    }

    async fn head(&self, key: &str) -> Result<ObjectMetadata, BackendError> {
        self.0.head(key).await
    }

    async fn put(
        &self,
        key: &str,
        upload: &Upload,
        condition: &Condition,
    ) -> Result<ObjectMetadata, BackendError> {
        self.0.put(key, upload, condition).await
    }

    async fn list(&self, prefix: &str, start: &ListStart) -> Result<ListPage, BackendError> {
        self.0.list(prefix, start).await
    }

    async fn delete(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        self.0.delete(keys).await
    }

    fn get_clock_sample(&self) -> Option<ClockSample> {
        self.0.get_clock_sample()
    }
}

async fn open_admin_through_proxy(bucket: &Bucket) -> Admin {
    let (admin, proxy) = (bucket.open_admin().await, DamagingProxy(bucket.backend.clone()));
    Admin { store: Store::new(admin.env.clone(), Arc::new(proxy), StoreConfig::default()), ..admin }
}

#[tokio::test(start_paused = true)]
async fn repair_gives_nothing_up_while_only_large_downloads_are_damaged() {
    let (bucket, values, ..) = create_crashed_bucket(1).await;
    let admin = open_admin_through_proxy(&bucket).await;
    let plan = admin.plan_repair(create_options(true)).await.unwrap();
    assert!(admin.apply_repair(&plan).await.is_err(), "{plan}");
    assert_eq!(count_corrupt_keys(&bucket, &values).await, 0);
}
