use std::sync::{Arc, Mutex};
use std::time::Duration;

use tierkv_store::{
    Condition, Download, Fault, FaultRule, Latency, Method, Mutation, Priority, PutOutcome, Store,
    StoreError,
};
use tokio::time::{sleep, timeout};

use crate::{KEY, create_content, create_store};

const DIGEST_COMBINATIONS: [(bool, bool); 4] =
    [(true, true), (true, false), (false, true), (false, false)];

#[tokio::test(start_paused = true)]
async fn create_reads_back_only_when_no_digest_proves_the_upload() {
    for (has_crc64, has_md5_etag) in DIGEST_COMBINATIONS {
        let (backend, store) = create_store(1);
        backend.set_digests(has_crc64, has_md5_etag);
        store.create(KEY, create_content(100), Priority::Commit).await.unwrap();
        let get_count = backend.get_statistics().get_request_count(Method::Get);
        assert_eq!(get_count, u64::from(!has_crc64 && !has_md5_etag));
    }
}

#[tokio::test(start_paused = true)]
async fn create_reports_every_damaged_upload() {
    for (has_crc64, has_md5_etag) in DIGEST_COMBINATIONS {
        for is_acknowledged in [true, false] {
            for fault in
                [Fault::TornWrite { is_acknowledged }, Fault::FlipUpload { is_acknowledged }]
            {
                let (backend, store) = create_store(2);
                backend.set_digests(has_crc64, has_md5_etag);
                backend.set_faults([FaultRule::new(fault).with_count(1)]);
                let result = store.create(KEY, create_content(100), Priority::Commit).await;
                assert_eq!(result, Err(StoreError::Damaged { key: KEY.into() }), "{fault:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn create_survives_each_transient_fault() {
    let delayed_apply = Fault::DelayedApply(Duration::from_millis(5));
    for fault in
        [Fault::Unavailable, Fault::Timeout, Fault::Conflict, Fault::LostAck, delayed_apply]
    {
        for priority in [Priority::Commit, Priority::Compaction] {
            let (backend, store) = create_store(3);
            backend.set_faults([FaultRule::new(fault).with_count(1)]);
            assert_eq!(store.create(KEY, create_content(100), priority).await, Ok(()), "{fault:?}");
            assert_eq!(backend.read_object(KEY).unwrap().bytes, create_content(100));
            assert_eq!(backend.get_statistics().get_fault_count(fault.get_name()), 1);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn successful_create_is_never_undone_under_random_faults() {
    let (backend, store) = create_store(4);
    backend.set_latency(Latency::S3);
    let faults = [
        Fault::Unavailable,
        Fault::Timeout,
        Fault::LostAck,
        Fault::DelayedApply(Duration::from_secs(3)),
        Fault::TornWrite { is_acknowledged: true },
        Fault::FlipUpload { is_acknowledged: false },
        Fault::FlipDownload,
    ];
    backend.set_faults(faults.map(|fault| FaultRule::new(fault).with_probability(0.1)));
    let mut created_keys = Vec::new();
    for index in 0..1000 {
        let (has_crc64, has_md5_etag) = DIGEST_COMBINATIONS[index % 4];
        backend.set_digests(has_crc64, has_md5_etag);
        let key = format!("n/log/{index}");
        if store.create(&key, create_content(64), Priority::Commit).await.is_ok() {
            created_keys.push(key);
        }
    }
    sleep(Duration::from_secs(10)).await;
    assert!((600..950).contains(&created_keys.len()), "{} created", created_keys.len());
    for key in created_keys {
        assert_eq!(backend.read_object(&key).unwrap().bytes, create_content(64));
    }
}

#[tokio::test(start_paused = true)]
async fn put_once_sends_one_request_and_reports_its_outcome() {
    let (backend, store) = create_store(5);
    let put = |condition| store.put_once(KEY, create_content(50), condition);
    assert_eq!(put(Condition::IfMatch("\"0\"".into())).await, PutOutcome::Rejected);
    let PutOutcome::Stored { etag, is_proven: true } = put(Condition::IfAbsent).await else {
        panic!("expected a proven upload");
    };
    assert_eq!(store.get_etag(KEY, Priority::Read).await, Ok(etag.clone()));
    assert_eq!(put(Condition::IfAbsent).await, PutOutcome::Rejected);
    assert_eq!(put(Condition::IfMatch("\"0\"".into())).await, PutOutcome::Rejected);
    for fault in [Fault::LostAck, Fault::Timeout, Fault::Conflict] {
        backend.set_faults([fault.into()]);
        assert!(matches!(put(Condition::IfMatch(etag.clone())).await, PutOutcome::Unknown(_)));
    }
    backend.set_faults([Fault::TornWrite { is_acknowledged: true }.into()]);
    let outcome = put(Condition::IfMatch(etag)).await;
    assert!(matches!(outcome, PutOutcome::Stored { is_proven: false, .. }));
    assert!(store.get_object(KEY, Priority::Commit).await.unwrap().is_etag_md5());
    assert_eq!(backend.get_statistics().get_request_count(Method::Put), 8);
}

#[tokio::test(start_paused = true)]
async fn writes_apply_late_after_an_error_or_a_cancellation() {
    let (backend, store) = create_store(6);
    let mutated_keys = Arc::new(Mutex::new(Vec::new()));
    let recorded_keys = mutated_keys.clone();
    backend.set_observer(move |mutation, objects| {
        let Mutation::Put { key } = mutation else { panic!("expected a PUT") };
        assert!(objects.read_object(key).is_some());
        recorded_keys.lock().unwrap().push(key.to_owned());
    });
    backend.set_faults([Fault::DelayedApply(Duration::from_secs(60)).into()]);
    store.put_once("delayed", create_content(1), Condition::None).await;
    backend.set_faults([Fault::Latency(Duration::from_secs(30)).into()]);
    let put = store.put_once("cancelled", create_content(1), Condition::None);
    assert!(timeout(Duration::from_secs(1), put).await.is_err());
    assert!(backend.list_keys("").is_empty());
    sleep(Duration::from_secs(60)).await;
    assert_eq!(backend.get_pending_write_count(), 0);
    assert_eq!(*mutated_keys.lock().unwrap(), ["cancelled", "delayed"]);
}

#[tokio::test(start_paused = true)]
async fn listing_and_deletion_span_pages() {
    let (backend, store) = create_store(7);
    let keys: Vec<String> = (0..2500).map(|index| format!("b/{index:04}")).collect();
    for key in keys.iter().map(String::as_str).chain(["a", "c"]) {
        backend.write_object(key, "x");
    }
    assert_eq!(store.list_page("b/", None).await.unwrap().entries.len(), 1000);
    let entries = store.list_all("b/", Priority::Commit).await.unwrap();
    assert!(entries.iter().map(|entry| &entry.key).eq(&keys));
    backend.set_faults([FaultRule::new(Fault::Unavailable).with_key("b/2400")]);
    assert_eq!(store.delete(&keys).await.unwrap(), keys[..2000]);
    backend.clear_faults();
    assert_eq!(store.delete(&keys).await.unwrap(), keys);
    assert_eq!(backend.list_keys(""), ["a", "c"]);
}

/// Uploads 1 MiB log segments from 100 tasks for `seconds`. Returns the bytes in flight at the end.
async fn upload_logs(store: &Store, round_name: &'static str, seconds: u64) -> u64 {
    let content = create_content(1 << 20);
    let mut tasks = tokio::task::JoinSet::new();
    for task_index in 0..100 {
        let (store, content) = (store.clone(), content.clone());
        tasks.spawn(async move {
            for index in 0.. {
                let key = format!("n00001/log/{round_name}-{task_index}-{index}");
                let _ = store.create(&key, content.clone(), Priority::Commit).await;
            }
        });
    }
    sleep(Duration::from_secs(seconds)).await;
    let in_flight_bytes = store.get_statistics().in_flight_bytes;
    let manifest = store.put_once("n00001/manifest/0", content, Condition::None);
    let outcome = timeout(Duration::from_millis(500), manifest).await.unwrap();
    assert!(matches!(outcome, PutOutcome::Stored { .. }));
    in_flight_bytes
}

#[tokio::test(start_paused = true)]
async fn late_log_uploads_reduce_the_bytes_in_flight_and_do_not_delay_manifests() {
    let (backend, store) = create_store(1);
    backend.set_digests(true, false);
    let set_log_latency = |latency_ms| {
        let fault = Fault::Latency(Duration::from_millis(latency_ms));
        backend.set_faults([FaultRule::new(fault).with_key("/log/")]);
    };
    set_log_latency(240);
    assert_eq!(upload_logs(&store, "timely", 1).await, 64 << 20);
    set_log_latency(2000);
    assert!((8 << 20..16 << 20).contains(&upload_logs(&store, "late", 7).await));
}

/// One in eight flips of a one-byte upload hits the bit that each download flips back.
const CANCELLING_FAULTS: [Fault; 2] =
    [Fault::FlipUpload { is_acknowledged: true }, Fault::RepeatedFlipDownload];

#[tokio::test(start_paused = true)]
async fn read_back_that_undoes_the_damage_does_not_overrule_an_md5_etag() {
    for seed in 0..100 {
        let (backend, store) = create_store(seed);
        backend.set_digests(false, true);
        store.create("n/log/intact", create_content(1), Priority::Commit).await.unwrap();
        backend.set_faults(CANCELLING_FAULTS.map(FaultRule::new));
        let result = store.create(KEY, create_content(1), Priority::Commit).await;
        assert_eq!(result, Err(StoreError::Damaged { key: KEY.into() }), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn uploads_resume_after_etags_stop_being_md5() {
    let (backend, store) = create_store(1);
    let mut results = Vec::new();
    for index in 0..40 {
        backend.set_digests(false, index == 0);
        let key = format!("n/log/{index}");
        results.push(store.create(&key, create_content(10), Priority::Commit).await);
    }
    assert!(results[20..].iter().all(Result::is_ok), "{results:?}");
}

#[tokio::test(start_paused = true)]
async fn downloads_that_undo_the_damage_do_not_overrule_the_stored_crc() {
    for (seed, has_md5_etag) in (0..100).zip([true, false].into_iter().cycle()) {
        let (backend, store) = create_store(seed);
        backend.set_digests(true, has_md5_etag);
        backend.set_faults(CANCELLING_FAULTS.map(FaultRule::new));
        store.put_once(KEY, create_content(1), Condition::IfAbsent).await;
        let is_intact = |bytes: &[u8]| bytes == create_content(1);
        let download = store.get_uploaded_object(KEY, Priority::Commit, is_intact).await;
        let is_accepted =
            matches!(download, Ok(Download::Intact(object)) if is_intact(&object.bytes));
        assert!(!is_accepted, "seed {seed}");
    }
}
