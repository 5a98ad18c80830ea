//! Encoding rows as commands, and grouping them into one transaction per chunk and slot.

use std::collections::BTreeMap;
use std::sync::mpsc::SyncSender;

use anyhow::{Context, Result};
use tierkv_commands::{CommandError, MirroredDeletes, Protocol, ReplyWriter};
use tierkv_format::get_slot;
use tierkv_format::hash::{HashEditor, HashEntry, HashView};
use tierkv_format::record::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use super::ingest::{EncodedRows, RowEncoder};
use super::state::ImportId;
use crate::export_manifest::ExportedSnapshot;
use crate::members::count_members;
use crate::snapshot_file::SnapshotRow;

const CHUNK_ROW_COUNT: u64 = 1 << 18;
const CHUNK_BYTES: usize = 96 << 20;
const ENCODED_CHUNK_BYTES: usize = 1 << 20;
const TRANSACTION_COMMAND_COUNT: usize = 4096;
const TRANSACTION_BYTES: usize = 4 << 20;
/// A row with more fields is sent as an encoded hash, because each argument takes memory in the node.
const FIELDS_PER_COMMAND: usize = 100_000;

/// A line of a text file, or a row of a Parquet file. Both count from 1.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Origin {
    pub file_index: usize,
    pub line: u64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct BadRow {
    pub origin: Origin,
    /// Never holds a key or a value.
    pub cause: String,
}

#[derive(Clone, Copy)]
pub enum WriteMode<'a> {
    /// Replaces the key. A row with neither a value nor fields removes it.
    Replace,
    /// Keeps the other fields of a hash, except `null_fields`.
    Merge { null_fields: &'a [&'a [u8]] },
}

impl<'a> WriteMode<'a> {
    fn get_null_fields(self) -> &'a [&'a [u8]] {
        match self {
            Self::Merge { null_fields } => null_fields,
            Self::Replace => &[],
        }
    }
}

/// The null fields and the other fields of a row, each as an encoded hash unless there are none.
type WideRow = [Option<Vec<u8>>; 2];

fn encode_hash<'a>(
    entries: impl ExactSizeIterator<Item = HashEntry<'a>>,
) -> Result<Option<Vec<u8>>> {
    let mut editor = HashEditor::new(HashView::default(), entries.len());
    for entry in entries {
        editor.set_field(entry)?;
    }
    Ok(editor.finish()?.map(|hash| hash.bytes.to_vec()))
}

fn encode_wide_row(row: &SnapshotRow<'_>, null_fields: &[&[u8]]) -> Result<Option<WideRow>> {
    if row.fields.len().max(null_fields.len()) <= FIELDS_PER_COMMAND {
        return Ok(None);
    }
    let null_entries =
        null_fields.iter().map(|field| HashEntry { field, value: b"", expiry_ms: None });
    Ok(Some([encode_hash(null_entries)?, encode_hash(row.fields.iter().copied())?]))
}

/// The commands from MULTI up to, but without, EXEC.
#[derive(Default)]
pub struct Transaction {
    pub bytes: Vec<u8>,
    /// The row of each command after ONCE.
    pub origins: Vec<Origin>,
    /// The number of fields or members of each of those rows.
    pub field_counts: Vec<usize>,
    /// Where each of those commands starts in `bytes`.
    command_offsets: Vec<usize>,
    routing_key: Vec<u8>,
    pub request_id: String,
}

impl Transaction {
    fn encode_header(&mut self, routing_key: &[u8], request_id: String) {
        self.encode_command(&[b"MULTI"]);
        self.encode_command(&[b"ONCE", routing_key, request_id.as_bytes()]);
        (self.routing_key, self.request_id) = (routing_key.into(), request_id);
    }

    /// Returns its two halves, unless it has one row. A rerun derives the same request IDs for them.
    pub fn split_in_half(&self) -> Option<[Self; 2]> {
        let row_count = self.origins.len();
        let create_part = |(part_index, rows): (u8, std::ops::Range<usize>)| {
            let mut part = Self {
                origins: self.origins[rows.clone()].into(),
                field_counts: self.field_counts[rows.clone()].into(),
                ..Self::default()
            };
            part.encode_header(&self.routing_key, format!("{}-{part_index}", self.request_id));
            for index in rows {
                let end = self.command_offsets.get(index + 1).copied().unwrap_or(self.bytes.len());
                part.command_offsets.push(part.bytes.len());
                part.bytes.extend_from_slice(&self.bytes[self.command_offsets[index]..end]);
            }
            part
        };
        (row_count > 1)
            .then(|| [(0, 0..row_count / 2), (1, row_count / 2..row_count)].map(create_part))
    }

    fn encode_command(&mut self, arguments: &[&[u8]]) {
        let mut writer = ReplyWriter::new(&mut self.bytes, Protocol::Resp2);
        writer.write_array_header(arguments.len());
        arguments.iter().for_each(|argument| writer.write_bulk(argument));
    }

