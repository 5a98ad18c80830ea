//! Erasure seen from outside: marker bytes leave every object and cache file, and `ERASURE` says
//! `complete` only after they have.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tierkv_format::{SegmentId, SegmentInfo, decode_segment};

use crate::harness::{Client, Cluster, ObjectStore, Reply, wait_until};
use crate::model::Model;

const DEADLINE: Duration = Duration::from_secs(8);
const FLAGS: &str = "--erasure-deadline 8s --late-upload-window 0s";
/// In every key and value that must disappear, followed by the number of its receipt.
const MARKER: &str = "PERSONAL-DATA";
const KEY_COUNT: usize = 40;
/// Stands for a marker that no number follows, as in a compressed block.
const UNKNOWN_INDEX: usize = usize::MAX;

/// Returns the numbers that follow the marker in `bytes`.
fn list_marker_indexes(bytes: &[u8]) -> BTreeSet<usize> {
    let parse_index =
        |start: usize| str::from_utf8(bytes.get(start..start + 2)?).ok()?.parse().ok();
    let windows = bytes.windows(MARKER.len()).enumerate();
    windows
        .filter(|(_, window)| *window == MARKER.as_bytes())
        .map(|(offset, _)| parse_index(offset + MARKER.len()).unwrap_or(UNKNOWN_INDEX))
        .collect()
}

/// The marker numbers in each object or file that has any.
type Locations = BTreeMap<String, BTreeSet<usize>>;

/// Searches the raw bytes of all objects, and the decompressed records of all segments.
pub fn search_objects(store: &ObjectStore) -> Locations {
    let search = |(key, bytes): (String, Bytes)| {
        let info = SegmentId::parse_object_key(&key)
            .and_then(|id| SegmentInfo::from_footer(id, &bytes).ok());
        let mut indexes = list_marker_indexes(&bytes);
        for record in
            info.iter().flat_map(|info| decode_segment(info, bytes.clone()).unwrap().records)
        {
            indexes.extend(list_marker_indexes(record.as_bytes()));
        }
        (key, indexes)
    };
    let results = store.read_all_objects().into_iter().map(search);
    results.filter(|(_, indexes)| !indexes.is_empty()).collect()
}

pub fn search_cache_files(cluster: &Cluster, nodes: impl IntoIterator<Item = usize>) -> Locations {
    let directories = nodes.into_iter().map(|index| cluster.get_cache_directory(index));
    // Running nodes delete files during the walk.
    let files = directories.flat_map(walkdir::WalkDir::new).flatten();
    let results = files.filter_map(|file| {
        Some((
            file.path().display().to_string(),
            list_marker_indexes(&std::fs::read(file.path()).ok()?),
        ))
    });
    results.filter(|(_, indexes)| !indexes.is_empty()).collect()
}

pub fn format_marker(index: usize) -> String {
    format!("{MARKER}{index:02}")
}

pub fn run_checked(client: &mut Client, line: &str) -> Reply {
    let reply = client.run_command(&line.split(' ').collect::<Vec<_>>());
    assert_eq!(reply.get_error_code(), None, "{line}: {reply:?}");
    reply
}

/// Returns the receipt.
pub fn erase_key(client: &mut Client, key: &str) -> String {
    match run_checked(client, &format!("ERASE {key}")) {
        Reply::Integer(integer) => integer.to_string(),
        Reply::Text(text) => text,
        other => panic!("ERASE returned {other:?}"),
    }
}

/// Stores markers in tables, in the SSD caches and in logs, then removes them in every way.
struct Scenario {
    cluster: Cluster,
    client: Client,
    model: Model,
    /// Keys and their receipts.
    receipts: Vec<(String, String)>,
}

impl Scenario {
    fn store_markers(flags: &str) -> Self {
        let cluster = Cluster::start(3, 3, &format!("{FLAGS} {flags}"));
        let (mut client, mut model) = (cluster.create_client(), Model::new(1500));
        for index in 0..KEY_COUNT {
            let marker = format_marker(index);
            for line in [
                format!("SET {{{index}}}erased:{marker} {marker}"),
                format!("SET {{{index}}}deleted:{marker} {marker}"),
                format!("SET {{{index}}}expired:{marker} {marker}"),
                format!("SET {{{index}}}overwritten {marker}"),
                format!("HSET {{{index}}}hash kept value {marker} {marker}"),
            ] {
                run_checked(&mut client, &line);
            }
        }
        wait_until("the markers are in table segments and cache files", || {
            model.write_round(&mut client);
            search_objects(&cluster.store).keys().any(|key| key.contains("/table/"))
                && !search_cache_files(&cluster, 0..3).is_empty()
        });
        Self { cluster, client, model, receipts: Vec::new() }
    }

    fn remove_markers(&mut self) {
        for index in 0..KEY_COUNT {
            let marker = format_marker(index);
            for line in [
                format!("DEL {{{index}}}deleted:{marker}"),
                format!("PEXPIRE {{{index}}}expired:{marker} 1"),
                format!("SET {{{index}}}overwritten harmless"),
                format!("HDEL {{{index}}}hash {marker}"),
            ] {
                run_checked(&mut self.client, &line);
            }
        }
        // A receipt covers everything that its namespace deleted before it.
        for key in (0..KEY_COUNT).map(|index| format!("{{{index}}}erased:{}", format_marker(index)))
        {
            let receipt = erase_key(&mut self.client, &key);
            self.receipts.push((key, receipt));
        }
    }

