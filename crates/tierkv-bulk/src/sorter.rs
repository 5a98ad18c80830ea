//! An external merge sort of records, which supplies a [`tierkv_tree::RunBuilder`].

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::fs::File;
use std::io::{self, BufReader, BufWriter, Read, Seek, Write};
use std::path::PathBuf;

use tierkv_format::checksum::compute_crc64;
use tierkv_format::{Position, RecordRef};

/// This many files of one level are merged into one of the next, which bounds the open files.
const MERGE_WIDTH: usize = 32;
const FILE_BUFFER_BYTES: usize = 64 << 10;

/// Accepts records in any order, and yields the last version of each key in record order.
pub struct RecordSorter {
    temporary_directory: PathBuf,
    memory_bytes: usize,
    buffer: Vec<u8>,
    /// The position and offset of each record in `buffer`.
    entries: Vec<(Position, usize)>,
    /// Oldest first, so levels never increase.
    files: Vec<SortedFile>,
}

/// Has no name, so that no copy of the records outlives the process.
struct SortedFile {
    file: File,
    level: u32,
    byte_count: u64,
}

fn parse_record(buffer: &[u8], offset: usize) -> RecordRef<'_> {
    RecordRef::parse(&buffer[offset..]).expect("a record starts at offset").0
}

impl RecordSorter {
    /// Records beyond `memory_bytes` go to files in `temporary_directory`.
    pub fn new(temporary_directory: PathBuf, memory_bytes: usize) -> Self {
        Self {
            temporary_directory,
            memory_bytes,
            buffer: Vec::new(),
            entries: Vec::new(),
            files: Vec::new(),
        }
    }

    /// After an error, the sorter must be discarded.
    pub fn add_record(&mut self, record: RecordRef<'_>) -> io::Result<()> {
        self.entries.push((record.get_position(), self.buffer.len()));
        self.buffer.extend_from_slice(record.as_bytes());
        if self.buffer.len() + size_of_val(&self.entries[..]) < self.memory_bytes {
            return Ok(());
        }
        let input = self.sort_buffer();
        self.write_file(vec![input], 0)?;
        while let Some([first, .., last]) = self.files.last_chunk::<MERGE_WIDTH>()
            && first.level == last.level
        {
            let level = last.level + 1;
            let inputs =
                self.files.drain(self.files.len() - MERGE_WIDTH..).map(Input::from).collect();
            self.write_file(inputs, level)?;
        }
        Ok(())
    }

    fn sort_buffer(&mut self) -> Input {
        let (buffer, mut entries) =
            (std::mem::take(&mut self.buffer), std::mem::take(&mut self.entries));
        let get_key = |offset| parse_record(&buffer, offset).get_key();
        entries.sort_unstable_by(|left, right| {
            left.0
                .cmp(&right.0)
                .then_with(|| (get_key(left.1), right.1).cmp(&(get_key(right.1), left.1)))
        });
        Input::Memory { buffer, entries: entries.into_iter() }
    }

    fn write_file(&mut self, inputs: Vec<Input>, level: u32) -> io::Result<()> {
        let file = tempfile::tempfile_in(&self.temporary_directory)?;
        let mut writer = BufWriter::with_capacity(FILE_BUFFER_BYTES, file);
        let mut records = SortedRecords::new(inputs)?;
        while let Some(bytes) = records.read_record()?.map(RecordRef::as_bytes) {
            writer.write_all(
                [bytes.len() as u64, compute_crc64(bytes)].map(u64::to_le_bytes).as_flattened(),
            )?;
            writer.write_all(bytes)?;
        }
        let mut file = writer.into_inner()?;
        let byte_count = file.stream_position()?;
        file.rewind()?;
        self.files.push(SortedFile { file, level, byte_count });
        Ok(())
    }

    pub fn finish(mut self) -> io::Result<SortedRecords> {
        let newest = self.sort_buffer();
        SortedRecords::new(self.files.into_iter().map(Input::from).chain([newest]).collect())
    }
}

/// Records in key order, and the versions of a key from the newest.
enum Input {
    Memory { buffer: Vec<u8>, entries: std::vec::IntoIter<(Position, usize)> },
    File(io::Take<BufReader<File>>),
}

impl From<SortedFile> for Input {
    fn from(sorted: SortedFile) -> Self {
        Self::File(BufReader::with_capacity(FILE_BUFFER_BYTES, sorted.file).take(sorted.byte_count))
    }
}

