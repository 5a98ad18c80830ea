//! `tierkv backup` and `tierkv promote`.

use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytesize::ByteSize;
use tierkv_admin::{Admin, Backup, BackupEnded, PassSummary};
use tierkv_bulk::Progress;
use tierkv_cluster::list_node_addresses;
use tierkv_engine::BackupConnector;
use tierkv_format::backup::BackupLocation;
use tierkv_runtime::Env;
use tierkv_s3::{S3Backend, check_store};
use tierkv_store::{Backend, Store, StoreConfig};
use tokio::time::{Duration, Instant, sleep, sleep_until};

use super::admin::ensure_offline;
use super::options::StoreOptions;
use super::print_line;
use super::snapshots::format_time;
use super::system::StopSignals;

const FAILED_PASS_DELAY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct BackupArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// Location of the backup. The nodes need access to it too
    #[arg(long, value_name = "s3://BUCKET/PREFIX", value_parser = parse_url, required_unless_present = "forget")]
    to: Option<String>,
    /// URL of the backup's server [default: that of the last backup, then --endpoint]
    #[arg(long, value_name = "URL")]
    to_endpoint: Option<String>,
    /// Region of the backup's bucket [default: that of the last backup, then --region]
    #[arg(long, value_name = "REGION")]
    to_region: Option<String>,
    /// Keep the backup current until stopped
    #[arg(long)]
    follow: bool,
    /// State that this backup, or the bucket from before a promotion, is destroyed
    #[arg(long, value_name = "s3://BUCKET/PREFIX", value_parser = parse_url, conflicts_with_all = ["to", "follow"])]
    forget: Option<String>,
}

#[derive(clap::Args)]
pub struct PromoteArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// Accept that the writes since the backup's last pass are lost. Acknowledged deletes are kept
    #[arg(long)]
    accept_lost_writes: bool,
    /// Move the cluster here without loss. Its nodes must be stopped, and can never start on the old bucket again
    #[arg(long, conflicts_with = "accept_lost_writes")]
    cutover: bool,
}

/// Returns the form in which the cluster record holds it.
fn parse_url(text: &str) -> Result<String, &'static str> {
    let url = text.trim().trim_end_matches('/');
    url.starts_with("s3://").then(|| url.into()).ok_or("expected s3://BUCKET/PREFIX")
}

impl StoreOptions {
    fn locate_copy(&self, location: &BackupLocation) -> Self {
        self.locate_other_store(&location.url, location.endpoint.clone(), location.region.clone())
    }

    async fn connect_backend(&self) -> Result<Arc<S3Backend>> {
        Ok(Arc::new(S3Backend::connect(self.create_s3_config()?).await?))
    }
}

/// A node's options supply what the backup's location omits.
#[async_trait]
impl BackupConnector for StoreOptions {
    async fn connect(&self, location: &BackupLocation) -> Result<Arc<dyn Backend>, String> {
        Ok(self
            .locate_copy(location)
            .connect_backend()
            .await
            .map_err(|error| format!("{error:#}"))?)
    }
}

/// No reads compete with these commands, so their background requests get far more room than a node's.
fn create_store(env: &Env, backend: Arc<S3Backend>) -> Store {
    let config = StoreConfig {
        max_in_flight_request_count: 2048,
        max_in_flight_bytes: 4 << 30,
        ..StoreConfig::default()
    };
    Store::new(env.clone(), backend, config)
}

async fn open_admin(location: &StoreOptions) -> Result<Admin> {
    let env = Env::for_current_runtime();
    Admin::open(env.clone(), create_store(&env, location.connect_backend().await?)).await
}

fn describe_pass(summary: &PassSummary) -> String {
    format!(
        "Copied {}. The backup has every write from before {}.",
        ByteSize(summary.copied_bytes),
        format_time(summary.start_ms / 1000 * 1000)
    )
}