    /// Encodes `row` as one IMPORT command.
    fn add_row(
        &mut self,
        origin: Origin,
        row: &SnapshotRow<'_>,
        mode: WriteMode<'_>,
        wide_row: Option<&WideRow>,
        filter: &Filter,
    ) {
        let expiry_ms = row.expiry_ms.map(|time| time.to_string());
        let (entries, null_fields, encoded_fields) = match wide_row {
            Some([null_fields, fields]) => {
                (&[][..], &Vec::from_iter(null_fields.as_deref())[..], fields.as_deref())
            }
            None => (&row.fields[..], mode.get_null_fields(), None),
        };
        let mut arguments: Vec<&[u8]> = Vec::with_capacity(12 + 2 * entries.len());
        arguments.extend([b"IMPORT", row.key, filter.source_time_ms.as_bytes()]);
        arguments.extend(&filter.keywords);
        arguments.extend(filter.mirror_arguments.iter().map(String::as_bytes));
        arguments.extend(filter.batch_arguments.iter().map(String::as_bytes));
        arguments.extend(filter.job_id.iter().flat_map(|id| [b"JOB", id.as_bytes()]));
        arguments.extend(
            filter
                .restore_before_ms
                .iter()
                .flat_map(|time_ms| [b"RESTOREERASED", time_ms.as_bytes()]),
        );
        arguments.extend(wide_row.map(|_| &b"ENCODED"[..]));
        if let Some(expiry_ms) = &expiry_ms {
            arguments.extend([b"PXAT", expiry_ms.as_bytes()]);
        }
        let mut field_expiries = Vec::new();
        if entries.iter().any(|entry| entry.expiry_ms.is_some()) {
            arguments.push(b"FIELDPXAT");
            field_expiries
                .extend(entries.iter().map(|entry| entry.expiry_ms.unwrap_or(0).to_string()));
        }
        let null_count;
        if !null_fields.is_empty() {
            null_count = null_fields.len().to_string();
            arguments.extend([b"REMOVE", null_count.as_bytes()]);
            arguments.extend(null_fields);
        }
        match (row.value, mode) {
            (Some(value), _) if row.value_kind.is_collection() => {
                let type_name = row.value_kind.get_type_name().unwrap_or_default();
                arguments.extend([b"COLLECTION", type_name.as_bytes(), value])
            }
            (Some(value), _) => arguments.extend([b"STRING", value]),
            (None, WriteMode::Replace) => arguments.push(b"REPLACE"),
            (None, _) => arguments.push(b"MERGE"),
        }
        for (entry_index, entry) in entries.iter().enumerate() {
            arguments.extend([entry.field, entry.value]);
            arguments.extend(field_expiries.get(entry_index).map(String::as_bytes));
        }
        arguments.extend(encoded_fields);
        self.command_offsets.push(self.bytes.len());
        self.encode_command(&arguments);
        self.origins.push(origin);
        self.field_counts.push(
            row.fields.len() + row.value.map_or(0, |value| count_members(row.value_kind, value)),
        );
    }
}

/// One node of a live source, in one run of a migration.
#[derive(Clone, Copy)]
pub struct Mirror {
    pub source_id: u64,
    pub run_id: u64,
    pub trusts_source: bool,
}

/// Selects the deletes that drop a row.
struct Filter {
    source_time_ms: String,
    batch_arguments: Vec<String>,
    job_id: Option<String>,
    restore_before_ms: Option<String>,
    mirror_arguments: Vec<String>,
    keywords: Vec<&'static [u8]>,
}

/// It is sent only after the previous chunk has applied, so the last row of a key wins.
#[derive(Default)]
pub struct Chunk {
    pub transactions: BTreeMap<u16, Transaction>,
    /// Replaces `transactions` in a bulk import.
    pub encoded_rows: EncodedRows,
    row_count: u64,
    pub bad_rows: Vec<BadRow>,
    /// The input that has been read, over all files.
    pub input_offset: u64,
    byte_count: usize,
}

pub struct ChunkBuilder {
    pub id: ImportId,
    filter: Filter,
    encoder: Option<RowEncoder>,
    sender: SyncSender<Chunk>,
    chunk: Chunk,
    chunk_index: u32,
    request_id: String,
    file_index: usize,
    /// The offsets of the current file within all input.
    file_range: std::ops::Range<u64>,
}

impl ChunkBuilder {
    pub fn new(
        id: ImportId,
        keywords: Vec<&'static [u8]>,
        encoder: Option<RowEncoder>,
        sender: SyncSender<Chunk>,
    ) -> Self {
        let request_id = id.format_request_id(0);
        Self {
            id,
            filter: Filter {
                source_time_ms: String::new(),
                batch_arguments: Vec::new(),
                job_id: None,
                restore_before_ms: None,
                mirror_arguments: Vec::new(),
                keywords,
            },
            encoder,
            sender,
            chunk: Chunk::default(),
            chunk_index: 0,
            request_id,
            file_index: 0,
            file_range: 0..0,
        }
    }

