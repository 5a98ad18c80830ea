//! Buckets that releases wrote must stay readable. See `tests/compatibility/README.md`.
//!
//! Time is simulated and starts when the bucket was written, so the real date does not matter.

pub mod backed_up;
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

fn list_releases() -> Vec<PathBuf> {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../tests/compatibility");
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_dir()).collect()
}

/// `allowed_replies` are separated by `|`. An error is given by its code.
fn is_expected_reply(allowed_replies: &str, reply: &str) -> bool {
    let code = reply.split(' ').next().filter(|code| code.starts_with('-'));
    allowed_replies.split('|').any(|allowed| allowed == code.unwrap_or(reply))
}

fn store_objects(backend: &MemoryBackend, directory: &Path) {
    for key in backend.list_keys("") {
        let path = directory.join(&key);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, backend.read_object(&key).unwrap().bytes).unwrap();
    }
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
            // Releases up to 0.2.0 answered APPLIED for a request ID whose reply was erased.
            let allowed_replies = columns[column].replace("-APPLIED", "-EXPIREDID");
            assert!(is_expected_reply(&allowed_replies, &reply), "at {age:?}, {line}: {reply}");
        }
        tokio::time::sleep(Duration::from_secs(300)).await;
        node.cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn every_key_of_every_released_bucket_is_readable_at_any_later_date() {
    let directories = list_releases();
    assert!(directories.iter().any(|path| path.ends_with("0.1.0")));
    for directory in directories {
        for (age, column) in [(HOUR, 1), (30 * 24 * HOUR, 2), (100 * 365 * 24 * HOUR, 2)] {
            check_release(&directory, age, column).await;
        }
    }
}
