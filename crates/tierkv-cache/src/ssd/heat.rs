//! Which rows of a segment are cached, and how often they are read.

use std::ops::RangeInclusive;

use bytes::Bytes;
use tierkv_format::envelope::Envelope;
use tierkv_format::{FormatError, Position};

use super::level::{COLD_HEAT, MAX_HEAT};

const ENVELOPE: Envelope = Envelope { name: "heat summary", magic: *b"TKHS", version: 1 };
/// A typical gap keeps this many bits, so that it takes two bytes with its counter.
const GAP_BITS: u32 = 10;
const GAP_SAMPLE_COUNT: usize = 1024;

#[derive(prost::Message)]
struct HeatMessage {
    #[prost(uint32, tag = "1")]
    shift: u32,
    /// For each row, four times the gap from the previous shifted position, plus its heat above cold.
    #[prost(uint64, repeated, tag = "2")]
    rows: Vec<u64>,
}

/// The heat of a segment's rows by position. It holds no key bytes.
#[derive(Clone, Default)]
pub struct SegmentHeat {
    /// The number of low position bits that serialization dropped.
    shift: u32,
    /// Sorted and distinct.
    shifted_positions: Vec<u64>,
    heats: Vec<u8>,
}

impl SegmentHeat {
    /// Takes rows in any order. A repeated position gets its highest heat.
    pub fn from_rows(rows: impl IntoIterator<Item = (Position, u8)>) -> Self {
        Self::from_shifted_rows(0, rows.into_iter().collect())
    }

    fn from_shifted_rows(shift: u32, mut rows: Vec<(u64, u8)>) -> Self {
        rows.retain(|(_, heat)| *heat > 0);
        rows.sort_by_key(|(position, heat)| (*position, std::cmp::Reverse(*heat)));
        rows.dedup_by_key(|(position, _)| *position);
        let (shifted_positions, heats) =
            rows.into_iter().map(|(position, heat)| (position, heat.min(MAX_HEAT))).unzip();
        Self { shift, shifted_positions, heats }
    }

    pub fn get(&self, position: Position) -> u8 {
        let index = self.shifted_positions.binary_search(&(position >> self.shift));
        index.map_or(0, |index| self.heats[index])
    }

    /// Returns the heat of each cached row in `positions`.
    pub fn get_heats(&self, positions: RangeInclusive<Position>) -> &[u8] {
        let (first, last) = (positions.start() >> self.shift, positions.end() >> self.shift);
        let start = self.shifted_positions.partition_point(|position| *position < first);
        let end = self.shifted_positions.partition_point(|position| *position <= last);
        &self.heats[start..end.max(start)]
    }

    pub fn is_empty(&self) -> bool {
        self.heats.is_empty()
    }

    /// Returns each row's position and heat, in order. After decoding, positions are rounded down.
    pub fn iter_rows(&self) -> impl Iterator<Item = (Position, u8)> {
        self.iter_shifted_rows().map(|(position, heat)| (position << self.shift, heat))
    }

    /// Returns the positions that match each row, and its heat.
    pub fn iter_ranges(&self) -> impl Iterator<Item = (RangeInclusive<Position>, u8)> {
        self.iter_rows()
            .map(|(position, heat)| (position..=position | ((1 << self.shift) - 1), heat))
    }

    /// Removes the rows whose positions `is_removed` accepts.
    pub fn remove_rows(&mut self, is_removed: impl Fn(&RangeInclusive<Position>) -> bool) {
        let rows = self.iter_ranges().filter(|(positions, _)| !is_removed(positions));
        let rows: Vec<_> =
            rows.map(|(positions, heat)| (positions.start() >> self.shift, heat)).collect();
        *self = Self::from_shifted_rows(self.shift, rows);
    }

    fn iter_shifted_rows(&self) -> impl Iterator<Item = (u64, u8)> {
        self.shifted_positions.iter().copied().zip(self.heats.iter().copied())
    }

    /// Encodes the rows of at least [`COLD_HEAT`], in about two bytes each. After decoding, about
    /// 0.1% of other positions match a row.
    pub fn to_bytes(&self) -> Bytes {
        let rows: Vec<_> =
            self.iter_shifted_rows().filter(|(_, heat)| *heat >= COLD_HEAT).collect();
        let pairs = rows.windows(2).step_by(rows.len() / GAP_SAMPLE_COUNT + 1);
        let mut gaps: Vec<_> = pairs.map(|pair| pair[1].0 - pair[0].0).collect();
        gaps.sort_unstable();
        let median_gap_bits = gaps.get(gaps.len() / 2).map_or(0, |gap| gap.ilog2());
        // At least two bits are dropped, to make room for the heat.
        let shift = (self.shift + median_gap_bits.saturating_sub(GAP_BITS)).max(2);
        let mut previous = 0;
        let rows = rows.into_iter().map(|(position, heat)| {
            let position = position >> (shift - self.shift);
            (position - std::mem::replace(&mut previous, position)) << 2
                | u64::from(heat - COLD_HEAT)
        });
        ENVELOPE.encode(&HeatMessage { shift, rows: rows.collect() })
    }

    pub fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        let message: HeatMessage = ENVELOPE.decode(bytes)?;
        if message.shift >= u64::BITS {
            return Err(FormatError::Malformed(ENVELOPE.name));
        }
        let mut position = 0u64;
        let rows = message.rows.iter().map(|row| {
            position = position.saturating_add(row >> 2);
            (position & u64::MAX >> message.shift, (row & 3) as u8 + COLD_HEAT)
        });
        Ok(Self::from_shifted_rows(message.shift, rows.collect()))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_message_is_refused_or_keeps_its_rows_when_encoded_again(shift in 0..70u32, rows: Vec<u64>) {
            let result = SegmentHeat::from_bytes(&ENVELOPE.encode(&HeatMessage { shift, rows }));
            prop_assert_eq!(result.is_ok(), shift < u64::BITS);
            let heat = result.unwrap_or_default();
            let decoded = SegmentHeat::from_bytes(&heat.to_bytes()).unwrap();
            prop_assert!(heat.iter_rows().all(|(position, heat)| decoded.get(position) >= heat));
        }
    }
}
