//! Replies that neither the stand-in nor MinIO produces on demand.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_s3::S3Backend;
use tierkv_store::{Backend, BackendError, Condition, ListStart, Priority, PutOutcome};
use tokio::time::{sleep, timeout};

use crate::mock::{MockServer, create_response};
use crate::{connect_store, create_config, get_check_error};

async fn connect_to_fixed_reply(
    status: u16,
    headers: &'static [(&'static str, &'static str)],
    body: &'static str,
) -> (Arc<S3Backend>, tierkv_store::Store) {
    let server = MockServer::start(move |_| create_response(status, headers, body)).await;
    connect_store(create_config("s3://bucket", &server.endpoint)).await
}

#[tokio::test]
async fn only_no_such_key_means_absent() {
    for (status, body) in [
        (404, "<html>Not Found</html>"),
        (404, "<Error><Code>NoSuchBucket</Code></Error>"),
        (403, "<Error><Code>AccessDenied</Code></Error>"),
    ] {
        let (backend, _) = connect_to_fixed_reply(status, &[], body).await;
        let error = backend.get("key").await.unwrap_err();
        assert!(matches!(error, BackendError::Failed(_) | BackendError::Denied(_)), "{body}");
    }
}

#[tokio::test]
async fn invalid_success_is_not_an_empty_listing_or_a_deletion() {
    for body in [
        "",
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>",
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents>",
    ] {
        let (backend, _) = connect_to_fixed_reply(200, &[], body).await;
        assert!(
            matches!(backend.list("", &ListStart::FirstKey).await, Err(BackendError::Failed(_))),
            "{body}"
        );
        assert!(
            matches!(backend.delete(&["a".into()]).await, Err(BackendError::Failed(_))),
            "{body}"
        );
    }
}

#[tokio::test]
async fn deletion_is_reported_per_key() {
    let body = "<DeleteResult><Deleted><Key>a</Key></Deleted><Error><Key>b</Key><Code>InternalError</Code></Error><Deleted><Key>c</Key></Deleted></DeleteResult>";
    let (backend, _) = connect_to_fixed_reply(200, &[], body).await;
    assert_eq!(backend.delete(&["a", "b", "c"].map(String::from)).await.unwrap(), ["a", "c"]);
}

#[tokio::test]
async fn slow_down_for_one_key_throttles_the_deletion() {
    let body = "<DeleteResult><Deleted><Key>a</Key></Deleted><Error><Key>b</Key><Code>SlowDown</Code></Error></DeleteResult>";
    let (backend, _) = connect_to_fixed_reply(200, &[], body).await;
    assert_eq!(backend.delete(&["a", "b"].map(String::from)).await, Err(BackendError::Throttled));
}

#[tokio::test]
async fn archived_object_is_not_blamed_on_the_credentials() {
    let body = "<Error><Code>InvalidObjectState</Code></Error>";
    let (backend, _) = connect_to_fixed_reply(403, &[], body).await;
    let message = backend.get("key").await.unwrap_err().to_string();
    assert!(message.contains("is archived") && !message.contains("credentials"), "{message}");
}

#[tokio::test]
async fn delete_marker_reveals_suspended_versioning() {
    let body = "<DeleteResult><Deleted><Key>a</Key><DeleteMarker>true</DeleteMarker><DeleteMarkerVersionId>null</DeleteMarkerVersionId></Deleted></DeleteResult>";
    let (backend, _) = connect_to_fixed_reply(200, &[], body).await;
    assert_eq!(backend.delete(&["a".into()]).await.unwrap(), ["a"]);
    assert!(backend.is_versioned());
}

#[tokio::test]
async fn range_from_another_offset_is_refused() {
    let (backend, _) = connect_to_fixed_reply(206, &[("content-range", "bytes 0-1/9")], "ab").await;
    assert!(matches!(backend.get_range("key", 2..4).await, Err(BackendError::Failed(_))));
}

#[tokio::test]
async fn wrong_checksum_is_no_proof_and_a_version_id_is_noticed() {
    let headers = &[
        ("etag", "\"1\""),
        ("x-amz-checksum-crc64nvme", "AAAAAAAAAAE="),
        ("x-amz-version-id", "3"),
    ];
    let (_, store) = connect_to_fixed_reply(200, headers, "").await;
    assert!(!store.is_bucket_versioned());
    let outcome = store.put_once("key", "x".into(), Condition::None).await;
    assert_eq!(outcome, PutOutcome::Stored { etag: "\"1\"".into(), is_proven: false });
    assert!(store.is_bucket_versioned());
}