    pub fn start_file(&mut self, file_index: usize, length: u64, source_time_ms: u64) {
        self.filter.source_time_ms = source_time_ms.to_string();
        (self.file_index, self.file_range) =
            (file_index, self.file_range.end..self.file_range.end + length);
    }

    pub fn set_source_batch(&mut self, snapshot: Option<ExportedSnapshot>) {
        let batch = snapshot.map(|snapshot| ("BATCH", snapshot.last_batch));
        let branch = snapshot.and_then(|snapshot| Some(("BRANCH", snapshot.branch_id?)));
        self.filter.batch_arguments = (batch.into_iter().chain(branch))
            .flat_map(|(keyword, number)| [keyword.into(), number.to_string()])
            .collect();
    }

    /// Makes the owners withhold the rows that would replace a write since the start of the import.
    pub fn keep_concurrent_writes(&mut self) {
        self.filter.job_id = Some(self.id.get_tracked_job_id().to_string());
    }

    /// Makes the owners ignore each ERASE that precedes `before_ms` on the cluster's clock.
    pub fn restore_erased_keys(&mut self, before_ms: Option<u64>) {
        self.filter.restore_before_ms = before_ms.map(|time_ms| time_ms.to_string());
    }

    /// Makes the following rows those of a live source.
    pub fn set_mirror(
        &mut self,
        Mirror { source_id, run_id, trusts_source }: Mirror,
        deletes: MirroredDeletes,
    ) {
        let arguments = &mut self.filter.mirror_arguments;
        *arguments = vec!["MIRROR".into(), "SOURCEID".into(), source_id.to_string()];
        arguments.extend(["MIGRATION".into(), run_id.to_string()]);
        arguments.extend(trusts_source.then(|| "TRUSTSOURCE".into()));
        match deletes {
            MirroredDeletes::LastingData => {}
            MirroredDeletes::AllData { min_field_count } => {
                arguments.extend(["FIELDDELETES".into(), min_field_count.to_string()])
            }
            MirroredDeletes::Key => arguments.push("KEYDELETED".into()),
            MirroredDeletes::Nothing => arguments.push("NODELETES".into()),
        }
    }

    pub fn set_file_offset(&mut self, offset: u64) {
        self.chunk.input_offset = self.file_range.end.min(self.file_range.start + offset);
    }

    pub fn add_bad_row(&mut self, line: u64, cause: impl ToString) -> Result<()> {
        self.chunk.bad_rows.push(BadRow {
            origin: Origin { file_index: self.file_index, line },
            cause: cause.to_string(),
        });
        if self.chunk.bad_rows.len() as u64 >= CHUNK_ROW_COUNT {
            self.finish_chunk()
        } else {
            Ok(())
        }
    }

    pub fn add_row(&mut self, line: u64, row: &SnapshotRow<'_>, mode: WriteMode<'_>) -> Result<()> {
        let field_bytes: usize =
            row.fields.iter().map(|entry| entry.field.len() + entry.value.len()).sum();
        if row.key.len() > MAX_KEY_BYTES
            || row.value.map_or(field_bytes, <[u8]>::len) > MAX_VALUE_BYTES
        {
            return self.add_bad_row(
                line,
                format!("the key exceeds {MAX_KEY_BYTES} bytes, or the row {MAX_VALUE_BYTES}"),
            );
        }
        if let Some(encoder) = &self.encoder {
            return match encoder.encode_row(row, mode, &mut self.chunk.encoded_rows)? {
                Some(cause) => self.add_bad_row(line, cause),
                None if self.chunk.encoded_rows.get_length() >= ENCODED_CHUNK_BYTES => {
                    self.finish_chunk()
                }
                None => Ok(()),
            };
        }
        let wide_row = encode_wide_row(row, mode.get_null_fields())?;
        if wide_row.iter().flatten().flatten().any(|hash| hash.len() > MAX_VALUE_BYTES) {
            return self.add_bad_row(line, CommandError::HashTooLarge);
        }
        let (key, origin) = (row.key, Origin { file_index: self.file_index, line });
        let transaction = self.chunk.transactions.entry(get_slot(key)).or_default();
        let start_length = transaction.bytes.len();
        if start_length == 0 {
            transaction.encode_header(key, self.request_id.clone());
        }
        transaction.add_row(origin, row, mode, wide_row.as_ref(), &self.filter);

        self.chunk.row_count += 1;
        self.chunk.byte_count += transaction.bytes.len() - start_length;
        let is_full = self.chunk.row_count >= CHUNK_ROW_COUNT
            || self.chunk.byte_count >= CHUNK_BYTES
            || transaction.origins.len() >= TRANSACTION_COMMAND_COUNT
            || transaction.bytes.len() >= TRANSACTION_BYTES;
        if is_full { self.finish_chunk() } else { Ok(()) }
    }

    pub fn finish_chunk(&mut self) -> Result<()> {
        self.chunk_index += 1;
        self.request_id = self.id.format_request_id(self.chunk_index);
        self.sender.send(std::mem::take(&mut self.chunk)).ok().context("the import stopped")
    }
}
