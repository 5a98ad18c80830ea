//! Buckets with a backup, collections, scripts, a snapshot, a drop and erase blocks.

mod generator;
pub mod tools;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use tierkv_admin::{Problem, RestoreOptions};
use tierkv_cluster::upgrade_cluster;
use tierkv_format::FeatureSet;
use tierkv_runtime::Env;

use self::tools::BucketPair;
use super::{EXPECTED_FILE_NAME, HOUR, is_expected_reply, list_releases, load_objects};
use crate::harness::{Deployment, Node};

const DIRECTORY_NAME: &str = "backed-up";
/// The keys that no bug of a release has touched.
const INTACT_GROUP: &str = "intact";
/// Long keys, whose re-creation 0.3.0 logged as an edit of their tombstone.
const RECREATED_GROUP: &str = "recreated";
/// A request for which 0.3.0 recorded `OOM`.
const OOM_GROUP: &str = "recorded-oom";

/// The value is the column of the expected replies.
#[derive(Clone, Copy, Debug)]
enum State {
    Stored = 2,
    Promoted = 3,
    Restored = 4,
}

struct Fixture<'a> {
    directory: &'a Path,
    group: &'a str,
}

impl Fixture<'_> {
    async fn load_buckets(&self) -> BucketPair {
        let pair = BucketPair::new(Env::for_test(1));
        load_objects(&pair.source.backend, &self.directory.join("bucket"), "");
        load_objects(&pair.backup.backend, &self.directory.join("backup"), "");
        tokio::time::advance(HOUR).await;
        pair
    }

    async fn check_replies(&self, node: &Node, state: State) {
        let expected = fs::read_to_string(self.directory.join(EXPECTED_FILE_NAME)).unwrap();
        let mut rows =
            Vec::from_iter(expected.lines().map(|line| Vec::from_iter(line.split('\t'))));
        rows.retain(|row| row[0] == self.group);
        assert!(!rows.is_empty(), "no line has the group {}", self.group);
        let mut wrong_replies = Vec::new();
        for row in rows.iter().filter(|row| !row[state as usize].is_empty()) {
            let reply = node.connect().call(row[1]).await;
            if !is_expected_reply(row[state as usize], &reply) {
                wrong_replies.push(format!("{:.60}: {reply}", row[1]));
            }
        }
        assert!(wrong_replies.is_empty(), "wrong reply, {state:?}: {wrong_replies:#?}");
    }

    /// Checks the stored objects, then those that this version has rewritten, then the upgraded ones.
    async fn check_bucket(&self, pair: &BucketPair, deployment: &Deployment, state: State) {
        let expected = fs::read_to_string(self.directory.join(EXPECTED_FILE_NAME)).unwrap();
        let lost_key_count = expected.lines().filter(|line| line.contains("\t-CORRUPT")).count();
        for pass in 0..3 {
            let admin = pair.open_admin(deployment).await;
            let report = admin.verify(&[]).await.unwrap();
            assert_eq!(report.count_damaged_objects(), lost_key_count);
            assert!(report.findings.iter().all(|finding| finding.problem == Problem::LostEdit));
            let [node] = deployment.start_nodes().await;
            self.check_replies(&node, state).await;
            if pass == 1 {
                upgrade_cluster(&admin.env, &admin.store, FeatureSet::STABLE).await.unwrap();
            }
            tokio::time::sleep(Duration::from_secs(300)).await;
            node.cluster.shut_down().await;
        }
    }

    async fn check_all_uses(&self) {
        let pair = self.load_buckets().await;
        self.check_bucket(&pair, &pair.source, State::Stored).await;

        let pair = self.load_buckets().await;
        pair.promote_backup().await;
        self.check_bucket(&pair, &pair.backup, State::Promoted).await;

        // The stored backup continues, and journals a delete.
        let pair = self.load_buckets().await;
        let [node] = pair.source.start_nodes().await;
        assert_eq!(node.connect().call("SET later 1").await, "+OK");
        pair.run_pass().await.unwrap();
        assert_eq!(node.connect().call("DEL later").await, ":1");
        node.cluster.shut_down().await;
        pair.promote_backup().await;
        let [node] = pair.backup.start_nodes().await;
        assert_eq!(node.connect().call("GET later").await, "$null");
        self.check_replies(&node, State::Stored).await;
        node.cluster.shut_down().await;

        let pair = self.load_buckets().await;
        let ([node], admin) =
            (pair.source.start_nodes().await, pair.open_admin(&pair.source).await);
        let snapshot_id = admin.list_snapshots().await.unwrap()[0].id;
        let options = RestoreOptions { snapshot_id, ..RestoreOptions::default() };
        admin.apply_restore(&options, &node).await.unwrap();
        self.check_replies(&node, State::Restored).await;
        node.cluster.shut_down().await;
    }
}

