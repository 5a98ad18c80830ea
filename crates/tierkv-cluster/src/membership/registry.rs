//! Registrations in the store: one object, `nodes/<id>`, for each node ID. They bind an ID to one
//! process and its address, let nodes find each other, and record clean shutdowns and `node forget`.

use std::time::Duration;

use tierkv_engine::read_cluster_record;
use tierkv_format::envelope::Envelope;
use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{
    Condition, Download, ETag, ListedName, Object, Priority, PutOutcome, Store, StoreError,
};
use tokio::time::sleep;

use super::exit_wait::list_named_processes;
use super::lost_registry::map_heads;
use super::other_bucket::names_process;
use super::registration::Registration;
use crate::config::validate_name;
use crate::error::ClusterError;

pub(super) const PREFIX: &str = "nodes/";
const WRITE_ATTEMPT_LIMIT: u32 = 12;
pub(super) const READ_CONCURRENCY: usize = 32;

#[derive(Clone)]
pub(crate) struct StoredRegistration {
    pub content: Registration,
    /// `None` if the object is missing.
    pub etag: Option<ETag>,
}

pub(crate) fn get_registration_key(node_id: &str) -> String {
    format!("{PREFIX}{node_id}")
}

pub(super) async fn read_registration(
    store: &Store,
    node_id: &str,
) -> Result<Registration, ClusterError> {
    Ok(read_stored_registration(store, node_id).await?.content)
}

pub(super) async fn read_stored_registration(
    store: &Store,
    node_id: &str,
) -> Result<StoredRegistration, ClusterError> {
    let is_stored_content = |object: &Object| {
        Envelope::is_intact(&object.bytes)
            || object.is_etag_md5()
            || is_bug_planted("unproven_registration_damage")
    };
    let key = get_registration_key(node_id);
    let mut download = store.get_verified_object(&key, Priority::Commit, is_stored_content).await?;
    if matches!(download, Download::Invalid(_)) {
        // Where an ETag is no MD5, further requests can still prove that the upload was damaged.
        download = store.get_uploaded_object(&key, Priority::Commit, Envelope::is_intact).await?;
    }
    let (content, etag) = match download {
        Download::NotFound => (Registration::Missing, None),
        Download::Invalid(object) => (Registration::Unreadable, Some(object.etag)),
        Download::Intact(object) => {
            let content = Registration::from_bytes(node_id, &object.bytes)
                .map_err(|reason| ClusterError::Registration { node_id: node_id.into(), reason })?;
            (content, Some(object.etag))
        }
    };
    Ok(StoredRegistration { content, etag })
}

/// A starting node retries after this error.
pub(super) fn create_transient_error(node_id: &str, cause: impl Into<String>) -> ClusterError {
    StoreError::Unavailable { key: get_registration_key(node_id), cause: cause.into() }.into()
}

pub(super) fn create_unreadable_error(node_id: &str) -> ClusterError {
    create_transient_error(
        node_id,
        "its downloads fail their checksum; if that persists, stop the node and run `tierkv node forget` with `--exited`",
    )
}

pub(super) enum Writer {
    /// A process of that node, with the ETag of an object that it knows to be its own, and may
    /// therefore replace without reading it.
    Node(Option<ETag>),
    /// A peer or a tool.
    Other,
}

/// Replaces the registration of another process with the result of `decide`.
pub(super) async fn update_registration(
    env: &Env,
    store: &Store,
    node_id: &str,
    decide: impl Fn(&Registration) -> Result<Registration, ClusterError>,
) -> Result<StoredRegistration, ClusterError> {
    update_stored_registration(env, store, node_id, Writer::Other, |current, _| decide(current))
        .await
}

/// Returns whether a head names a process of `node_id` that `registration` does not.
async fn has_unlisted_process(
    store: &Store,
    node_id: &str,
    registration: &Registration,
) -> Result<bool, ClusterError> {
    let record = (read_cluster_record(store).await)
        .map_err(|error| create_transient_error(node_id, error.to_string()))?;
    let heads = map_heads(store, &record, list_named_processes).await?;
    let heads: Vec<_> = (heads.into_iter().collect::<Option<_>>())
        .ok_or_else(|| create_transient_error(node_id, "it is damaged, and so is a manifest"))?;
    Ok((heads.iter().flatten()).any(|process| {
        process.node_id == node_id && !names_process(registration, process.process_id)
    }))
}

