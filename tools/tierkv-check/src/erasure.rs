//! Checks erasure receipts: writes marker values, erases them, and searches the files once ERASURE says `complete`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use aho_corasick::AhoCorasick;
use rand::distr::{Alphanumeric, SampleString};
use tierkv_bench::topology::get_tag_slot;
use tierkv_testkit::client::Reply;

use crate::deployment::{Deployment, list_files};
use crate::recorder::{Recorder, Session};

/// Markers are erased after this many newer ones were written, so that they have reached tables and caches.
const LIVE_MARKER_COUNT: usize = 8;
const MARKER_INTERVAL: Duration = Duration::from_secs(1);

struct Marker {
    key: String,
    slot: u16,
    /// Random bytes, which a compressor stores as they are.
    value: [u8; 32],
    written_at: Instant,
    receipt: Vec<u8>,
}

pub struct ErasureProbe<'a> {
    session: Session<'a>,
    deployment: Option<&'a Deployment>,
    live: Vec<Marker>,
    erased: Vec<Marker>,
    /// Markers that a search found before they were erased. Without any, the search proves nothing.
    pub visible_count: usize,
    pub complete_count: usize,
    pub findings: Vec<String>,
}

impl<'a> ErasureProbe<'a> {
    pub fn new(recorder: &'a Recorder, deployment: Option<&'a Deployment>) -> Self {
        let (live, erased, findings) = Default::default();
        Self {
            session: Session::new(recorder),
            deployment,
            live,
            erased,
            visible_count: 0,
            complete_count: 0,
            findings,
        }
    }

    pub fn run_until_stopped(&mut self) {
        let (recorder, deployment) = (self.session.recorder, self.deployment);
        std::thread::scope(|scope| {
            scope.spawn(|| {
                while let Some(deployment) = deployment.filter(|_| recorder.is_running()) {
                    // Store faults can make it fail.
                    deployment.forget_former_caches().ok();
                    std::thread::sleep(MARKER_INTERVAL);
                }
            });
            self.cycle_markers();
        });
    }

    fn cycle_markers(&mut self) {
        while self.session.recorder.is_running() {
            self.write_marker();
            if self.live.len() > LIVE_MARKER_COUNT {
                self.erase_oldest_marker();
            }
            self.poll_receipts();
            std::thread::sleep(MARKER_INTERVAL);
        }
    }

    fn write_marker(&mut self) {
        let key = Alphanumeric.sample_string(&mut rand::rng(), 32);
        let (slot, value, written_at) =
            (get_tag_slot(key.as_bytes()), rand::random::<[u8; 32]>(), Instant::now());
        if let Some(Reply::Simple(_)) =
            self.session.execute_command(slot, &[b"SET", key.as_bytes(), &value])
        {
            self.live.push(Marker { key, slot, value, written_at, receipt: Vec::new() });
        }
    }

    /// Sends one ERASE only: after a lost reply, a second tombstone could hold the key's bytes past the receipt.
    pub fn erase_oldest_marker(&mut self) {
        if self.live.is_empty() {
            return;
        }
        let mut marker = self.live.remove(0);
        self.session.execute_command(marker.slot, &[b"GET", marker.key.as_bytes()]);
        if let Some(deployment) = self.deployment
            && self.visible_count == 0
        {
            self.visible_count += usize::from(
                !search_files(&deployment.store_directory, &[&marker.value]).is_empty(),
            );
        }
        marker.receipt =
            match self.session.execute_command(marker.slot, &[b"ERASE", marker.key.as_bytes()]) {
                Some(Reply::Integer(receipt)) => receipt.to_string().into_bytes(),
                Some(Reply::Simple(receipt)) => receipt.into_bytes(),
                Some(Reply::Bulk(receipt)) => receipt,
                _ => return,
            };
        self.erased.push(marker);
    }

    /// Returns the number of receipts that are not complete yet.
    pub fn poll_receipts(&mut self) -> usize {
        let session = &mut self.session;
        let deadline = Instant::now() + 2 * MARKER_INTERVAL;
        let is_complete = |marker: &mut Marker| {
            let arguments = [b"ERASURE", marker.key.as_bytes(), &marker.receipt];
            let reply = (Instant::now() < deadline)
                .then(|| session.execute_command(marker.slot, &arguments))
                .flatten();
            reply.is_some_and(|reply| reply.as_text() == Some("complete"))
        };
        let complete: Vec<_> = self.erased.extract_if(.., is_complete).collect();
        self.complete_count += complete.len();
        for marker in &complete {
            if let Some(Reply::Bulk(_)) =
                self.session.execute_command(marker.slot, &[b"GET", marker.key.as_bytes()])
            {
                self.findings.push(format!("GET returned the erased key {}", marker.key));
            }
        }
        if let Some(deployment) = self.deployment {
            self.search_markers(deployment, &complete);
        }
        self.erased.len()
    }

    fn search_markers(&mut self, deployment: &Deployment, markers: &[Marker]) {
        let patterns: Vec<&[u8]> =
            markers.iter().flat_map(|marker| [&marker.value, marker.key.as_bytes()]).collect();
        let caches = deployment.nodes.iter().map(|node| &node.cache_directory);
        for directory in caches.chain([&deployment.store_directory]).filter(|_| !markers.is_empty())
        {
            for (pattern_index, file) in search_files(directory, &patterns) {
                let marker = &markers[pattern_index / 2];
                let may_be_restored =
                    deployment.disk_restored_at.lock().is_some_and(|time| time > marker.written_at);
                if !may_be_restored || *directory == deployment.store_directory {
                    let (part, age_s) = (
                        ["value", "name"][pattern_index % 2],
                        marker.written_at.elapsed().as_secs(),
                    );
                    let (key, slot, receipt) =
                        (&marker.key, marker.slot, marker.receipt.escape_ascii());
                    self.findings.push(format!(
                        "{} holds the {part} of key {key} (slot {slot}, receipt {receipt}, written {age_s} s earlier)",
                        file.display()
                    ));
                }
            }
        }
    }
}

/// Returns, for each pattern that occurs at or below `path`, its index and one file that contains it.
pub fn search_files(path: &Path, patterns: &[&[u8]]) -> BTreeMap<usize, PathBuf> {
    let searcher = AhoCorasick::new(patterns).expect("the patterns are few and short");
    let mut matches = BTreeMap::new();
    for file in list_files(path) {
        let bytes = std::fs::read(file.path()).unwrap_or_default();
        matches.extend(
            searcher
                .find_iter(&bytes)
                .map(|found| (found.pattern().as_usize(), file.path().to_owned())),
        );
    }
    matches
}
