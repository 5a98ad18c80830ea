//! `tierkv migrate`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, Result, bail};
use redis::{ConnectionAddr, IntoConnectionInfo};
use tierkv_bulk::{Migration, MigrationOptions, abort_migrations};

use super::client::ClientOptions;
use super::client_connection::{create_tls_config, open_connection};
use super::print_line;
use super::system::StopSignals;

#[derive(clap::Args)]
pub struct MigrateArgs {
    /// A Redis or Valkey server, or any node of such a cluster: redis://[USER:PASSWORD@]HOST:PORT[/DATABASE],
    /// or rediss:// for TLS. Pass a password in the variable, which other users cannot list
    #[arg(
        long,
        value_name = "URL",
        env = "TIERKV_MIGRATE_FROM",
        hide_env_values = true,
        required_unless_present = "abort"
    )]
    from: Option<String>,
    /// Any node of the tierkv cluster
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7000")]
    address: String,
    #[command(flatten)]
    options: MigrationOptions,
    /// Only compare the two sides
    #[arg(long)]
    compare: bool,
    /// End all running or killed migrations, so that the cluster accepts imports of newer data again
    #[arg(long, conflicts_with_all = ["compare", "resume", "prefix"])]
    abort: bool,
    #[command(flatten, next_help_heading = "Connection")]
    client: ClientOptions,
}

pub async fn run_migrate(args: MigrateArgs) -> Result<()> {
    let connect_target = |address: &str, timeout| args.client.connect_for_writes(address, timeout);
    let Some(source_url) = args.from.as_deref().filter(|_| !args.abort) else {
        abort_migrations(&args.address, &connect_target)?;
        return print_line("No migration is open. The keys that were copied remain.");
    };
    // The message omits the URL, which may hold a password.
    const INVALID_URL: &str = "--from: expected redis://HOST:PORT or rediss://HOST:PORT";
    let source = source_url.into_connection_info().ok().context(INVALID_URL)?;
    let (host, port, tls_config) = match source.addr() {
        ConnectionAddr::Tcp(host, port) => (host, port, None),
        ConnectionAddr::TcpTls { host, port, insecure: false, .. } => {
            (host, port, Some(create_tls_config(None, None)?))
        }
        _ => bail!(INVALID_URL),
    };
    let connect_source = |address: &str, timeout| {
        open_connection(address, tls_config.clone(), source.redis_settings(), timeout)
            .with_context(|| format!("cannot connect to {address}"))
    };
    let migration = Migration::connect(
        &args.options,
        (&format!("{host}:{port}"), &connect_source),
        (&args.address, &connect_target),
    )?;
    let url = redis::parse_redis_url(source_url).context(INVALID_URL)?;
    let check_databases = || match url.path().trim_matches('/') {
        "" => migration.refuse_other_databases(),
        _ => Ok(()),
    };
    check_databases()?;
    if !args.compare {
        let (mut signals, is_stopping) =
            (StopSignals::install()?, Arc::new(AtomicBool::new(false)));
        let stop_flag = is_stopping.clone();
        tokio::spawn(async move {
            signals.wait().await;
            stop_flag.store(true, Ordering::SeqCst);
            signals.wait().await;
            eprintln!("error: interrupted; check the copy with --compare");
            std::process::exit(1)
        });
        migration.copy_keys(&is_stopping)?;
        print_line("The last changes are copied. Comparing the two sides.")?;
    }
    let comparison = migration.compare_keys().context("cannot compare; repeat with --compare")?;
    print_line(&comparison)?;
    check_databases()?;
    comparison.check_equality()
}
