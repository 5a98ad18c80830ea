use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tierkv_store::{
    DamageEvidence, Download, Fault, FaultRule, Method, Priority, Store, StoreError,
};
use tokio::time::Instant;

use crate::{KEY, create_content, create_store};

async fn read_verified(store: &Store, range: Range<usize>) -> Result<Bytes, StoreError> {
    let expected = create_content(range.end).slice(range.clone());
    let range = range.start as u64..range.end as u64;
    store.get_range(KEY, range, Priority::Read, None, |bytes| bytes == expected).await
}

#[tokio::test(start_paused = true)]
async fn damaged_downloads_are_fetched_again_and_never_count_as_corruption() {
    for fault in [Fault::FlipDownload, Fault::TruncateDownload] {
        let (backend, store) = create_store(1);
        backend.write_object(KEY, create_content(1000));
        backend.set_faults([FaultRule::new(fault).with_count(4)]);
        assert_eq!(read_verified(&store, 10..900).await, Ok(create_content(900).slice(10..)));
        backend.set_faults([fault.into()]);
        assert!(matches!(
            read_verified(&store, 10..900).await,
            Err(StoreError::Unavailable { .. })
        ));
    }
}

#[tokio::test(start_paused = true)]
async fn corrupt_short_and_missing_objects_are_distinct_errors() {
    let (backend, store) = create_store(2);
    assert_eq!(read_verified(&store, 0..10).await, Err(StoreError::NotFound { key: KEY.into() }));
    backend.write_object(KEY, create_content(1000));
    backend.corrupt_object(KEY, 5);
    assert!(!backend.read_object(KEY).unwrap().is_etag_md5());
    for range in [0..10, 990..1010, 2000..2010] {
        let (start, end) = (range.start as u64, range.end as u64);
        let expected = StoreError::Corrupt { key: KEY.into(), start, end };
        assert_eq!(read_verified(&store, range).await, Err(expected));
    }
    assert!(read_verified(&store, 6..1000).await.is_ok());
}

#[tokio::test(start_paused = true)]
async fn cold_read_fails_within_two_seconds_in_an_outage() {
    for fault in [Fault::Unavailable, Fault::Timeout] {
        let (backend, store) = create_store(3);
        backend.write_object(KEY, create_content(100));
        backend.set_faults([fault.into()]);
        let start = Instant::now();
        assert!(matches!(read_verified(&store, 0..10).await, Err(StoreError::Unavailable { .. })));
        assert!(start.elapsed() < Duration::from_secs(2));
        assert!(backend.get_statistics().get_request_count(Method::Get) <= 8);
    }
}

#[tokio::test(start_paused = true)]
async fn denied_request_is_not_retried_and_affects_only_its_client() {
    let (backend, store) = create_store(4);
    backend.write_object(KEY, "x");
    let other_store = backend.create_client().create_store(&tierkv_runtime::Env::for_test(4));
    backend.set_client_faults([Fault::Denied.into()]);
    assert!(matches!(
        store.get_object(KEY, Priority::Commit).await,
        Err(StoreError::Denied { .. })
    ));
    assert_eq!(store.get_statistics().gets_total, 1);
    assert_eq!(other_store.get_object(KEY, Priority::Commit).await.unwrap().bytes, "x");
}

/// A range of 16 bytes can have only 128 different flipped bits, so some downloads are equal.
#[tokio::test(start_paused = true)]
async fn chance_repeats_of_a_damaged_download_are_not_corruption() {
    let (backend, store) = create_store(1);
    backend.write_object("object", vec![0; 16]);
    backend.set_faults([FaultRule::new(Fault::FlipDownload)]);
    for _ in 0..3000 {
        let result =
            store.get_range("object", 0..16, Priority::Read, None, |bytes| bytes == [0; 16]);
        assert!(matches!(result.await, Err(StoreError::Unavailable { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn wrong_replies_are_retried_and_their_errors_end_with_the_fault() {
    for fault in [Fault::NotFound, Fault::RepeatedFlipDownload] {
        let (backend, store) = create_store(5);
        backend.write_object(KEY, create_content(100));
        let read_object = || {
            store.get_verified_object(KEY, Priority::Commit, |object| {
                object.bytes == create_content(100)
            })
        };
        backend.set_faults([FaultRule::new(fault).with_count(3)]);
        assert_eq!(read_verified(&store, 0..10).await, Ok(create_content(10)));
        backend.set_faults([FaultRule::new(fault).with_count(3)]);
        assert!(matches!(read_object().await, Ok(Download::Intact(_))));

        backend.set_faults([fault.into()]);
        let results = (fault, read_verified(&store, 0..10).await, read_object().await);
        assert!(matches!(
            results,
            (Fault::NotFound, Err(StoreError::NotFound { .. }), Ok(Download::NotFound))
                | (
                    Fault::RepeatedFlipDownload,
                    Err(StoreError::Corrupt { .. }),
                    Ok(Download::Invalid(_))
                )
        ));

        backend.clear_faults();
        assert_eq!(read_verified(&store, 0..10).await, Ok(create_content(10)));
        assert!(matches!(read_object().await, Ok(Download::Intact(_))));
    }
}

#[test]
fn damage_is_confirmed_only_by_failures_throughout_the_confirmation_time() {
    let (start, minute) = (Instant::now(), Duration::from_secs(60));
    let mut evidence = DamageEvidence::new(360 * minute, start);
    let mut paused_evidence = evidence;
    for minute_count in 1..=360 {
        assert!(!evidence.is_confirmed());
        evidence.record_failure(start + minute_count * minute);
        paused_evidence.record_failure(start + 10_000 * minute);
    }
    assert!(evidence.is_confirmed());
    assert!(!paused_evidence.is_confirmed());
}