    /// Also checks that the marker of each complete receipt is gone, and all markers once all are complete.
    fn count_complete_receipts(&mut self) -> usize {
        let create = |(key, receipt): &(String, String)| {
            vec!["ERASURE".into(), key.clone(), receipt.clone()]
        };
        let replies =
            self.client.run_commands(&self.receipts.iter().map(create).collect::<Vec<_>>());
        let select = |text: &str| -> BTreeSet<usize> {
            (0..KEY_COUNT).filter(|index| replies[*index] == Reply::Text(text.into())).collect()
        };
        let complete = select("complete");
        assert_eq!(complete.len() + select("pending").len(), KEY_COUNT, "{replies:?}");
        if !complete.is_empty() {
            let files = search_cache_files(&self.cluster, 0..3);
            for (location, indexes) in files.into_iter().chain(search_objects(&self.cluster.store))
            {
                assert!(
                    complete.len() < KEY_COUNT && indexes.is_disjoint(&complete),
                    "{location} holds {indexes:?}; complete: {complete:?}"
                );
            }
        }
        complete.len()
    }

    fn wait_until_erased(&mut self) {
        wait_until("all receipts are complete", || self.count_complete_receipts() == KEY_COUNT);
        self.model.check_values(&mut self.client);
        assert_eq!(run_checked(&mut self.client, "HGET {0}hash kept"), Reply::Text("value".into()));
    }
}

#[test]
fn idle_cluster_erases_compressed_data() {
    let mut scenario = Scenario::store_markers("--compression lz4 --segment-size 8KiB");
    scenario.remove_markers();
    scenario.wait_until_erased();
}

#[test]
fn erasure_completes_across_crashes() {
    let mut scenario = Scenario::store_markers("");
    scenario.remove_markers();
    for index in 0..3 {
        scenario.cluster.kill_node(index);
        scenario.model.write_round(&mut scenario.client);
        scenario.cluster.start_all_nodes();
        scenario.count_complete_receipts();
    }
    scenario.cluster.kill_all_nodes();
    scenario.cluster.start_all_nodes();
    scenario.wait_until_erased();
}

/// Kills a node whose disk holds markers, removes them, and checks that no receipt completes.
fn erase_while_a_node_is_down() -> (Scenario, usize) {
    let mut scenario = Scenario::store_markers("");
    let holds_marker = |cluster: &Cluster, index| !search_cache_files(cluster, [index]).is_empty();
    let index = (0..3).find(|index| holds_marker(&scenario.cluster, *index)).unwrap();
    scenario.cluster.kill_node(index);
    scenario.remove_markers();
    let start = Instant::now();
    wait_until("the store is clean and the deadline has passed", || {
        assert_eq!(scenario.count_complete_receipts(), 0);
        start.elapsed() > DEADLINE && search_objects(&scenario.cluster.store).is_empty()
    });
    assert!(holds_marker(&scenario.cluster, index));
    (scenario, index)
}

#[test]
fn erasure_is_pending_until_a_dead_node_returns_and_purges() {
    let (mut scenario, _) = erase_while_a_node_is_down();
    scenario.cluster.start_all_nodes();
    scenario.wait_until_erased();
}

#[test]
fn erasure_is_pending_until_a_dead_node_is_forgotten() {
    let (mut scenario, index) = erase_while_a_node_is_down();
    std::fs::remove_dir_all(scenario.cluster.get_cache_directory(index)).unwrap();
    let mut forget =
        scenario.cluster.store.create_command(&["node", "forget", &format!("node{index}")]);
    crate::harness::run_to_success(&mut forget);
    scenario.wait_until_erased();
}

#[test]
fn erasure_covers_an_extra_cache_directory_and_is_pending_without_it() {
    for is_omitted in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let flags = format!("{FLAGS} --extra-cache-dirs {}", directory.path().display());
        let mut cluster = Cluster::start(1, 3, &flags);
        let (mut client, mut model) = (cluster.create_client(), Model::new(1500));
        let holds_marker = || {
            let files = std::fs::read_dir(&directory).unwrap().flatten();
            let mut contents = files.filter_map(|file| std::fs::read(file.path()).ok());
            contents.any(|bytes| !list_marker_indexes(&bytes).is_empty())
        };
        wait_until("the marker is in the extra directory", || {
            run_checked(&mut client, &format!("SET erased {}", format_marker(0)));
            model.write_round(&mut client);
            holds_marker()
        });
        cluster.kill_all_nodes();
        if is_omitted {
            cluster.flags += " --extra-cache-dirs=";
        }
        cluster.start_all_nodes();
        model.check_values(&mut client);
        let command = format!("ERASURE erased {}", erase_key(&mut client, "erased"));
        let mut is_complete =
            || run_checked(&mut client, &command) == Reply::Text("complete".into());
        if is_omitted {
            std::thread::sleep(DEADLINE * 3 / 2);
            assert!(!is_complete());
        } else {
            wait_until("the receipt is complete", is_complete);
            assert!(!holds_marker());
        }
    }
}

#[test]
fn erasure_is_pending_until_a_replaced_disk_is_confirmed_destroyed() {
    let (mut scenario, index) = erase_while_a_node_is_down();
    std::fs::remove_dir_all(scenario.cluster.get_cache_directory(index)).unwrap();
    scenario.cluster.start_all_nodes();
    std::thread::sleep(DEADLINE / 2);
    assert_eq!(scenario.count_complete_receipts(), 0);
    let arguments = ["node", "forget", &format!("node{index}"), "--former-caches"];
    crate::harness::run_to_success(&mut scenario.cluster.store.create_command(&arguments));
    scenario.wait_until_erased();
}
