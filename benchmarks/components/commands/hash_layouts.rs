//! Compares field lookup in the stored hash encoding with the alternatives in
//! `journal/hash-encoding.md`. One operation finds 8 fields.

mod support;

use std::hint::black_box;

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use support::{REQUEST_COUNT, generate_fields, generate_value, report_cpu_time};
use tierkv_format::hash::{HashEditor, HashEntry, HashView};
use xxhash_rust::xxh3::xxh3_64;

type Row = Vec<(Vec<u8>, Vec<u8>)>;

/// Length-prefixed fields and values in one buffer, with an offset and a tag for each.
struct Alternative {
    entries: Vec<u8>,
    offsets: Vec<u32>,
    tags: Vec<u8>,
}

impl Alternative {
    fn encode(row: &Row) -> Self {
        let mut sorted: Vec<_> = row.iter().collect();
        sorted.sort();
        let mut result = Self { entries: Vec::new(), offsets: Vec::new(), tags: Vec::new() };
        for (field, value) in sorted {
            result.offsets.push(result.entries.len() as u32);
            result.tags.push(xxh3_64(field) as u8);
            result
                .entries
                .extend([&[field.len() as u8, value.len() as u8], &field[..], value].concat());
        }
        result
    }

    #[inline]
    fn get_entry(&self, offset: u32) -> (&[u8], &[u8]) {
        let bytes = &self.entries[offset as usize..];
        let (field, rest) = bytes[2..].split_at(bytes[0].into());
        (field, &rest[..bytes[1].into()])
    }

    fn search_linearly(&self, field: &[u8]) -> Option<&[u8]> {
        let mut offset = 0;
        while offset < self.entries.len() {
            let (candidate, value) = self.get_entry(offset as u32);
            if candidate.first() == field.first() && candidate == field {
                return Some(value);
            }
            offset += 2 + candidate.len() + value.len();
        }
        None
    }

    fn search_sorted_fields(&self, field: &[u8]) -> Option<&[u8]> {
        let index =
            self.offsets.binary_search_by_key(&field, |offset| self.get_entry(*offset).0).ok()?;
        Some(self.get_entry(self.offsets[index]).1)
    }

    fn search_tags_one_by_one(&self, field: &[u8]) -> Option<&[u8]> {
        let tag = xxh3_64(field) as u8;
        let matches =
            self.tags.iter().zip(&self.offsets).filter(|(candidate, _)| **candidate == tag);
        matches
            .map(|(_, offset)| self.get_entry(*offset))
            .find(|entry| entry.0 == field)
            .map(|entry| entry.1)
    }
}

fn encode_stored(row: &Row) -> Vec<u8> {
    let mut editor = HashEditor::new(HashView::default(), row.len());
    for (field, value) in row {
        editor.set_field(HashEntry { field, value, expiry_ms: None }).unwrap();
    }
    editor.finish().unwrap().unwrap().bytes
}

fn measure_lookups<'a, T>(
    name: &str,
    rows: &'a [T],
    requests: &[Vec<Vec<u8>>],
    search: impl Fn(&'a T, &[u8]) -> Option<&'a [u8]>,
) {
    report_cpu_time(name, || {
        for (row, fields) in rows.iter().cycle().zip(requests) {
            for field in fields {
                black_box(search(row, field).unwrap());
            }
        }
    });
}

fn main() {
    let random = &mut StdRng::seed_from_u64(1);
    for (field_count, row_count) in [(16, 256), (128, 32), (512, 8), (513, 8), (10_000, 1)] {
        let fields = generate_fields(field_count);
        let rows: Vec<Row> = (0..row_count)
            .map(|_| fields.iter().map(|field| (field.clone(), generate_value(random))).collect())
            .collect();
        let requests: Vec<Vec<_>> = (0..REQUEST_COUNT)
            .map(|_| fields.choose_multiple(random, 8).cloned().collect())
            .collect();
        let alternatives: Vec<_> = rows.iter().map(Alternative::encode).collect();
        let stored: Vec<_> = rows.iter().map(encode_stored).collect();
        let views: Vec<_> = stored.iter().map(|bytes| HashView::parse(bytes).unwrap()).collect();
        println!("{field_count} fields");
        measure_lookups("  linear scan", &alternatives, &requests, Alternative::search_linearly);
        measure_lookups(
            "  binary search of fields",
            &alternatives,
            &requests,
            Alternative::search_sorted_fields,
        );
        measure_lookups(
            "  scalar search of tags",
            &alternatives,
            &requests,
            Alternative::search_tags_one_by_one,
        );
        measure_lookups("  stored encoding", &views, &requests, |view, field| {
            view.get_value(field).unwrap()
        });
    }
}