pub async fn run_backup(args: BackupArgs) -> Result<()> {
    let BackupArgs { location, to, to_endpoint, to_region, follow, forget } = args;
    let (admin, is_forgetting) = (open_admin(&location).await?, forget.is_some());
    let url = to.or(forget).context("expected --to or --forget")?;
    let stored = admin.find_copy(&url).cloned();
    let mut target = stored.clone().unwrap_or(BackupLocation { url, ..BackupLocation::default() });
    (target.endpoint, target.region) =
        (to_endpoint.or(target.endpoint), to_region.or(target.region));
    if is_forgetting && stored.is_none() {
        let record = &admin.cluster_record;
        let urls = Vec::from_iter(
            record.backup.iter().chain(&record.former_stores).map(|copy| &*copy.url),
        );
        ensure!(
            urls.is_empty(),
            "the cluster has no copy at {}, only at {}",
            target.url,
            urls.join(" and ")
        );
        return print_line("The cluster has no copy to forget.");
    }
    let backend = location.locate_copy(&target).connect_backend().await?;
    let store = create_store(&admin.env, backend.clone());
    if is_forgetting {
        if let Some(error) = admin.forget_copy(&target, &store).await? {
            eprintln!(
                "warning: cannot check that {} is destroyed; if it returns, destroy it: {error}",
                target.url
            );
        }
        return print_line(format!("Forgot {}.", target.url));
    }
    for warning in check_store(&admin.env, &backend).await.context("the backup's bucket")?.warnings
    {
        eprintln!("warning: {warning}");
    }
    let StoreOptions { store: source_url, endpoint, region, .. } = location;
    let url = parse_url(&source_url).map_err(anyhow::Error::msg)?;
    let source = BackupLocation { url, endpoint, region, ..BackupLocation::default() };
    let copy = admin.register_backup(store, source, target.clone()).await?;
    let is_source_stopped =
        list_node_addresses(&admin.store).await.is_ok_and(|nodes| nodes.is_empty());
    let progress = Progress::new("Copying", admin.cluster_record.namespace_count.into());
    let backup = Backup::new(admin, copy, is_source_stopped);
    if follow {
        let mut signals = StopSignals::install()?;
        tokio::select! {
            result = follow_source(&backup, progress) => result?,
            () = signals.wait() => {}
        }
    } else {
        let summary =
            backup.run_pass(false, move |count| progress.set_position(count as u64)).await?;
        print_line(describe_pass(&summary))?;
    }
    print_line(format!(
        "Deletes wait for {0}, and erasure receipts stay pending until this command runs again. \
         Repeat it regularly, or destroy the backup and run `tierkv backup --forget {0}`.",
        target.url
    ))
}

/// Only the first pass shows `progress`.
async fn follow_source(backup: &Arc<Backup>, progress: Progress) -> Result<()> {
    let mut progress = Some(progress);
    loop {
        let (start_time, progress) = (Instant::now(), progress.take());
        let report = move |count| progress.iter().for_each(|each| each.set_position(count as u64));
        match backup.run_pass(true, report).await {
            Ok(summary) => {
                // A closed output must not stop the backup.
                let _ = print_line(describe_pass(&summary));
                sleep_until(start_time + summary.interval).await;
            }
            Err(error) if error.is::<BackupEnded>() => return Err(error),
            Err(error) => {
                eprintln!("warning: the pass failed, and is repeated: {error:#}");
                sleep(FAILED_PASS_DELAY).await;
            }
        }
    }
}

/// Is `tierkv repair --from-backup`.
pub async fn repair_from_backup(
    location: &StoreOptions,
    namespaces: &[u16],
    is_applied: bool,
) -> Result<()> {
    let admin = open_admin(location).await?;
    let backup = admin.cluster_record.backup.as_ref().context("the cluster has no backup")?;
    let copy = open_admin(&location.locate_copy(backup)).await.context("the backup")?;
    let summary = admin.repair_from_backup(&copy, namespaces, is_applied).await?;
    summary.other_findings.iter().try_for_each(print_line)?;
    print_line(match (summary.object_count, is_applied) {
        (0, _) => "The backup has no object that the cluster needs.".into(),
        (count, true) => {
            format!("Copied {count} objects from the backup. Their owners withdraw the damage.")
        }
        (count, false) => format!(
            "The backup has {count} damaged objects intact. Repeat this command with --apply."
        ),
    })?;
    let count = summary.other_findings.len();
    ensure!(count == 0, "the backup cannot replace {count} damaged objects; see `tierkv repair`");
    Ok(())
}

pub async fn run_promote(args: PromoteArgs) -> Result<()> {
    let admin = open_admin(&args.location).await?;
    let (record, url) = (&admin.cluster_record, &args.location.store);
    ensure!(
        record.source.is_none() || args.accept_lost_writes || args.cutover,
        "promotion loses the writes since the backup's last pass, except deletes; pass --accept-lost-writes, or --cutover if the old bucket is intact"
    );
    let progress = Mutex::new(None::<(&str, Progress)>);
    let report = |phase, count| {
        let mut progress = progress.lock().expect("no thread panics");
        progress.take_if(|(current, _)| *current != phase);
        let create = || (phase, Progress::new(phase, record.namespace_count.into()));
        progress.get_or_insert_with(create).1.set_position(count as u64);
    };
    if let Some(source) = record.source.as_ref().filter(|_| args.cutover) {
        let source =
            open_admin(&args.location.locate_copy(source)).await.context("the old bucket")?;
        let check_stopped =
            || async { ensure_offline(&source).await.context("--cutover needs all nodes stopped") };
        source.retire_into(&admin, check_stopped, |count| report("Copying", count)).await?;
    }
    let summary = admin.promote_backup(report).await?;
    drop(progress);
    print_line(match (&record.source, summary.copied_before_ms) {
        (None, _) => format!("{url} is already a cluster."),
        _ if args.cutover => format!("{url} is now a cluster, with every acknowledged write."),
        (Some(_), None) => format!("{url} is now a cluster, with every acknowledged delete."),
        (Some(_), Some(time_ms)) => format!(
            "{url} is now a cluster, with every acknowledged delete and every write from before {}.",
            format_time(time_ms / 1000 * 1000)
        ),
    })?;
    summary.former_stores.iter().try_for_each(|former| {
        print_line(format!(
            "No node may run on {0}. Erasure receipts stay pending until you destroy it and run \
             `tierkv backup --store {url} --forget {0}`.",
            former.url
        ))
    })
}
