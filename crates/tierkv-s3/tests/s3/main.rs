//! Tests of `S3Backend` against the stand-in, MinIO and scripted servers, all on loopback.

mod credential_chain;
mod lifecycle;
mod minio;
mod mock;
mod replies;
mod stand_in;

use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use tierkv_runtime::Env;
use tierkv_s3::{S3Backend, S3Config, check_store};
use tierkv_store::{
    Backend, Condition, ListStart, Priority, PutOutcome, Store, StoreConfig, StoreError,
    UploadProof,
};
use tierkv_testkit::launcher::{ACCESS_KEY, SECRET_KEY};

/// Set in a child process of the test binary, to the endpoint that it must use.
const CHILD_ENDPOINT_VARIABLE: &str = "TIERKV_TEST_CHILD_ENDPOINT";

fn create_config(store_url: &str, endpoint: &str) -> S3Config {
    S3Config::new(store_url, Some(endpoint))
        .unwrap()
        .with_static_credentials(ACCESS_KEY, SECRET_KEY)
}

async fn connect_store(config: S3Config) -> (Arc<S3Backend>, Store) {
    let backend = Arc::new(S3Backend::connect(config).await.unwrap());
    // A loaded machine must not turn a slow reply into a timeout.
    let config = StoreConfig {
        read_timeout: std::time::Duration::from_secs(30).into(),
        ..Default::default()
    };
    (backend.clone(), Store::new(Env::for_current_runtime(), backend, config))
}

async fn get_check_error(config: S3Config) -> String {
    let (backend, _) = connect_store(config).await;
    let message = check_store(&Env::for_current_runtime(), &backend).await.unwrap_err().to_string();
    assert!(!message.contains('\n') && !message.contains(SECRET_KEY), "{message}");
    message
}

/// Runs the test `test_name` again in a process that has no variables but `variables`.
///
/// The instance metadata client is disabled, and also pointed at `endpoint`, so that it cannot reach
/// the real address even if `variables` enables it.
fn run_child_test(test_name: &str, endpoint: &str, variables: &[(&str, &str)]) {
    let home_directory = tempfile::tempdir().unwrap();
    let output = Command::new(std::env::current_exe().unwrap())
        .args([test_name, "--exact", "--include-ignored"])
        .env_clear()
        .env("HOME", home_directory.path())
        .env("AWS_EC2_METADATA_DISABLED", "true")
        .envs(variables.iter().copied())
        .env("AWS_EC2_METADATA_SERVICE_ENDPOINT", endpoint)
        .env(CHILD_ENDPOINT_VARIABLE, endpoint)
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && stdout.contains("1 passed"), "{stdout}");
}

/// Exercises every operation on an empty prefix.
async fn check_all_operations(config: S3Config) {
    let (backend, store) = connect_store(config).await;
    let report = check_store(&Env::for_current_runtime(), &backend).await.unwrap();
    assert_eq!(report.upload_proof, UploadProof::Crc64);
    backend.update_lifecycle_state().await.unwrap();
    assert!(store.probe_clock_condition().await);
    assert_eq!(store.list_all("", Priority::Commit).await.unwrap(), []);
    let now_ms = store.read_validated_time_ms().await.unwrap();

    let key = "a00001/table/x y+&<é";
    let content: Bytes = (0..3_000_000u32).map(|index| (index % 251) as u8).collect();
    // The second call gets 412, and proves the object by HEAD.
    for _ in 0..2 {
        store.create(key, content.clone(), Priority::Compaction).await.unwrap();
    }
    let other_content = store.create(key, content.slice(1..), Priority::Compaction).await;
    assert_eq!(other_content, Err(StoreError::Damaged { key: key.into() }));
    let read = |key, range| store.get_range(key, range, Priority::Read, None, |_| true);
    assert_eq!(read(key, 1000..5096).await.unwrap(), content.slice(1000..5096));
    assert_eq!(read(key, 0..3_000_000).await.unwrap(), content);
    for range in [2_999_999..3_000_001, 4_000_000..4_000_001] {
        assert!(matches!(read(key, range).await, Err(StoreError::Corrupt { .. })));
    }
    assert!(matches!(read("absent", 0..1).await, Err(StoreError::NotFound { .. })));
    assert!(matches!(
        store.get_etag("absent", Priority::Read).await,
        Err(StoreError::NotFound { .. })
    ));

    let outcome = store.put_once("empty", Bytes::new(), Condition::IfAbsent).await;
    let PutOutcome::Stored { etag, is_proven: true } = outcome else { panic!("{outcome:?}") };
    assert_eq!(store.get_etag("empty", Priority::Commit).await.unwrap(), etag);
    assert_eq!(store.get_object("empty", Priority::Commit).await.unwrap().etag, etag);

    let entries = store.list_all("a00001/", Priority::Commit).await.unwrap();
    assert_eq!((entries.len(), entries[0].key.as_str(), entries[0].length), (1, key, 3_000_000));
    assert!(entries[0].modified_unix_ms.abs_diff(now_ms) < 120_000);
    let page = backend.list("", &ListStart::AfterKey("b".into())).await.unwrap();
    assert!(page.entries.iter().map(|entry| &entry.key).eq(["empty"]));
    let mut keys = [key, "absent", "empty"].map(String::from);
    let mut deleted_keys = store.delete(&keys).await.unwrap();
    keys.sort();
    deleted_keys.sort();
    assert_eq!(deleted_keys, keys);
    assert_eq!(store.list_all("", Priority::Commit).await.unwrap(), []);
}