#[tokio::test]
async fn wrong_region_error_names_the_right_one_on_one_line() {
    let body = "<Error><Code>PermanentRedirect</Code><Message>first\nsecond</Message></Error>";
    let headers = [("x-amz-bucket-region", "eu-west-2")];
    let server = MockServer::start(move |_| create_response(301, &headers, body)).await;
    let message = get_check_error(create_config("s3://bucket", &server.endpoint)).await;
    assert!(message.contains("set AWS_REGION to eu-west-2"), "{message}");
}

#[tokio::test]
async fn check_refuses_a_store_that_ignores_conditions() {
    let server =
        MockServer::start(|_| create_response(200, &[("etag", "\"1\"")], "<DeleteResult/>")).await;
    let message = get_check_error(create_config("s3://bucket", &server.endpoint)).await;
    assert!(message.contains("does not enforce conditional writes"), "{message}");
}

#[tokio::test]
async fn check_refuses_a_store_that_echoes_checksums() {
    const NAME: &str = "x-amz-checksum-crc64nvme";
    let server = MockServer::start(|request| {
        let checksum = request.headers().get(NAME).map_or("", |value| value.to_str().unwrap());
        create_response(200, &[("etag", "\"1\""), (NAME, checksum)], "<DeleteResult/>")
    })
    .await;
    let message = get_check_error(create_config("s3://bucket", &server.endpoint)).await;
    assert!(message.contains("confirms a wrong upload checksum"), "{message}");
}

#[tokio::test]
async fn connections_are_reused_also_after_errors() {
    let server =
        MockServer::start(|_| create_response(503, &[], "<Error><Code>SlowDown</Code></Error>"))
            .await;
    let (backend, _) = connect_store(create_config("s3://bucket", &server.endpoint)).await;
    for _ in 0..100 {
        assert_eq!(backend.get("key").await, Err(BackendError::Throttled));
    }
    assert!(server.connection_count.load(Ordering::Relaxed) <= 3);
}

#[tokio::test]
async fn read_succeeds_after_all_pooled_connections_go_silent() {
    let server = MockServer::start(|_| create_response(200, &[("etag", "\"1\"")], "content")).await;
    let (backend, store) = connect_store(create_config("s3://bucket", &server.endpoint)).await;
    let mut requests = tokio::task::JoinSet::new();
    for backend in std::iter::repeat_n(backend, 100) {
        requests.spawn(async move { backend.get("key").await.unwrap() });
    }
    requests.join_all().await;
    let connection_count = server.connection_count.load(Ordering::Relaxed);
    assert!(
        connection_count > 40,
        "retries and hedges could exhaust {connection_count} connections"
    );
    server.silent_count.store(connection_count, Ordering::Relaxed);
    assert_eq!(store.get_object("key", Priority::Read).await.unwrap().bytes, "content");
    assert_eq!(store.get_statistics().timeouts_total, 0, "no hedge used a new connection");
}

/// Sends `request_count` concurrent requests, and returns how many are answered within 3 s.
async fn count_replies(backend: &Arc<S3Backend>, request_count: usize) -> usize {
    let mut requests = tokio::task::JoinSet::new();
    for backend in std::iter::repeat_n(backend.clone(), request_count) {
        requests.spawn(async move { timeout(Duration::from_secs(3), backend.get("key")).await });
    }
    requests.join_all().await.iter().filter(|reply| matches!(reply, Ok(Ok(_)))).count()
}

#[tokio::test]
async fn requests_use_the_accepted_connections_of_a_store_that_accepts_no_more() {
    let server = MockServer::start(|_| create_response(200, &[("etag", "\"1\"")], "content")).await;
    server.max_connection_count.store(4, Ordering::Relaxed);
    let (backend, _) = connect_store(create_config("s3://bucket", &server.endpoint)).await;
    let first_count = count_replies(&backend, 50).await;
    assert!((4..25).contains(&first_count), "{first_count} of 50 requests were answered");
    let second_count = count_replies(&backend, 50).await;
    assert!(second_count > 25, "{second_count} of 50 repeated requests were answered");
}

/// Known issue: journal/bugs/slow-accepts-stop-writes.md
#[tokio::test]
#[should_panic(expected = "requests of a later burst were answered")]
async fn known_bug_later_burst_uses_the_accepted_connections() {
    let server = MockServer::start(|_| create_response(200, &[("etag", "\"1\"")], "content")).await;
    server.max_connection_count.store(4, Ordering::Relaxed);
    let (backend, _) = connect_store(create_config("s3://bucket", &server.endpoint)).await;
    // The limit of a starting process ends after 10 s.
    sleep(Duration::from_secs(11)).await;
    let reply_count = count_replies(&backend, 100).await;
    assert!(reply_count > 50, "{reply_count} of 100 requests of a later burst were answered");
}
