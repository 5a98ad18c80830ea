//! `tierkv generate`.

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_admin::Admin;
use tierkv_bulk::{GenerateOptions, generate_runs};
use tierkv_runtime::Env;

use super::options::StoreOptions;
use super::print_line;

const MANIFEST_CONCURRENCY: usize = 32;

#[derive(clap::Args)]
pub struct GenerateArgs {
    #[command(flatten)]
    location: StoreOptions,
    #[command(flatten)]
    options: GenerateOptions,
}

pub fn run_generate(args: GenerateArgs) -> Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    runtime.block_on(generate_rows(args, runtime.metrics().num_workers()))
}

async fn generate_rows(
    GenerateArgs { location, options }: GenerateArgs,
    thread_count: usize,
) -> Result<()> {
    let env = Env::for_current_runtime();
    let store = location.open_store(&env).await?;
    let admin = Admin::open(env.clone(), store.clone()).await?;
    let (cluster, allocator) = (admin.cluster_record.clone(), admin.create_initial_allocator());
    let checks =
        stream::iter(0..cluster.namespace_count).map(|namespace| admin.ensure_unused(namespace));
    checks.buffer_unordered(MANIFEST_CONCURRENCY).try_collect::<()>().await?;
    let runs = generate_runs(env, store, cluster, allocator, options, thread_count).await?;
    let Some(runs) = runs else {
        return print_line(
            "Built this shard. Once all are built, repeat the command without the shard options.",
        );
    };
    let publications = stream::iter((0..).zip(runs))
        .map(|(namespace, parts)| admin.publish_initial_run(namespace, parts));
    publications.buffer_unordered(MANIFEST_CONCURRENCY).try_collect::<()>().await?;
    print_line(format!(
        "Published {} rows. Read them with `tierkv bench --generated`.",
        options.rows
    ))
}
