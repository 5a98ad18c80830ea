//! Reading CSV and TSV.

use std::io::Read;

use anyhow::{Context, Result, bail, ensure};
use csv::ByteRecord;

use super::cell::{Cell, CellType};
use super::columns::{Columns, RowMapper};
use super::inputs::InputFile;
use super::options::{Format, ImportOptions, Mapping, Quoting};
use super::text::{BUFFER_BYTES, MAX_ROW_BYTES, NOT_UTF_8, open_text};

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Retains the text that the parser has read. The parser accepts malformed quotes silently, has no
/// size limit, and miscounts lines after a blank line or a CRLF.
struct RecordingReader<R> {
    input: R,
    buffer: Vec<u8>,
    /// The offset of `buffer` in the input.
    buffer_offset: u64,
    /// The index in `buffer` at which the next record starts.
    record_index: usize,
    line: u64,
    is_after_carriage_return: bool,
}

impl<R> RecordingReader<R> {
    /// Returns the first line and the text of the record that ends at `end_offset`.
    fn take_record(&mut self, end_offset: u64) -> (u64, &[u8]) {
        let end_index = (end_offset - self.buffer_offset) as usize;
        let text = &self.buffer[std::mem::replace(&mut self.record_index, end_index)..end_index];
        let start = text.iter().position(|byte| !is_line_break(byte)).unwrap_or(0);
        let end = text.iter().rposition(|byte| !is_line_break(byte)).map_or(0, |index| index + 1);
        let mut first_line = self.line;
        for index in memchr::memchr2_iter(b'\r', b'\n', text) {
            let is_after_carriage_return =
                if index == 0 { self.is_after_carriage_return } else { text[index - 1] == b'\r' };
            if text[index] == b'\r' || !is_after_carriage_return {
                self.line += 1;
                first_line += u64::from(index < start);
            }
        }
        self.is_after_carriage_return = text.ends_with(b"\r");
        (first_line, &text[start..end])
    }
}

impl<R: Read> Read for RecordingReader<R> {
    fn read(&mut self, output: &mut [u8]) -> std::io::Result<usize> {
        self.buffer_offset += self.record_index as u64;
        self.buffer.drain(..std::mem::take(&mut self.record_index));
        if self.buffer.len() > MAX_ROW_BYTES {
            return Err(std::io::Error::other(format!(
                "the row at line {} exceeds {MAX_ROW_BYTES} bytes or has an unclosed quote",
                self.line
            )));
        }
        let length = self.input.read(output)?;
        self.buffer.extend_from_slice(&output[..length]);
        Ok(length)
    }
}

fn is_line_break(byte: &u8) -> bool {
    matches!(byte, b'\r' | b'\n')
}

/// Returns whether each quoted cell of `record` ends with its closing quote in `text`.
fn has_valid_quotes(mut text: &[u8], record: &ByteRecord) -> bool {
    record.iter().all(|cell| {
        let mut length = cell.len();
        if text.starts_with(b"\"") {
            let escaped = cell.iter().flat_map(|byte| match byte {
                b'"' => b"\"\"",
                _ => std::slice::from_ref(byte),
            });
            length = escaped.clone().count() + 2;
            if !text.get(1..length).is_some_and(|actual| escaped.chain(b"\"").eq(actual)) {
                return false;
            }
        }
        text = text.get(length + 1..).unwrap_or_default();
        true
    })
}

/// Returns the cells of `record` as column names. After a byte order mark, the parser keeps the quotes.
fn list_names(record: &ByteRecord) -> impl Iterator<Item = &[u8]> {
    record.iter().map(|cell| match cell.strip_prefix(BYTE_ORDER_MARK) {
        Some([b'"', name @ .., b'"'] | name) => name,
        None => cell.trim_ascii(),
    })
}

