//! Creating a cluster: both manifests of every namespace, then the cluster record.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::id::{CLUSTER_RECORD_KEY, get_manifest_key};
use tierkv_format::{ClusterRecord, FeatureSet, FormatError, Manifest, NamespaceId};
use tierkv_runtime::Env;
use tierkv_store::{Condition, PutOutcome, Store};

use super::cluster_record::read_cluster_record;
use super::head::{Enveloped, read_enveloped};
use crate::backoff::Backoff;
use crate::error::EngineError;

const MAX_CREATE_ATTEMPT_COUNT: usize = 10;
const CREATE_CONCURRENCY: usize = 128;

/// Creates a cluster, or returns the existing one. It completes an interrupted or concurrent call,
/// and never overwrites an intact object.
pub async fn initialize_cluster(
    env: &Env,
    store: &Store,
    namespace_count: u16,
    features: FeatureSet,
) -> Result<ClusterRecord, EngineError> {
    let record = match read_cluster_record(store).await {
        Err(EngineError::NotInitialized) => {
            match create_cluster(env, store, namespace_count, features).await {
                // A concurrent call may have finished, and its nodes started, since the first read.
                Err(error @ EngineError::ClusterRecordLost { .. }) => {
                    read_cluster_record(store).await.map_err(|_| error)
                }
                result => result,
            }
        }
        result => result,
    }?;
    if record.namespace_count != namespace_count {
        return Err(EngineError::NamespaceCountMismatch {
            requested: namespace_count,
            actual: record.namespace_count,
        });
    }
    Ok(record)
}

async fn create_cluster(
    env: &Env,
    store: &Store,
    namespace_count: u16,
    features: FeatureSet,
) -> Result<ClusterRecord, EngineError> {
    // The first object decides the cluster ID among concurrent calls.
    let cluster_id = create_manifest(env, store, env.next_u64(), 0, 0).await?.cluster_id;
    stream::iter(1..u64::from(namespace_count) * 2)
        .map(|index| async move {
            let namespace = (index / 2) as NamespaceId;
            if create_manifest(env, store, cluster_id, namespace, index % 2).await?.cluster_id
                == cluster_id
            {
                Ok(())
            } else {
                Err(EngineError::Foreign { object: get_manifest_key(namespace, index) })
            }
        })
        .buffer_unordered(CREATE_CONCURRENCY)
        .try_collect::<()>()
        .await?;
    let record = ClusterRecord {
        cluster_id,
        hash_seed: env.next_u64(),
        secret: env.next_bytes(),
        peer_secret: (features != FeatureSet::EMPTY).then(|| env.next_bytes()),
        namespace_count,
        features,
        ..ClusterRecord::default()
    };
    create_enveloped(
        env,
        store,
        CLUSTER_RECORD_KEY,
        || record.to_bytes(),
        ClusterRecord::from_bytes,
    )
    .await
}

async fn create_manifest(
    env: &Env,
    store: &Store,
    cluster_id: u64,
    namespace: NamespaceId,
    sequence: u64,
) -> Result<Manifest, EngineError> {
    let object = get_manifest_key(namespace, sequence);
    let encode = || {
        Manifest {
            nonce: env.next_u64(),
            cluster_id,
            namespace: namespace.into(),
            sequence,
            ..Manifest::default()
        }
        .to_bytes()
    };
    let manifest = create_enveloped(env, store, &object, encode, Manifest::from_bytes).await?;
    // A new cluster record has a new hash seed, which would hide every stored key.
    if manifest.epoch > 0 {
        return Err(EngineError::ClusterRecordLost { object });
    }
    Ok(manifest)
}

/// Creates the object unless it is intact, and returns what the store holds.
pub(crate) async fn create_enveloped<T>(
    env: &Env,
    store: &Store,
    key: &str,
    encode: impl Fn() -> Bytes,
    decode: fn(&Bytes) -> Result<T, FormatError>,
) -> Result<T, EngineError> {
    let mut backoff = Backoff::new(std::time::Duration::from_secs(1));
    let mut last_error = EngineError::Timeout("creating an object");
    for _ in 0..MAX_CREATE_ATTEMPT_COUNT {
        let condition = match read_enveloped(store, key, decode).await? {
            Some(Enveloped { content: Some(content), .. }) => return Ok(content),
            Some(Enveloped { content: None, etag }) => Condition::IfMatch(etag),
            None => Condition::IfAbsent,
        };
        if let PutOutcome::Unknown(error) = store.put_once(key, encode(), condition).await {
            last_error = error.into();
        }
        backoff.wait(env).await;
    }
    Err(last_error)
}