async fn check_releases(group: &str) {
    let mut directories: Vec<PathBuf> =
        list_releases().iter().map(|release| release.join(DIRECTORY_NAME)).collect();
    directories.retain(|directory| directory.is_dir());
    assert!(directories.iter().any(|directory| directory.ends_with("0.3.0/backed-up")));
    for directory in &directories {
        Fixture { directory, group }.check_all_uses().await;
    }
}

#[tokio::test(start_paused = true)]
async fn released_buckets_and_backups_are_served_promoted_and_restored() {
    check_releases(INTACT_GROUP).await;
}

#[tokio::test(start_paused = true)]
async fn long_keys_that_a_release_recreated_are_readable() {
    check_releases(RECREATED_GROUP).await;
}

#[tokio::test(start_paused = true)]
async fn passes_and_receipts_resume_once_a_lost_key_is_replaced() {
    let releases = list_releases();
    let release = releases.iter().find(|release| release.ends_with("0.3.0")).unwrap();
    let directory = &release.join(DIRECTORY_NAME);
    let expected = fs::read_to_string(directory.join(EXPECTED_FILE_NAME)).unwrap();
    let line = expected.lines().find(|line| line.contains("\t-CORRUPT")).unwrap();
    let lost_key = line.split(['\t', ' ']).nth(2).unwrap();
    for remedy in [format!("ERASE {lost_key}"), format!("SET {lost_key} new")] {
        let mut pair = Fixture { directory, group: RECREATED_GROUP }.load_buckets().await;
        let erasure_deadline = Duration::from_secs(60);
        pair.source.engine_config.default_settings.erasure_deadline = erasure_deadline;
        pair.source.engine_config.late_upload_window = Duration::ZERO;
        let [node] = pair.source.start_nodes().await;
        let neighbor_key = format!("{{{lost_key}}}:neighbor");
        assert_eq!(node.connect().call(&format!("SET {neighbor_key} 1")).await, "+OK");
        let receipt = node.connect().call(&format!("ERASE {neighbor_key}")).await;
        let query = format!("ERASURE {neighbor_key} {}", &receipt[1..]);
        // The erasure merges the lost edit into a table that the backup lacks.
        tokio::time::sleep(erasure_deadline).await;
        let error = format!("{:#}", pair.run_pass().await.unwrap_err());
        assert!(error.contains("overwrite or erase each key"), "{error}");
        assert_eq!(node.connect().call(&query).await, "+pending");

        let reply = node.connect().call(&remedy).await;
        assert!(!reply.starts_with('-'), "{reply}");
        for _ in 0..8 {
            pair.run_pass().await.unwrap();
            tokio::time::sleep(erasure_deadline / 8).await;
        }
        assert_eq!(node.connect().call(&query).await, "+complete");
        node.cluster.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn request_with_a_stored_oom_applies_once() {
    check_releases(OOM_GROUP).await;
}

/// With `TIERKV_BACKED_UP_OUTPUT` set to a new directory, the buckets are kept there.
#[tokio::test(start_paused = true)]
async fn backed_up_bucket_of_this_version_is_written_and_readable() {
    let temporary_directory = tempfile::tempdir().unwrap();
    let directory = &std::env::var_os("TIERKV_BACKED_UP_OUTPUT")
        .map_or_else(|| temporary_directory.path().join(DIRECTORY_NAME), Into::into);
    fs::create_dir(directory).expect("a released bucket is never overwritten");
    generator::write_buckets(directory).await;
    Fixture { directory, group: INTACT_GROUP }.check_all_uses().await;
}