/// Returns whether `record` differs from `header`, and may be the header of a joined file. It then has
/// all names of `header` in any letter case, or `key_name` and one more.
fn is_other_header(record: &ByteRecord, header: &ByteRecord, key_name: &str) -> bool {
    let has_name = |name: &[u8]| list_names(record).any(|cell| cell.eq_ignore_ascii_case(name));
    let has_key_and_other_name = || {
        // A number is too likely to be data.
        has_name(key_name.as_bytes())
            && key_name.parse::<f64>().is_err()
            && list_names(header).any(|name| {
                !name.is_empty()
                    && !name.eq_ignore_ascii_case(key_name.as_bytes())
                    && has_name(name)
            })
    };
    ((record.len() == header.len() && list_names(header).all(has_name)) || has_key_and_other_name())
        && !list_names(record).eq(list_names(header))
}

fn is_number(cell: &[u8]) -> bool {
    str::from_utf8(cell).is_ok_and(|text| text.parse::<f64>().is_ok())
}

/// Returns whether `record` may be a header that renames most columns. It then has no number. It has two
/// names of `header`, one of them below a number of `previous_row`, or `key_name` as its key and any text there.
fn is_renamed_header(
    record: &ByteRecord,
    previous_row: &ByteRecord,
    header: &ByteRecord,
    key_name: &str,
    null_text: &[u8],
) -> bool {
    let is_text = |cell: &[u8]| !cell.is_empty() && cell != null_text;
    let is_name = |cell: &[u8]| {
        is_text(cell) && list_names(header).any(|name| cell.eq_ignore_ascii_case(name))
    };
    let is_key_name = |(name, cell): (&[u8], &[u8])| {
        name == key_name.as_bytes() && cell.eq_ignore_ascii_case(name)
    };
    let has_below_number = |is_selected: &dyn Fn(&[u8]) -> bool| {
        let mut cells = list_names(record).zip(list_names(previous_row));
        cells.any(|(cell, above)| is_number(above) && is_selected(cell))
    };
    !list_names(record).any(is_number)
        && match list_names(header).zip(list_names(record)).any(is_key_name) {
            true => has_below_number(&is_text),
            false => {
                has_below_number(&is_name)
                    && list_names(record).filter(|cell| is_name(cell)).nth(1).is_some()
            }
        }
        && !list_names(record).eq(list_names(header))
}

struct Dialect<'a> {
    delimiter: u8,
    is_quoted: bool,
    /// In "key, name, score" the spaces belong to the separator, in the rows too.
    is_padded: bool,
    mapping: &'a Mapping,
}

impl Dialect<'_> {
    /// Returns whether quotes in `text` could as well be syntax as content.
    fn is_quoting_ambiguous(&self, text: &[u8], record: &ByteRecord) -> bool {
        if self.mapping.quoting.is_some() || memchr::memchr(b'"', text).is_none() {
            return false;
        }
        if !self.is_quoted {
            return record.iter().any(|cell| cell.starts_with(b"\""));
        }
        let mut lines = text.split(is_line_break).filter(|line| !line.is_empty());
        let count_cells = |line| memchr::memchr_iter(self.delimiter, line).count() + 1;
        lines.clone().count() > 1
            && lines.all(|line| count_cells(line) == record.len())
            && has_valid_quotes(text, record)
    }

    fn check_syntax(&self, text: &[u8], record: &ByteRecord) -> Result<()> {
        ensure!(str::from_utf8(text).is_ok(), NOT_UTF_8);
        if self.is_quoted && memchr::memchr(b'"', text).is_some() {
            ensure!(
                has_valid_quotes(text, record),
                "a quote is not closed at the end of its cell (lines in the row: {}); \
                 if quotes are ordinary characters, pass --quoting none",
                memchr::memchr_iter(b'\n', text).count() + 1
            );
            ensure!(
                !(self.is_padded && record.iter().any(|cell| cell.starts_with(b" \""))),
                "a space precedes an opening quote; remove the spaces after the separators"
            );
        }
        Ok(())
    }

    fn check_row(&self, text: &[u8], record: &ByteRecord, header: &ByteRecord) -> Result<()> {
        self.check_syntax(text, record)?;
        // An extra empty cell is an error too: an unquoted separator may have shifted the others.
        ensure!(
            record.len() == header.len(),
            "the row has {} columns, and the header {}",
            record.len(),
            header.len()
        );
        ensure!(!list_names(record).eq(list_names(header)), "the row repeats the header");
        ensure!(
            !text.starts_with(BYTE_ORDER_MARK),
            "the row starts with a byte order mark; pass joined files one by one"
        );
        ensure!(
            self.mapping.null.is_some() || !record.iter().any(|cell| cell == br"\N"),
            r"a cell may be a database's null marker; pass --null '\N' if so, or else --null ''"
        );
        Ok(())
    }

    fn parse_header(
        &mut self,
        text: &[u8],
        record: &ByteRecord,
        file: &InputFile,
    ) -> Result<Columns> {
        ensure!(!text.contains(&0), NOT_UTF_8);
        self.is_padded =
            record.len() > 1 && record.iter().skip(1).all(|name| name.starts_with(b" "));
        self.check_syntax(text, record)?;
        let names = csv::StringRecord::from_byte_record_lossy(record.clone());
        Columns::new(&names, &file.partitions, self.mapping).with_context(|| {
            format!(
                "expected a header, with columns separated by {:?} (see --delimiter)",
                char::from(self.delimiter)
            )
        })
    }
}

