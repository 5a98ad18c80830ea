//! Measures the tree and its formats. `benchmarks/README.md` has the results.

mod blocks;
mod compaction;
mod filters;
mod fixture;
mod hit_ratio;
mod policy;
mod rows;
mod scale;
mod warm_up;

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Block sizes and codecs on feature rows.
    Blocks,
    /// CPU time of flush and compaction, and GETs and CPU time of lookups.
    Compaction {
        #[arg(long, default_value_t = 2_000_000)]
        row_count: u64,
    },
    /// Memory, I/O and CPU time of filters.
    Filters {
        #[arg(long, default_value_t = 40_000_000)]
        key_count: u64,
    },
    /// The SSD's miss ratio beside an ideal cache's, with writes and compaction.
    HitRatio(hit_ratio::Arguments),
    /// Merge policies on simulated run sizes.
    Policy,
    /// The manifest and the first reads of a namespace with synthetic metadata.
    Scale,
    /// The hit ratio after a restart with an empty disk, in simulated time.
    WarmUp(warm_up::Arguments),
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    match Command::parse() {
        Command::Blocks => blocks::compare_blocks(),
        Command::Compaction { row_count } => compaction::measure_tree(row_count).await,
        Command::Filters { key_count } => filters::measure_filters(key_count).await,
        Command::HitRatio(arguments) => hit_ratio::measure_hit_ratio(arguments).await,
        Command::Policy => policy::compare_policies(),
        Command::Scale => scale::measure_scale().await,
        Command::WarmUp(arguments) => warm_up::measure_warm_up(arguments).await,
    }
}
