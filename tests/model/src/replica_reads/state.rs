//! The state of the replica reads model.

/// What a reply shows.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Version {
    pub batch: u8,
    pub is_ingested: bool,
    pub is_expired: bool,
}

impl Version {
    pub fn is_older_than(self, other: Self) -> bool {
        (self.batch, self.is_expired) < (other.batch, other.is_expired && other.batch == 0)
            || (other.is_ingested && !self.is_ingested)
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Mark {
    pub batch: u8,
    /// The clock is past the first version's TTL.
    pub is_late: bool,
}

impl Mark {
    pub fn merge_with(self, other: Self) -> Self {
        Self { batch: self.batch.max(other.batch), is_late: self.is_late || other.is_late }
    }
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Term {
    /// The lowest and the highest mark that the owner has sent.
    pub sent_marks: [Mark; 2],
    /// By witness.
    pub marks: [Option<Mark>; 3],
    /// What was visible when it opened.
    pub first_version: Version,
    pub ended_witnesses: [bool; 3],
    pub has_replica_ended: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
pub(super) struct Read {
    pub term: usize,
    /// The latest reply before its arrival.
    pub min_version: Option<Version>,
    pub answering_witnesses: [bool; 3],
    pub mark: Mark,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub(super) struct State {
    pub formed_batch: u8,
    pub stored_batch: u8,
    pub mark: Mark,
    pub visible: Version,
    /// Batch 1 found the key alive, and removes its TTL.
    pub has_persist: bool,
    pub is_exposed: bool,
    pub terms: Vec<Term>,
    /// The owner does not know the last term to have ended.
    pub is_term_open: bool,
    /// The index of the last term whose manifest the replica has received.
    pub replica_term: usize,
    pub replica: Version,
    pub read: Option<Read>,
    pub is_claimed: bool,
    pub is_owner_revoked: bool,
    pub revoked_witnesses: [bool; 3],
    pub adopted_batch: Option<u8>,
    pub has_successor_written: bool,
    pub returned: Version,
    pub has_stale_reply: bool,
}

pub(super) fn count_set(flags: [bool; 3]) -> usize {
    flags.into_iter().filter(|flag| *flag).count()
}

impl State {
    pub fn get_min_version(&self) -> Version {
        let batch = if self.has_successor_written { u8::MAX } else { self.returned.batch };
        Version { batch, ..self.returned }
    }

    pub fn record_reply(&mut self, version: Version, min_version: Version) {
        self.has_stale_reply |= version.is_older_than(min_version);
        self.returned.batch = self.returned.batch.max(version.batch);
        self.returned.is_ingested |= version.is_ingested;
        self.returned.is_expired |= version.is_expired && version.batch == 0;
    }

    pub fn count_holders(&self, term: usize, mark: Mark) -> usize {
        self.terms[term]
            .marks
            .iter()
            .flatten()
            .filter(|held| held.merge_with(mark) == **held)
            .count()
    }
}
