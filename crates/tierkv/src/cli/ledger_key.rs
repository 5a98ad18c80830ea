//! `tierkv ledger-key`, and reading the key file.

use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tierkv_admin::Admin;
use tierkv_engine::{read_cluster_record, read_head, update_cluster_record};
use tierkv_format::ledger::LedgerKey;
use tierkv_format::{ClusterRecord, Feature};
use tierkv_runtime::Env;
use tierkv_store::Store;

use super::admin::ensure_offline;
use super::options::StoreOptions;
use super::print_line;

const MIN_SECRET_BYTES: usize = 32;
const MAX_FILE_BYTES: usize = 4096;

#[derive(clap::Args)]
pub struct LedgerKeyArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// File with at least 32 random characters, such as the output of `openssl rand -hex 32`
    #[arg(long, value_name = "FILE")]
    ledger_key_file: PathBuf,
    /// Replace a key that is in use. All recorded deletes and erasure receipts become unusable
    #[arg(long)]
    accept_lost_deletes: bool,
    /// With --accept-lost-deletes: accept that every erased key can be written again
    #[arg(long, requires = "accept_lost_deletes")]
    end_erase_blocks: bool,
}

pub fn read_ledger_key(path: &Path) -> Result<LedgerKey> {
    let mut content = Vec::new();
    std::fs::File::open(path)
        .and_then(|file| file.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut content))
        .with_context(|| format!("cannot read ledger_key_file {}", path.display()))?;
    let secret = content.trim_ascii();
    ensure!(
        secret.len() >= MIN_SECRET_BYTES && content.len() <= MAX_FILE_BYTES,
        "ledger_key_file {} must have {MIN_SECRET_BYTES} to {MAX_FILE_BYTES} bytes",
        path.display()
    );
    Ok(LedgerKey::from_secret(secret))
}

/// A repair can have recreated any namespace without its ledger.
async fn has_ledger(store: &Store, record: &ClusterRecord) -> Result<bool> {
    for namespace in 0..record.namespace_count {
        if read_head(store, namespace).await?.manifest.ledger.is_some() {
            return Ok(true);
        }
    }
    Ok(false)
}

pub async fn run_ledger_key(args: LedgerKeyArgs) -> Result<()> {
    let key = read_ledger_key(&args.ledger_key_file)?;
    let env = Env::for_current_runtime();
    let store = args.location.open_store(&env).await?;
    let fingerprint = key.get_fingerprint();
    let record = read_cluster_record(&store).await?;
    if record.ledger_key_fingerprint != Some(fingerprint)
        && !args.end_erase_blocks
        && has_ledger(&store, &record).await?
    {
        ensure!(
            !record.features.contains(Feature::EraseBlocks)
                || record.settings.erase_block_ms == Some(0),
            "the deletion ledger already uses another key; a change makes its entries and all \
             erasure receipts unusable, and every erased key writable, so it needs \
             --accept-lost-deletes and --end-erase-blocks; afterwards, repeat each ERASE that must still block"
        );
        ensure!(
            args.accept_lost_deletes,
            "the deletion ledger already uses another key; a change makes its entries and all \
             erasure receipts unusable, so it needs --accept-lost-deletes"
        );
    }
    // A node reads its key at its start, and later entries under the former key could not be found.
    let needs_stop = record.ledger_key_fingerprint != Some(fingerprint)
        && record.features.contains(Feature::DeletionLedger);
    let admin = Admin { env, store, cluster_record: record, ledger_key: None };
    if needs_stop {
        ensure_offline(&admin).await.context("a new ledger key needs all nodes stopped")?;
    }
    let set_key = |record: &mut ClusterRecord| record.ledger_key_fingerprint = Some(fingerprint);
    update_cluster_record(&admin.env, &admin.store, set_key).await?;
    if needs_stop {
        ensure_offline(&admin).await.context(
            "the key is changed, but a node has started meanwhile; stop all nodes, start them with \
             --ledger-key-file, and repeat the erasures since this command began",
        )?;
    }
    super::backup::copy_settings_to_backup(&args.location, &admin.cluster_record).await?;
    print_line(format!(
        "The ledger key has fingerprint {fingerprint:016x}. Start or restart every node with --ledger-key-file."
    ))
}
