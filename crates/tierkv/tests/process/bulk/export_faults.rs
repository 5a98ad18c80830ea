//! `export` on a throttled store, and beside garbage collection.
//! It runs in this process on a copy of the bucket, so that time can be paused.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use tempfile::TempDir;
use tierkv_runtime::Env;
use tierkv_store::{Fault, FaultRule, MemoryBackend};
use tokio::time::sleep;

use super::Fixture;
use crate::harness::Cluster;

const TAG_COUNT: usize = 100;
const KEYS_PER_TAG: usize = 10;
const VALUE_BYTES: usize = 60_000;

type Objects = BTreeMap<String, Bytes>;

impl Fixture {
    fn start_with_one_namespace() -> Self {
        Self { cluster: Cluster::start(1, 1, "--allow-flush"), directory: TempDir::new().unwrap() }
    }

    /// Replaces all rows by ones whose values repeat `digit`. Returns the objects without earlier tables.
    fn replace_rows(&self, digit: usize) -> Objects {
        let (store, value) = (&self.cluster.store, digit.to_string().repeat(VALUE_BYTES));
        let rows = (0..TAG_COUNT * KEYS_PER_TAG)
            .map(|index| format!("{{{}}}{},{value}\n", index / KEYS_PER_TAG, index % KEYS_PER_TAG));
        self.write_file("rows.csv", format!("key,v\n{}", String::from_iter(rows)));
        self.run_command("FLUSHALL");
        let earlier_tables = store.list_keys("/table/");
        self.run_bulk_import("rows.csv --value-column v --undo-flushall");
        let mut objects = store.read_all_objects();
        objects.retain(|key, _| !earlier_tables.contains(key));
        objects
    }

    /// Exports `objects` to the directory `export`, beside `inject_faults`.
    fn export_objects(&self, objects: &Objects, inject_faults: impl AsyncFnOnce(&MemoryBackend)) {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .start_paused(true)
            .build()
            .unwrap();
        let directory = self.directory.path().join("export");
        let ((), summary) = runtime.block_on(async {
            let (env, backend) = (Env::for_test(1), MemoryBackend::new(1));
            write_objects(&backend, objects);
            let store = backend.create_store(&env);
            tokio::join!(
                inject_faults(&backend),
                tierkv_bulk::export_cluster(
                    env,
                    store,
                    tierkv_bulk::ExportOutput::Directory(directory.clone()),
                    Default::default(),
                    None,
                    drop
                )
            )
        });
        assert_eq!(summary.unwrap().key_count as usize, TAG_COUNT * KEYS_PER_TAG);
    }
}

fn write_objects(backend: &MemoryBackend, objects: &Objects) {
    objects.iter().for_each(|(key, bytes)| backend.write_object(key, bytes.clone()));
}

#[test]
fn export_outlasts_a_store_that_refuses_reads() {
    let fixture = Fixture::start_with_one_namespace();
    fixture.export_objects(&fixture.replace_rows(0), async |backend| {
        for fault in
            [Fault::Unavailable, Fault::Throttle { requests_per_second: 1, prefix_depth: Some(0) }]
        {
            backend.set_faults([FaultRule::new(fault).with_key("/table/")]);
            sleep(Duration::from_secs(100)).await;
        }
    });
}

#[test]
fn export_outlasts_its_snapshots_and_splits_no_slot() {
    let fixture = Fixture::start_with_one_namespace();
    let versions = Vec::from_iter((0..5).map(|digit| fixture.replace_rows(digit)));
    fixture.export_objects(&versions[0], async |backend| {
        backend.set_faults([
            FaultRule::new(Fault::Latency(Duration::from_millis(500))).with_key("/table/")
        ]);
        for pair in versions.windows(2) {
            sleep(Duration::from_secs(4)).await;
            write_objects(backend, &pair[1]);
            pair[0]
                .keys()
                .filter(|key| key.contains("/table/"))
                .for_each(|key| _ = backend.remove_object(key));
        }
    });
    let target = Fixture::start();
    target.run_bulk_import(&format!(
        "{}/export --accept-lost-deletes --source-time 2000-01-01T00:00:00Z",
        fixture.directory.path().display()
    ));
    let read_version = |tag| {
        let keys = String::from_iter((0..KEYS_PER_TAG).map(|index| format!(" {{{tag}}}{index}")));
        let values: Vec<String> =
            redis::from_redis_value(target.run_command(&format!("MGET{keys}"))).unwrap();
        assert!(
            values.iter().all(|value| *value == values[0]),
            "tag {tag} has rows of two snapshots"
        );
        values[0].as_bytes()[0]
    };
    assert!(
        BTreeSet::from_iter((0..TAG_COUNT).map(read_version)).len() > 1,
        "the export restarted"
    );
}
