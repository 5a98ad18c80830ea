//! `tierkv backup` and `tierkv promote`.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result, ensure};
use async_trait::async_trait;
use bytesize::ByteSize;
use tierkv_admin::{
    Admin, Backup, BackupEnded, BackupSource, DestructionEvidence, ForgetOutcome, PassSummary,
    PromotionOptions,
};
use tierkv_bulk::Progress;
use tierkv_cluster::list_node_addresses;
use tierkv_engine::BackupConnector;
use tierkv_format::ClusterRecord;
use tierkv_format::backup::BackupLocation;
use tierkv_runtime::Env;
use tierkv_s3::{BucketState, S3Backend, check_store};
use tierkv_store::{Backend, Store, StoreConfig};
use tokio::time::{Duration, Instant, sleep, sleep_until};

use super::admin::ensure_offline;
use super::ledger_key::read_ledger_key;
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
    /// State that --endpoint is the new address of the server that the backup has recorded for --store
    #[arg(long, conflicts_with = "forget")]
    accept_new_endpoint: bool,
    /// Stop waiting for this backup, or the bucket from before a promotion, after its destruction
    #[arg(long, value_name = "s3://BUCKET/PREFIX", value_parser = parse_url, conflicts_with_all = ["to", "follow"])]
    forget: Option<String>,
    /// With --forget, or a new --to-endpoint: state that the former objects and their versions are destroyed, if the bucket cannot show that
    #[arg(long)]
    destroyed: bool,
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
    /// With --accept-lost-writes: accept that the backup has lost journal objects, or was forgotten, which undoes deletes
    #[arg(long, requires = "accept_lost_writes")]
    accept_lost_deletes: bool,
    /// With --accept-lost-writes: accept that the backup has lost table or log objects, whose keys return CORRUPT
    #[arg(long, requires = "accept_lost_writes")]
    accept_damage: bool,
    /// The ledger key, if the cluster keeps it outside the bucket. Without it, snapshots cannot be restored, and the nodes load the whole journal at their start
    #[arg(long, value_name = "FILE")]
    ledger_key_file: Option<PathBuf>,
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
    fn get_own_url(&self) -> String {
        parse_url(&self.store).unwrap_or_default()
    }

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

/// Call it after a change of the cluster record at `location`, which a promotion must not undo.
pub async fn copy_settings_to_backup(
    location: &StoreOptions,
    record: &ClusterRecord,
) -> Result<()> {
    if record.backup.is_some() {
        let copy = async { open_admin(location).await?.copy_settings_to_backup(location).await };
        copy.await
            .context("the change is stored, but the backup lacks it until `tierkv backup` runs")?;
    }
    Ok(())
}

/// Is `tierkv backup --forget`.
async fn forget_copy(admin: &Admin, args: &BackupArgs, target: &BackupLocation) -> Result<()> {
    let (record, url) = (&admin.cluster_record, &target.url);
    if admin.find_copy(url).is_none() {
        let urls = Vec::from_iter(
            record.backup.iter().chain(&record.former_stores).map(|copy| &*copy.url),
        );
        ensure!(
            urls.is_empty(),
            "the cluster has no copy at {url}, only at {}",
            urls.join(" and ")
        );
        return print_line("The cluster has no copy to forget.");
    }
    let backend = args.location.locate_copy(target).connect_backend().await?;
    let evidence = match backend.read_bucket_state().await {
        _ if args.destroyed => DestructionEvidence::Destroyed,
        // The source of a backup from 0.3.0, or on Amazon S3, has no recorded endpoint.
        _ if target.endpoint.is_none()
            && backend.get_endpoint().is_some()
            && record.former_stores.iter().any(|former| former.url == *url) =>
        {
            DestructionEvidence::Unknown(
                "the record does not name its server, so pass --to-endpoint".into(),
            )
        }
        Ok(BucketState::Missing) => DestructionEvidence::Destroyed,
        Ok(BucketState::Unversioned) => DestructionEvidence::Unversioned,
        Ok(BucketState::Versioned) => {
            DestructionEvidence::Unknown("its bucket keeps the versions of deleted objects".into())
        }
        Err(error) => DestructionEvidence::Unknown(format!("cannot check versioning: {error}")),
    };
    let store = create_store(&admin.env, backend);
    print_line(match admin.forget_copy(&args.location, target, &store, evidence).await? {
        ForgetOutcome::Destroyed => format!("Forgot {url}."),
        ForgetOutcome::LeftToSource { source_url } => format!(
            "Forgot {url}, which remains the backup of {source_url}. If the cluster has moved from \
             there, destroy both, because later deletes reach neither, and start a new backup."
        ),
        ForgetOutcome::Detached { cause } => format!(
            "Deletes no longer reach {url}, so never promote it for this cluster. Cannot check that it is destroyed: \
             {cause}. Erasure receipts stay pending until you destroy it and repeat this command, \
             if necessary with --destroyed."
        ),
    })
}

