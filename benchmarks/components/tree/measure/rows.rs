//! Synthetic feature rows. Each is a function of its index and version, so answers can be checked.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{Distribution, LogNormal};
use tierkv_format::hash::{HashEditor, HashEntry, HashView};
use tierkv_format::{Expiry, KeyHasher, Record, RecordKind};

#[derive(Clone, Copy, Debug)]
pub enum RowKind {
    /// 16 named fields in decimal text.
    TextHash,
    /// 64 fields as Feast stores them: a 4-byte name hash and a Protocol Buffers value.
    FeastHash,
    /// 256 random 32-bit floats.
    Embedding,
}

pub const ROW_KINDS: [RowKind; 3] = [RowKind::TextHash, RowKind::FeastHash, RowKind::Embedding];

pub fn create_key(index: u64) -> Vec<u8> {
    format!("card:{:016x}:fraud_features", index.wrapping_mul(0x9e37_79b9_7f4a_7c15)).into_bytes()
}

pub fn get_hasher() -> KeyHasher {
    KeyHasher::new(1)
}

/// Counters that are often zero, heavy-tailed amounts, ratios and categories.
fn create_field(kind: RowKind, index: u32, random: &mut SmallRng) -> (Vec<u8>, Vec<u8>) {
    let amount: f64 = LogNormal::new(3.0, 1.5).unwrap().sample(random);
    let count = if random.random_bool(0.4) { 0 } else { (amount / 8.0) as u8 & 0x7f };
    let ratio: f32 = random.random();
    let category = ["grocery", "fuel", "travel", "online"][random.random_range(0..4)];
    if let RowKind::TextHash = kind {
        let (name, value) = match index % 4 {
            0 => ("txn_count", count.to_string()),
            1 => ("amount_sum", format!("{amount:.2}")),
            2 => ("decline_ratio", format!("{ratio:.4}")),
            _ => ("top_category", category.to_owned()),
        };
        return (format!("{name}_{}d", 1 << (index / 4)).into_bytes(), value.into_bytes());
    }
    let value = match index % 4 {
        0 => vec![0x20, count],
        1 => [&[0x29][..], &amount.to_le_bytes()].concat(),
        2 => [&[0x35][..], &ratio.to_le_bytes()].concat(),
        _ => [&[0x12, category.len() as u8], category.as_bytes()].concat(),
    };
    ((index + 1).wrapping_mul(0x9e37_79b9).to_le_bytes().to_vec(), value)
}

pub fn create_row(kind: RowKind, index: u64, version: u64) -> Record {
    let mut random = SmallRng::seed_from_u64(index ^ version << 48);
    let key = create_key(index);
    let key = get_hasher().hash_key(&key);
    let field_count = match kind {
        RowKind::TextHash => 16,
        RowKind::FeastHash => 64,
        RowKind::Embedding => {
            let value: Vec<u8> =
                (0..256).flat_map(|_| (random.random::<f32>() - 0.5).to_le_bytes()).collect();
            return Record::new(key, RecordKind::String, Expiry::NEVER, &value);
        }
    };
    let fields: Vec<_> =
        (0..field_count).map(|index| create_field(kind, index, &mut random)).collect();
    let mut editor = HashEditor::new(HashView::default(), fields.len());
    for (field, value) in &fields {
        editor.set_field(HashEntry { field, value, expiry_ms: None }).unwrap();
    }
    Record::new(key, RecordKind::Hash, Expiry::NEVER, &editor.finish().unwrap().unwrap().bytes)
}

pub fn create_sorted_rows(
    kind: RowKind,
    indexes: impl Iterator<Item = u64>,
    version: u64,
) -> Vec<Record> {
    let mut rows: Vec<_> = indexes.map(|index| create_row(kind, index, version)).collect();
    rows.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
    rows
}
