use bytes::Bytes;
use tempfile::TempDir;
use tierkv_runtime::Env;
use tierkv_s3::check_store;
use tierkv_s3sim::{Args, Server};
use tierkv_store::{Backend, BackendError, Priority, StoreError};

use crate::mock::send_request;
use crate::{check_all_operations, connect_store, create_config, get_check_error};

pub fn start_stand_in() -> (TempDir, Server, String) {
    let directory = tempfile::tempdir().unwrap();
    let server = Server::start(&Args::for_directory(directory.path())).unwrap();
    let endpoint = server.get_endpoint();
    (directory, server, endpoint)
}

async fn set_faults(endpoint: &str, rule: &str) {
    send_request("PUT", format!("{endpoint}/_sim/faults"), &format!("[{rule}]")).await;
}

#[tokio::test]
async fn all_operations_work() {
    let (_directory, _server, endpoint) = start_stand_in();
    for store_url in ["s3://bucket/a b/c", "s3://other"] {
        check_all_operations(create_config(store_url, &endpoint)).await;
    }
}

#[tokio::test]
async fn listing_and_deletion_span_pages() {
    let (_directory, _server, endpoint) = start_stand_in();
    let (_, store) = connect_store(create_config("s3://bucket/p", &endpoint)).await;
    let keys: Vec<String> = (0..1005).map(|index| format!("log/{index:04}")).collect();
    for key in &keys {
        store.create(key, "x".into(), Priority::Compaction).await.unwrap();
    }
    let entries = store.list_all("log/", Priority::Compaction).await.unwrap();
    assert!(entries.iter().map(|entry| &entry.key).eq(&keys));
    assert_eq!(store.delete(&keys).await.unwrap(), keys);
}

#[tokio::test]
async fn faults_are_survived_or_reported() {
    let (_directory, _server, endpoint) = start_stand_in();
    let (backend, store) = connect_store(create_config("s3://bucket/p", &endpoint)).await;
    let content = Bytes::from(vec![7; 5000]);
    for fault in
        ["unavailable", "timeout", "conflict", "lost_ack", "flip_download", "truncate_download"]
    {
        set_faults(&endpoint, &format!(r#"{{"fault": "{fault}", "count": 1}}"#)).await;
        assert_eq!(store.create(fault, content.clone(), Priority::Commit).await, Ok(()));
        let read =
            store.get_range(fault, 10..4000, Priority::Read, None, |bytes| bytes == [7; 3990]);
        assert_eq!(read.await, Ok(content.slice(10..4000)), "{fault}");
    }
    for (fault, reply) in [("torn_write", "ok"), ("torn_write", "error"), ("flip_upload", "ok")] {
        set_faults(
            &endpoint,
            &format!(r#"{{"fault": "{fault}", "reply": "{reply}", "count": 1}}"#),
        )
        .await;
        let key = format!("{fault}-{reply}");
        let result = store.create(&key, content.clone(), Priority::Compaction).await;
        assert_eq!(result, Err(StoreError::Damaged { key }));
    }
    set_faults(&endpoint, r#"{"fault": "throttle", "requests_per_second": 1}"#).await;
    while backend.get("timeout").await != Err(BackendError::Throttled) {}
}

#[tokio::test]
async fn check_refuses_a_versioned_bucket() {
    let (_directory, _server, endpoint) = start_stand_in();
    for status in ["Enabled", "Suspended"] {
        let body =
            format!("<VersioningConfiguration><Status>{status}</Status></VersioningConfiguration>");
        send_request("PUT", format!("{endpoint}/bucket?versioning"), &body).await;
        let message = get_check_error(create_config("s3://bucket/p", &endpoint)).await;
        assert!(message.contains("create a bucket that never had versioning"), "{message}");
    }
}

#[tokio::test]
async fn suspended_versioning_is_detected_without_an_upload() {
    let (_directory, _server, endpoint) = start_stand_in();
    let (backend, store) = connect_store(create_config("s3://bucket/p", &endpoint)).await;
    backend.detect_versioning().await;
    assert!(!store.is_bucket_versioned());
    let body = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>";
    send_request("PUT", format!("{endpoint}/bucket?versioning"), body).await;
    backend.detect_versioning().await;
    assert!(store.is_bucket_versioned());
}

#[tokio::test]
async fn check_aborts_only_incomplete_uploads_of_namespace_objects() {
    let (_directory, _server, endpoint) = start_stand_in();
    for key in ["p/a00001/table/1", "p/backup/log/1", "q/a00001/table/1"] {
        send_request("POST", format!("{endpoint}/bucket/{key}?uploads"), "").await;
    }
    let (backend, _) = connect_store(create_config("s3://bucket/p", &endpoint)).await;
    let report = check_store(&Env::for_current_runtime(), &backend).await.unwrap();
    assert_eq!((report.aborted_upload_count, report.warnings), (1, vec![]));
    let listing = send_request("GET", format!("{endpoint}/bucket?uploads"), "").await;
    assert_eq!(listing.matches("<Key>").count(), 2);
    assert!(!listing.contains("p/a00001"));
}