pub async fn run_backup(args: BackupArgs) -> Result<()> {
    let (env, source_backend) =
        (Env::for_current_runtime(), args.location.connect_backend().await?);
    let admin = Admin::open(env.clone(), create_store(&env, source_backend.clone())).await?;
    let url = args.to.clone().or(args.forget.clone()).context("expected --to or --forget")?;
    let stored = admin.find_copy(&url).cloned();
    let mut target = stored.unwrap_or(BackupLocation { url, ..BackupLocation::default() });
    target.endpoint = args.to_endpoint.clone().or(target.endpoint);
    target.region = args.to_region.clone().or(target.region);
    if args.forget.is_some() {
        return forget_copy(&admin, &args, &target).await;
    }
    let target_options = args.location.locate_copy(&target);
    args.location.warn_if_kms_key_is_unused(&target_options);
    let backend = target_options.connect_backend().await?;
    for warning in check_store(&env, &backend).await.context("the backup's bucket")?.warnings {
        eprintln!("warning: {warning}");
    }
    let source = BackupSource {
        connector: &args.location,
        endpoint: source_backend.get_endpoint(),
        region: Some(source_backend.get_region().into()),
        accepts_new_endpoint: args.accept_new_endpoint,
    };
    let store = create_store(&env, backend.clone());
    admin.check_former_location(&args.location, (&target.url, &store), args.destroyed).await?;
    let copy = admin.register_backup(store, source, target.clone()).await?;
    // The stop check challenges each node, which is needless while any may run.
    let is_source_stopped =
        list_node_addresses(&admin.store).await.is_ok_and(|nodes| nodes.is_empty())
            && ensure_offline(&admin).await.is_ok();
    let progress = Progress::new("Copying", admin.cluster_record.namespace_count.into());
    let backup = Backup::new(admin, copy, is_source_stopped);
    if args.follow {
        let mut signals = StopSignals::install()?;
        tokio::select! {
            result = follow_source(&backup, &backend, progress) => result?,
            () = signals.wait() => {}
        }
    } else {
        let summary =
            backup.run_pass(false, move |count| progress.set_position(count as u64)).await?;
        ensure!(summary.problems.is_empty(), "{}", summary.problems.join("\n"));
        print_line(describe_pass(&summary))?;
    }
    print_line(format!(
        "Deletes wait for {0}, and erasure receipts stay pending until this command runs again. \
         Repeat it regularly, or destroy the backup and run `tierkv backup --forget {0}`.",
        target.url
    ))
}

/// Only the first pass shows `progress`. `backend` is the backup's bucket.
async fn follow_source(
    backup: &Arc<Backup>,
    backend: &S3Backend,
    progress: Progress,
) -> Result<()> {
    let mut progress = Some(progress);
    loop {
        let (start_time, progress) = (Instant::now(), progress.take());
        let report = move |count| progress.iter().for_each(|each| each.set_position(count as u64));
        // A pass does not read the copied objects again, so it cannot notice that a rule removes them.
        let pass = async {
            backend.check_lifecycle_rules().await.context("the backup's bucket")?;
            backup.run_pass(true, report).await
        };
        match pass.await {
            Ok(summary) => {
                summary.problems.iter().for_each(|problem| eprintln!("warning: {problem}"));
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
    let ledger_key = args.ledger_key_file.as_deref().map(read_ledger_key).transpose()?;
    let admin = Admin { ledger_key, ..open_admin(&args.location).await? };
    ensure!(
        ledger_key.is_none() || admin.has_ledger_key(),
        "--ledger-key-file is not the key that `tierkv ledger-key` has set for this cluster"
    );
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
        source.retire_into(&admin, check_stopped, report).await?;
    }
    let is_forgotten = admin.is_forgotten_by_source(&args.location).await;
    let options = PromotionOptions {
        is_forgotten: is_forgotten == Some(true),
        accepts_lost_deletes: args.accept_lost_deletes,
        accepts_damage: args.accept_damage,
        ..PromotionOptions::default()
    };
    let summary = admin.promote_backup(options, report).await?;
    drop(progress);
    print_line(match (&record.source, summary.copied_before_ms) {
        (None, _) => format!("{url} is already a cluster."),
        _ if args.cutover => format!("{url} is now a cluster, with every acknowledged write."),
        _ if args.accept_lost_deletes => format!(
            "{url} is now a cluster. Before clients connect, repeat the deletes and erasures since {}.",
            summary
                .copied_before_ms
                .map_or("the backup began".into(), |ms| format_time(ms / 1000 * 1000))
        ),
        _ if args.accept_damage => format!(
            "{url} is now a cluster, with every acknowledged delete. `tierkv verify` lists the keys that it has lost."
        ),
        (Some(_), None) => format!("{url} is now a cluster, with every acknowledged delete."),
        (Some(_), Some(time_ms)) => format!(
            "{url} is now a cluster, with every acknowledged delete and every write from before {}.",
            format_time(time_ms / 1000 * 1000)
        ),
    })?;
    // If the backup was unreachable until the old cluster ended, neither can show a `--forget`.
    if record.source.is_some() && !args.cutover && is_forgotten.is_none() {
        print_line(
            "The old bucket does not show this backup. If its cluster ran `tierkv backup --forget` for this backup, all its later deletes and \
             erasures are missing. In that case, repeat them before clients connect.",
        )?;
    }
    summary.former_stores.iter().try_for_each(|former| {
        print_line(format!(
            "No node may run on {0}. Erasure receipts stay pending until you destroy it and run \
             `tierkv backup --store {url} --forget {0}`.",
            former.url
        ))
    })
}
