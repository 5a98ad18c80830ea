//! A heat summary, and the rows of one of its sections.
#![no_main]

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use tierkv_cache::SegmentHeat;
use tierkv_format::heat_summary::{HeatSection, HeatSummary};
use tierkv_fuzz::{create_records, fix_envelope_length, write_seeds};

fuzz_target!(init: write_seeds("heat_summary", create_seeds()), |input: &[u8]| {
    let object = fix_envelope_length(input);
    check_rows(&object);
    for section in HeatSummary::from_bytes(&object).unwrap_or_default().sections {
        check_rows(&section.rows);
    }
});

fn create_seeds() -> [Bytes; 2] {
    let records = create_records(20);
    let heats = records.iter().map(|record| record.get_position()).zip((1..=4).cycle());
    let rows = SegmentHeat::from_rows(heats).to_bytes();
    let section = HeatSection { first_position: 0, last_position: u64::MAX, rows: rows.clone() };
    [rows, HeatSummary { sections: vec![section] }.to_bytes()]
}

fn check_rows(rows: &Bytes) {
    let Ok(heat) = SegmentHeat::from_bytes(rows) else { return };
    assert_eq!(heat.get_heats(0..=u64::MAX).len(), heat.iter_rows().count());
    let decoded = SegmentHeat::from_bytes(&heat.to_bytes()).unwrap();
    for (position, row_heat) in heat.iter_rows() {
        assert_eq!(heat.get(position), row_heat);
        assert!(decoded.get(position) >= row_heat);
    }
}
