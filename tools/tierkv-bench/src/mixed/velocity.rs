//! The workloads of velocity features: sliding windows, distinct sets and last-N lists.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::collection::CollectionKind::{self, List, Set, SortedSet};
use super::collection::CollectionSpec;
use super::workload::{TableSpec, Workload, draw_magnitude, draw_share, draw_size_range};
use crate::options::SizeRange;

const MERCHANT_COUNT: u32 = 3;
const MERCHANT_MEMBER_COUNT: usize = 100_000;
const SMALL_MEMBER_COUNT: usize = 20;
/// A value of `writes_per_read`.
const ONLY_WRITES: f64 = 1e9;

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum VelocityMix {
    /// Sorted sets, sets and lists with heavy-tailed sizes, and three merchants with 100,000 members
    Mixed,
    /// The same tables; each merchant gets a 30th of the rate as updates
    Merchants,
    /// Only ZADD with a trim, on three sorted sets of 20 members
    AddSmall,
    /// The same with 100,000 members
    AddLarge,
    /// Only ZCOUNT, on three sorted sets of 20 members
    CountSmall,
    /// The same with 100,000 members
    CountLarge,
    /// Only a sliding-window script, on three sorted sets of 20 members
    ScriptSmall,
    /// The same with 100,000 members
    ScriptLarge,
    /// The same on the many sliding windows of `mixed`
    ScriptMany,
}

fn create_table(row_count: usize, collection: CollectionSpec) -> TableSpec {
    TableSpec {
        collection: Some(collection),
        edit_share: 1.0,
        ..TableSpec::new(row_count, 0, None)
    }
}

fn create_merchants(member_count: usize, weight: u8) -> TableSpec {
    let collection = CollectionSpec {
        kind: SortedSet,
        member_count: 1.into(),
        hot_key_count: MERCHANT_COUNT,
        hot_member_count: member_count,
        uses_script: false,
    };
    TableSpec { weight, hot_key_share: 1.0, ..create_table(MERCHANT_COUNT as usize, collection) }
}

fn draw_table(random: &mut SmallRng, kind: CollectionKind, max: usize, weight: u8) -> TableSpec {
    let member_count = SizeRange { min: random.random_range(1..=3), max };
    let collection = CollectionSpec {
        kind,
        member_count,
        hot_key_count: 0,
        hot_member_count: 0,
        uses_script: false,
    };
    let table = create_table(draw_magnitude(random, 100_000, 300_000), collection);
    TableSpec { weight, skew: draw_share(random, 1.0, 0.6..1.1), ..table }
}

/// The tables other than the merchants have a weight of 20 in all.
fn draw_mix(seed: u32, merchant_weight: u8) -> Workload {
    let random = &mut SmallRng::seed_from_u64(seed.into());
    let mut workload = Workload {
        seed,
        fetch_width: draw_size_range(random, 20, 200),
        absent_share: draw_share(random, 1.0, 0.1..0.4),
        writes_per_read: draw_share(random, 1.0, 0.15..0.6),
        write_pipeline_length: SizeRange { min: 1, max: draw_magnitude(random, 4, 100) },
        connections_per_node: draw_magnitude(random, 8, 64),
        shares_connections: matches!(seed % 4, 1 | 2),
        ..Workload::new(create_merchants(MERCHANT_MEMBER_COUNT, merchant_weight))
    };
    let tables = [(SortedSet, 10_000, 10), (Set, 1000, 6), (List, 100, 4)];
    workload.tables.extend(tables.map(|(kind, max, weight)| draw_table(random, kind, max, weight)));
    workload
}

fn enable_scripts(mut workload: Workload) -> Workload {
    let collections = workload.tables.iter_mut().filter_map(|table| table.collection.as_mut());
    collections.for_each(|collection| collection.uses_script = true);
    workload
}

impl VelocityMix {
    pub fn draw_workload(self, seed: u32) -> Workload {
        let (member_count, writes_per_read) = match self {
            Self::Mixed => return draw_mix(seed, 1),
            Self::Merchants => {
                let write_pipeline_length = 1.into();
                return Workload {
                    writes_per_read: 0.25,
                    write_pipeline_length,
                    ..draw_mix(seed, 20)
                };
            }
            Self::ScriptSmall => return enable_scripts(Self::AddSmall.draw_workload(seed)),
            Self::ScriptLarge => return enable_scripts(Self::AddLarge.draw_workload(seed)),
            Self::ScriptMany => {
                let tables = vec![draw_mix(seed, 1).tables.remove(1)];
                return enable_scripts(Workload { tables, ..Self::AddSmall.draw_workload(seed) });
            }
            Self::AddSmall => (SMALL_MEMBER_COUNT, ONLY_WRITES),
            Self::AddLarge => (MERCHANT_MEMBER_COUNT, ONLY_WRITES),
            Self::CountSmall => (SMALL_MEMBER_COUNT, 0.0),
            Self::CountLarge => (MERCHANT_MEMBER_COUNT, 0.0),
        };
        // Long pipelines, so that system calls are a small part of the CPU time.
        Workload {
            seed,
            fetch_width: 200.into(),
            absent_share: 0.0,
            writes_per_read,
            write_pipeline_length: 200.into(),
            connections_per_node: 8,
            ..Workload::new(create_merchants(member_count, 1))
        }
    }
}