impl Input {
    /// Replaces `record` with the next one. Returns false after the last.
    fn read_record(&mut self, record: &mut Vec<u8>) -> io::Result<bool> {
        record.clear();
        match self {
            Self::Memory { buffer, entries } => {
                let Some((_, offset)) = entries.next() else { return Ok(false) };
                record.extend_from_slice(parse_record(buffer, offset).as_bytes());
            }
            Self::File(reader) if reader.limit() == 0 => return Ok(false),
            Self::File(reader) => {
                let mut header = [[0; 8]; 2];
                reader.read_exact(header.as_flattened_mut())?;
                let [length, checksum] = header.map(u64::from_le_bytes);
                reader.take(length).read_to_end(record)?;
                if record.is_empty() || compute_crc64(record) != checksum {
                    return Err(io::Error::other(
                        "a temporary file of the sort failed its checksum",
                    ));
                }
            }
        }
        Ok(true)
    }
}

/// The greatest cursor has the least key, and the newest version of it.
struct Cursor {
    record: Vec<u8>,
    input_index: usize,
    input: Input,
}

impl Ord for Cursor {
    fn cmp(&self, other: &Self) -> Ordering {
        let [key, other_key] =
            [self, other].map(|cursor| RecordRef::from_encoded(&cursor.record).get_key());
        (other_key, self.input_index).cmp(&(key, other.input_index))
    }
}

impl PartialOrd for Cursor {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Cursor {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Cursor {}

pub struct SortedRecords {
    cursors: BinaryHeap<Cursor>,
    current: Vec<u8>,
}

impl SortedRecords {
    /// `inputs` are oldest first.
    fn new(inputs: Vec<Input>) -> io::Result<Self> {
        let mut cursors = BinaryHeap::new();
        for (input_index, mut input) in inputs.into_iter().enumerate() {
            let mut record = Vec::new();
            if input.read_record(&mut record)? {
                cursors.push(Cursor { record, input_index, input });
            }
        }
        Ok(Self { cursors, current: Vec::new() })
    }

    /// Returns the position of the record that [`Self::read_record`] returns next.
    pub fn get_next_position(&self) -> Option<Position> {
        self.cursors.peek().map(|cursor| RecordRef::from_encoded(&cursor.record).get_position())
    }

    pub fn read_record(&mut self) -> io::Result<Option<RecordRef<'_>>> {
        self.current.clear();
        while let Some(mut cursor) = self.cursors.peek_mut() {
            let Cursor { record, input, .. } = &mut *cursor;
            if self.current.is_empty() {
                std::mem::swap(&mut self.current, record);
            } else if RecordRef::from_encoded(&self.current).get_key()
                != RecordRef::from_encoded(record).get_key()
            {
                break;
            }
            if !input.read_record(record)? {
                PeekMut::pop(cursor);
            }
        }
        Ok((!self.current.is_empty()).then(|| RecordRef::from_encoded(&self.current)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::os::unix::fs::FileExt;

    use tierkv_format::{Expiry, Key, Record, RecordKind};

    use super::*;

    /// Keys repeat, and three keys share each position.
    fn create_record(index: u64) -> Record {
        let key = Key { position: index * 7919 % 211, bytes: &[(index % 3) as u8] };
        Record::new(key, RecordKind::String, Expiry::NEVER, &index.to_le_bytes())
    }

    #[test]
    fn last_version_of_each_key_is_yielded_in_order_with_any_memory() {
        for memory_bytes in [0, 1000, usize::MAX] {
            let mut sorter = RecordSorter::new(std::env::temp_dir(), memory_bytes);
            let mut expected = BTreeMap::new();
            for record in (0..1500).map(create_record) {
                sorter.add_record(record.view()).unwrap();
                assert!(
                    sorter.files.len() < 2 * MERGE_WIDTH && sorter.buffer.len() <= memory_bytes
                );
                expected.insert(record.get_key().to_owned_key(), record);
            }
            let mut records = sorter.finish().unwrap();
            for record in expected.values() {
                assert_eq!(records.read_record().unwrap(), Some(record.view()));
            }
            assert_eq!(records.read_record().unwrap(), None);
        }
    }

    #[test]
    fn damaged_temporary_file_is_an_error() {
        let mut sorter = RecordSorter::new(std::env::temp_dir(), 0);
        sorter.add_record(create_record(1).view()).unwrap();
        sorter.files[0].file.write_all_at(b"x", 35).unwrap();
        assert!(sorter.finish().is_err());
    }
}
