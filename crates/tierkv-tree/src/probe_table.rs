//! One array with what a probe needs of all runs of a tree version. With hundreds of namespaces,
//! each pointer from a tree to a run, a part and a segment is a CPU cache miss.

use std::sync::{Arc, OnceLock};

use crate::run::{ListedSegment, Run};

/// A run with more segments is searched through its parts.
const MAX_COPIED_SEGMENT_COUNT: usize = 4;

pub(crate) struct ProbeEntry {
    pub run_index: usize,
    /// One of the segments of an undamaged run. `None` stands for the whole run.
    pub segment: Option<ListedSegment>,
}

/// Built by the first probe, after which the runs must not change.
#[derive(Default)]
pub(crate) struct ProbeTable(OnceLock<Box<[ProbeEntry]>>);

/// A clone is empty, because a tree is cloned in order to change its runs.
impl Clone for ProbeTable {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl ProbeTable {
    /// Returns the entries of `runs`, newest run first.
    #[inline]
    pub fn get_entries(&self, runs: &[Arc<Run>]) -> &[ProbeEntry] {
        self.0.get_or_init(|| build_entries(runs))
    }
}

fn build_entries(runs: &[Arc<Run>]) -> Box<[ProbeEntry]> {
    let mut entries = Vec::with_capacity(runs.len());
    for (run_index, run) in runs.iter().enumerate() {
        let create_entry = |segment| ProbeEntry { run_index, segment };
        match copy_segments(run) {
            Some(segments) => entries.extend(segments.into_iter().map(Some).map(create_entry)),
            None => entries.push(create_entry(None)),
        }
    }
    entries.into()
}

/// Returns `None` if `run` is damaged, is large, or has a part that is not loaded.
fn copy_segments(run: &Run) -> Option<Vec<ListedSegment>> {
    let mut copies = Vec::new();
    for part in &run.parts {
        let segments = part.get_listed_segments()?;
        if copies.len() + segments.len() > MAX_COPIED_SEGMENT_COUNT {
            return None;
        }
        copies.extend(segments.iter().map(|segment| segment.trim_below(run.first_position)));
    }
    run.damage.is_empty().then_some(copies)
}