pub fn read_csv(
    file: &InputFile,
    options: &ImportOptions,
    mapper: &mut RowMapper<'_>,
) -> Result<()> {
    let mapping = &options.mapping;
    let is_csv = file.format == Format::Csv;
    let delimiter = mapping.delimiter.unwrap_or(if is_csv { b',' } else { b'\t' });
    let is_quoted = mapping.quoting.map_or(delimiter != b'\t', |quoting| quoting == Quoting::Csv);
    let mut dialect = Dialect { delimiter, is_quoted, is_padded: false, mapping };
    let null_text = mapping.null.as_deref().unwrap_or_default().as_bytes();
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter)
        .quoting(is_quoted)
        .has_headers(false)
        .flexible(true)
        .buffer_capacity(BUFFER_BYTES)
        .from_reader(RecordingReader {
            input: open_text(&file.path)?,
            buffer: Vec::new(),
            buffer_offset: 0,
            record_index: 0,
            line: 1,
            is_after_carriage_return: false,
        });
    let (mut record, mut previous_row, mut table) = (ByteRecord::new(), ByteRecord::new(), None);
    let key_name = mapping.key_column[0].trim();
    while reader.read_byte_record(&mut record)? {
        let offset = reader.position().byte();
        let (line, text) = reader.get_mut().take_record(offset);
        mapper.chunks.set_file_offset(offset);
        if record.as_slice().trim_ascii().is_empty() {
            continue;
        }
        // The row cannot be skipped, because the start of the next one is unknown.
        if dialect.is_quoting_ambiguous(text, &record) {
            bail!(
                "line {line}: a cell starts with a quote; pass --quoting csv if quotes enclose \
                 cells, or --quoting none if they are ordinary characters"
            );
        }
        let Some((header, columns)) = &table else {
            let columns = dialect.parse_header(text, &record, file);
            table = Some((record.clone(), columns.with_context(|| format!("line {line}"))?));
            continue;
        };
        // Skipping it would put the values of all later rows into the wrong fields.
        ensure!(
            !(is_other_header(&record, header, key_name)
                || is_renamed_header(&record, &previous_row, header, key_name, null_text))
                || (options.accept_header_permutations && !text.starts_with(BYTE_ORDER_MARK)),
            "line {line}: the row is a header with another order or other names of the columns; \
             pass joined files one by one, or --accept-header-permutations if the row is data"
        );
        if let Err(cause) = dialect.check_row(text, &record, header) {
            mapper.chunks.add_bad_row(line, cause)?;
            continue;
        }
        mapper.add_row(line, columns, |index| {
            let bytes = if dialect.is_padded { record[index].trim_ascii() } else { &record[index] };
            (bytes != null_text).then_some(Cell { bytes, cell_type: CellType::Untyped })
        })?;
        std::mem::swap(&mut record, &mut previous_row);
    }
    ensure!(table.is_some(), "the file is empty");
    Ok(())
}
