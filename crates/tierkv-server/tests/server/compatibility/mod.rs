//! Buckets that releases wrote must stay readable. See `tests/compatibility/README.md`.
//!
//! Time is simulated and starts when the bucket was written, so the real date does not matter.

mod generator;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tierkv_cluster::upgrade_cluster;
use tierkv_format::FeatureSet;
use tierkv_runtime::Env;
use tierkv_store::MemoryBackend;

use crate::harness::Deployment;

const HOUR: Duration = Duration::from_secs(60 * 60);
const EXPECTED_FILE_NAME: &str = "expected.tsv";

fn get_releases_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/compatibility")
}

fn load_objects(backend: &MemoryBackend, directory: &Path, prefix: &str) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let key = format!("{prefix}{}", entry.file_name().display());
        if entry.path().is_dir() {
            load_objects(backend, &entry.path(), &format!("{key}/"));
        } else {
            backend.write_object(&key, fs::read(entry.path()).unwrap());
        }
    }
}

/// Opens a copy of the bucket at `age`, and checks `column` of the expected replies: first on the
/// stored objects, then on those that this version has rewritten, and then after `tierkv upgrade`.
async fn check_release(release_directory: &Path, age: Duration, column: usize) {
    let deployment = Deployment { env: Some(Env::for_test(1)), ..Deployment::default() };
    load_objects(&deployment.backend, &release_directory.join("bucket"), "");
    let expected = fs::read_to_string(release_directory.join(EXPECTED_FILE_NAME)).unwrap();
    tokio::time::advance(age).await;
    for pass in 0..4 {
        let [node] = deployment.start_nodes().await;
        if pass == 2 {
            let env = Env::for_test(2);
            let store = deployment.backend.create_store(&env);
            upgrade_cluster(&env, &store, FeatureSet::STABLE).await.unwrap();
        }
        let mut client = node.connect();
        for line in expected.lines() {
            let columns: Vec<&str> = line.split('\t').collect();
            let reply = client.call(columns[0]).await;
            let code = reply.split(' ').next().filter(|code| code.starts_with('-'));
            let is_expected = |allowed| allowed == code.unwrap_or(&reply);
            // Releases up to 0.2.0 answered APPLIED for a request ID whose reply was erased.
            let allowed_replies = columns[column].replace("-APPLIED", "-EXPIREDID");
            assert!(allowed_replies.split('|').any(is_expected), "at {age:?}, {line}: {reply}");
        }
        tokio::time::sleep(Duration::from_secs(300)).await;
        node.cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_key_of_every_released_bucket_is_readable_at_any_later_date() {
    let entries = fs::read_dir(get_releases_directory()).unwrap();
    let mut directories: Vec<_> = entries.map(|entry| entry.unwrap().path()).collect();
    directories.retain(|path| path.is_dir());
    assert!(directories.iter().any(|path| path.ends_with("0.1.0")));
    for directory in directories {
        for (age, column) in [(HOUR, 1), (30 * 24 * HOUR, 2), (100 * 365 * 24 * HOUR, 2)] {
            check_release(&directory, age, column).await;
        }
    }
}
