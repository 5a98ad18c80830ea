//! A length-prefixed `FilterInfo`, followed by its pages.
#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use prost::Message;
use tierkv_format::Compression;
use tierkv_format::segment::{FilterInfo, FilterPage};
use tierkv_fuzz::{SEGMENT_ID, build_segment, create_records, write_seeds};

fuzz_target!(init: write_seeds("filter_page", create_seeds()), |input: &[u8]| check_pages(input));

fn check_pages(input: &[u8]) {
    let mut pages = Bytes::copy_from_slice(input);
    let Ok(filter) = FilterInfo::decode_length_delimited(&mut pages) else { return };
    if !filter.is_valid() {
        return;
    }
    let code_space = filter.get_code_space(&pages);
    // The last index can be that of a truncated page.
    for index in 0..(filter.page_count as usize).min(pages.len() / filter.page_bytes as usize + 1) {
        let Ok(page) = FilterPage::decode_from_pages(SEGMENT_ID, &filter, index, &pages) else {
            continue;
        };
        let mut codes = Vec::new();
        page.visit_codes(code_space, |code| codes.push(code));
        assert!(codes.iter().all(|code| *code < code_space.get_code_count()));
        for position in [0, 2, u64::MAX] {
            assert!(
                !page.may_contain(position) || codes.contains(&code_space.compute_code(position))
            );
        }
    }
}

fn create_seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for record_count in [8, 1000] {
        let (bytes, info) = build_segment(&create_records(record_count), Compression::None);
        for (_, filter) in info.list_filters() {
            let pages = &bytes[filter.offset as usize..][..filter.get_length()];
            seeds.push([&filter.encode_length_delimited_to_vec(), pages].concat());
        }
    }
    seeds
}