/// Like [`update_registration`]. The second argument of `decide` is what the store holds, which
/// differs from the first if an upload of this call may have damaged that.
pub(super) async fn update_stored_registration(
    env: &Env,
    store: &Store,
    node_id: &str,
    writer: Writer,
    decide: impl Fn(&Registration, &Registration) -> Result<Registration, ClusterError>,
) -> Result<StoredRegistration, ClusterError> {
    let (mut own_etag, is_other_writer) = match writer {
        Writer::Node(etag) => (etag, false),
        Writer::Other => (None, !is_bug_planted("update_replaces_later_damage")),
    };
    let mut uploads = Vec::new();
    let mut replaced_content = Registration::Damaged;
    let mut last_error = None;
    for attempt in 0..WRITE_ATTEMPT_LIMIT {
        sleep(env.apply_jitter(Duration::from_millis(50) * attempt)).await;
        let stored = match read_stored_registration(store, node_id).await {
            // If an upload was torn, only this call still knows what it replaced.
            Err(error @ ClusterError::Store(_)) if !uploads.is_empty() => {
                last_error = Some(error);
                continue;
            }
            result => result?,
        };
        if stored.content.get_member().is_some() && uploads.contains(&stored.content) {
            return Ok(stored);
        }
        if is_other_writer
            && stored.content == Registration::Damaged
            && replaced_content.get_member().is_some()
        {
            // The damage may be that of a later process's record, however soon it follows an own upload.
            match has_unlisted_process(store, node_id, &replaced_content).await {
                Ok(false) => {}
                Ok(true) => replaced_content = Registration::Damaged,
                Err(error) => {
                    last_error = Some(error);
                    continue;
                }
            }
        }
        let current = match &stored.content {
            Registration::Damaged => replaced_content.clone(),
            Registration::Unreadable if stored.etag == own_etag => replaced_content.clone(),
            content => content.clone(),
        };
        let content = decide(&current, &stored.content)?;
        if content == stored.content {
            return Ok(stored);
        }
        let condition = stored.etag.map_or(Condition::IfAbsent, Condition::IfMatch);
        match store.put_once(&get_registration_key(node_id), content.to_bytes(), condition).await {
            PutOutcome::Stored { etag, is_proven: true } => {
                return Ok(StoredRegistration { content, etag: Some(etag) });
            }
            PutOutcome::Stored { etag, .. } => own_etag = Some(etag),
            PutOutcome::Unknown(error) => last_error = Some(error.into()),
            PutOutcome::Rejected => continue,
        }
        replaced_content = current;
        if let Registration::Intact(_, details) = &mut replaced_content {
            // Later damage may be that of a successor's record. Only a peer or tool checks the heads for that (V7).
            match is_other_writer {
                true => details.have_all_predecessors_exited = false,
                false => details.mark_rebuilt(),
            }
        }
        uploads.push(content);
    }
    let cause = format!("{WRITE_ATTEMPT_LIMIT} uploads were damaged or rejected");
    Err(last_error.unwrap_or_else(|| create_transient_error(node_id, cause)))
}

/// Replaces a registration that cannot be decoded by a damaged one, which a running node rewrites.
pub(super) async fn clear_unusable_registration(
    store: &Store,
    node_id: &str,
) -> Result<(), ClusterError> {
    let key = get_registration_key(node_id);
    if let Download::Intact(Object { bytes, etag, .. }) =
        store.get_uploaded_object(&key, Priority::Commit, Envelope::is_intact).await?
        && Registration::from_bytes(node_id, &bytes).is_err()
    {
        // If the upload does not apply, the caller's next read fails.
        store.put_once(&key, Registration::Damaged.to_bytes(), Condition::IfMatch(etag)).await;
    }
    Ok(())
}

/// Returns the registered node IDs, once repeated listings agree on them.
pub(super) async fn list_node_ids(store: &Store) -> Result<Vec<String>, StoreError> {
    let parse_name =
        |name: &str| parse_node_id(name).map_or(ListedName::Malformed, ListedName::Selected);
    Ok(store.list_confirmed(PREFIX, Priority::Commit, parse_name).await?.into_iter().collect())
}

pub(super) fn parse_node_id(name: &str) -> Option<String> {
    validate_name("node_id", name).is_ok().then(|| name.into())
}
