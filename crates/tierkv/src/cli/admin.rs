//! `tierkv verify`, `inspect` and `repair`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tierkv_admin::{Admin, RepairOptions, format_outline};
use tierkv_cluster::ensure_no_node_runs;
use tierkv_format::NamespaceId;
use tierkv_runtime::Env;

use super::ledger_key::read_ledger_key;
use super::node::open_probe_network;
use super::options::StoreOptions;
use super::print_line;

#[derive(clap::Args)]
pub struct VerifyArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// Check only these namespaces, separated by commas
    #[arg(long, value_name = "NUMBER", value_delimiter = ',')]
    namespace: Vec<NamespaceId>,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct InspectArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// Show this namespace's manifest [default: a summary of all namespaces]
    #[arg(long, value_name = "NUMBER", conflicts_with = "object")]
    namespace: Option<NamespaceId>,
    /// Show this manifest, segment or run index, such as n00003/manifest/0
    #[arg(long, value_name = "KEY")]
    object: Option<String>,
    /// Also list the segment's records with their keys, which may be personal data
    #[arg(long, requires = "object")]
    keys: bool,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
pub struct RepairArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// Repair only these namespaces, separated by commas
    #[arg(long, value_name = "NUMBER", value_delimiter = ',')]
    namespace: Vec<NamespaceId>,
    /// Only copy damaged table objects back from the backup. The nodes may keep running
    #[arg(long, conflicts_with_all = ["drop_damaged", "accept_rollback", "accept_lost_writes", "reset_clock", "end_erase_blocks"])]
    from_backup: bool,
    /// Drop the keys that damage affects: they read as absent instead of CORRUPT
    #[arg(long)]
    drop_damaged: bool,
    /// Accept a bucket that was restored from an old copy. Keys deleted since then return
    #[arg(long)]
    accept_rollback: bool,
    /// Rebuild a lost manifest object. If a log segment was lost with it, that commit is undone: older
    /// values and deleted keys return
    #[arg(long, visible_alias = "trust-logs")]
    accept_lost_writes: bool,
    /// Lower a namespace clock that is in the future. Keys that it expired stay absent
    #[arg(long)]
    reset_clock: bool,
    /// Admit writes of the keys whose ERASE this or an earlier --drop-damaged may have lost
    #[arg(long)]
    end_erase_blocks: bool,
    /// The ledger key, if the cluster keeps it outside the bucket
    #[arg(long, value_name = "FILE")]
    ledger_key_file: Option<PathBuf>,
    /// Carry out the plan. All nodes must be stopped, except for --from-backup
    #[arg(long)]
    apply: bool,
}

pub async fn open_admin(location: &StoreOptions) -> Result<Admin> {
    let env = Env::for_current_runtime();
    Admin::open(env.clone(), location.open_store(&env).await?).await
}

pub async fn run_verify(args: VerifyArgs) -> Result<()> {
    let admin = open_admin(&args.location).await?;
    let report = admin.verify(&args.namespace).await?;
    print_line(if args.json {
        serde_json::to_string_pretty(&report)?
    } else {
        report.to_string()
    })?;
    admin.verify_unnamed_objects().await?;
    let damaged_count = report.count_damaged_objects();
    ensure!(damaged_count == 0, "damaged objects: {damaged_count}; see `tierkv repair`");
    let node_ids = tierkv_cluster::list_corrupt_registrations(&admin.store).await?;
    ensure!(
        node_ids.is_empty(),
        "the registration of {} is corrupt; if that persists, stop the node and run `tierkv node forget` with `--exited`",
        node_ids.join(" and ")
    );
    Ok(())
}

pub async fn run_inspect(args: InspectArgs) -> Result<()> {
    let admin = open_admin(&args.location).await?;
    let description = match (args.object, args.namespace) {
        (Some(key), _) => admin.inspect_object(&key, args.keys).await?,
        (None, Some(namespace)) => admin.inspect_namespace(namespace).await?,
        (None, None) => admin.inspect_cluster().await?,
    };
    print_line(if args.json { format!("{description:#}") } else { format_outline(&description) })
}

pub async fn ensure_offline(admin: &Admin) -> Result<()> {
    let Admin { env, store, cluster_record, .. } = admin;
    Ok(ensure_no_node_runs(env, store, cluster_record, &open_probe_network()?).await?)
}

pub async fn run_repair(args: RepairArgs) -> Result<()> {
    if args.from_backup {
        return super::backup::repair_from_backup(&args.location, &args.namespace, args.apply)
            .await;
    }
    let ledger_key = args.ledger_key_file.as_deref().map(read_ledger_key).transpose()?;
    let admin = Admin { ledger_key, ..open_admin(&args.location).await? };
    let check_offline =
        async || ensure_offline(&admin).await.context("--apply needs all nodes stopped");
    if args.apply {
        check_offline().await?;
    }
    let options = RepairOptions {
        namespaces: args.namespace,
        drops_damaged: args.drop_damaged,
        accepts_rollback: args.accept_rollback,
        trusts_logs: args.accept_lost_writes,
        resets_clock: args.reset_clock,
        ends_erase_blocks: args.end_erase_blocks,
    };
    let plan = admin.plan_repair(options).await?;
    if !plan.has_changes() {
        print_line(format!("{plan}There is nothing to change."))?;
    } else if args.apply {
        print_line(format!("{plan}Applying this plan."))?;
        // Planning reads every object, so a node may have started since the first check.
        check_offline().await?;
        admin.apply_repair(&plan).await?;
        print_line("The repair is complete. Start the nodes.")?;
        if let Some(backup) = admin.cluster_record.backup.as_ref().filter(|_| args.accept_rollback)
        {
            print_line(format!(
                "If {0} has a later pass than this bucket, deletes get INDETERMINATE. Promote that backup \
                 instead, or run `tierkv backup --forget {0}`.",
                backup.url
            ))?;
        }
    } else {
        print_line(format!(
            "{plan}Nothing was changed. Stop all nodes and repeat this command with --apply."
        ))?;
    }
    ensure!(
        !plan.needs_accepted_rollback(),
        "a namespace was restored from an old copy; restore its newer objects, or add --accept-rollback"
    );
    ensure!(
        !plan.needs_trusted_logs(),
        "the last commit is unreadable; restore its objects, or accept that it may be undone with --accept-lost-writes (or --trust-logs)"
    );
    if plan.leaves_damage() {
        print_line(
            "Damage remains. To give the affected keys up, use --drop-damaged with --namespace.",
        )?;
    }
    Ok(())
}
