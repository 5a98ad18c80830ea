//! A few changes of a [`super::PageTree`] that are kept beside its nodes, so that they copy none.

use std::ops::Range;

use smallvec::{SmallVec, smallvec};

use super::Entry;

/// Consecutive entries of the changed sequence.
#[derive(Clone)]
enum Piece {
    /// Indexes in the nodes.
    Base(Range<usize>),
    /// A key, and a range of [`Overlay::bytes`].
    Added(u64, Range<usize>),
}

impl Piece {
    fn count_entries(&self) -> usize {
        if let Self::Base(indexes) = self { indexes.len() } else { 1 }
    }
}

pub(super) enum Source<'a> {
    Base(usize),
    Added(Entry<'a>),
}

/// Each operation takes time in proportion to the number of earlier changes.
#[derive(Clone)]
pub(super) struct Overlay {
    pieces: SmallVec<[Piece; 4]>,
    bytes: SmallVec<[u8; 48]>,
    pub entry_count: usize,
    pub entry_bytes: usize,
}

impl Overlay {
    pub fn new(entry_count: usize, entry_bytes: usize) -> Self {
        let (pieces, bytes) = (smallvec![Piece::Base(0..entry_count)], SmallVec::new());
        Self { pieces, bytes, entry_count, entry_bytes }
    }

    fn get_added(&self, key: u64, range: &Range<usize>) -> Entry<'_> {
        Entry { key, bytes: &self.bytes[range.clone()] }
    }

    /// Returns the index of the piece that holds entry `index`, and the entry's offset in it.
    fn find_piece(&self, mut index: usize) -> Option<(usize, usize)> {
        for (piece_index, piece) in self.pieces.iter().enumerate() {
            match index.checked_sub(piece.count_entries()) {
                Some(later_index) => index = later_index,
                None => return Some((piece_index, index)),
            }
        }
        None
    }

    /// # Panics
    /// If there is no entry `index`.
    pub fn locate_entry(&self, index: usize) -> Source<'_> {
        let (piece_index, offset) = self.find_piece(index).expect("index is below the entry count");
        match &self.pieces[piece_index] {
            Piece::Base(indexes) => Source::Base(indexes.start + offset),
            Piece::Added(key, range) => Source::Added(self.get_added(*key, range)),
        }
    }

    /// Returns the number of entries that are added and satisfy `is_counted`, or precede `base_index`.
    pub fn count_entries(
        &self,
        base_index: usize,
        is_counted: impl Fn(Entry<'_>) -> bool,
    ) -> usize {
        let count_piece = |piece: &Piece| match piece {
            Piece::Base(indexes) => base_index.clamp(indexes.start, indexes.end) - indexes.start,
            Piece::Added(key, range) => is_counted(self.get_added(*key, range)).into(),
        };
        self.pieces.iter().map(count_piece).sum()
    }

    /// Makes entry `index` start a piece, and returns the index of that piece.
    fn split_piece(&mut self, index: usize) -> usize {
        let Some((piece_index, offset)) = self.find_piece(index) else { return self.pieces.len() };
        match &mut self.pieces[piece_index] {
            Piece::Base(indexes) if offset > 0 => {
                let end = std::mem::replace(&mut indexes.end, indexes.start + offset);
                let later = Piece::Base(indexes.end..end);
                self.pieces.insert(piece_index + 1, later);
                piece_index + 1
            }
            _ => piece_index,
        }
    }

    pub fn insert_entry(&mut self, index: usize, Entry { key, bytes }: Entry<'_>) {
        let (piece_index, start) = (self.split_piece(index), self.bytes.len());
        self.bytes.extend_from_slice(bytes);
        self.pieces.insert(piece_index, Piece::Added(key, start..self.bytes.len()));
        self.entry_count += 1;
        self.entry_bytes += bytes.len();
    }

    /// The entries at `indexes` have `byte_count` bytes.
    pub fn remove_entries(&mut self, indexes: Range<usize>, byte_count: usize) {
        let pieces = self.split_piece(indexes.start)..self.split_piece(indexes.end);
        self.pieces.drain(pieces);
        self.entry_count -= indexes.len();
        self.entry_bytes -= byte_count;
    }

    /// Returns the changes of a base of `base_count` entries, from its end: each removes the entries at
    /// some indexes, and may then insert one at their start.
    pub fn list_splices(
        &self,
        mut base_count: usize,
    ) -> impl Iterator<Item = (Range<usize>, Option<Entry<'_>>)> {
        self.pieces.iter().rev().chain([&Piece::Base(0..0)]).map(move |piece| match piece {
            Piece::Base(kept) => (kept.end..std::mem::replace(&mut base_count, kept.start), None),
            Piece::Added(key, range) => (base_count..base_count, Some(self.get_added(*key, range))),
        })
    }
}
