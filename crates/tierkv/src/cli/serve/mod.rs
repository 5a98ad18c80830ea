//! `tierkv serve`: one node on real threads, sockets, disk and S3.

mod cache_disks;
mod config;
mod disk_stall;
mod prefault;
mod reload;
mod resident_memory;

#[cfg(test)]
pub(super) use self::reload::LIVE_SETTINGS;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use tierkv_cluster::UdpNetwork;
use tierkv_node::node::Node;
use tierkv_runtime::{Env, EventLoops, TaskClass};
use tierkv_s3::S3Backend;
use tierkv_server::{AuditFile, Listeners};
use tokio::signal::unix::{SignalKind, signal};

use self::config::ServeConfig;
pub use self::config::{PROXY_PORT_OFFSET, SHARD_PORT_OFFSET};
use self::reload::{ReloadTargets, Reloader, SettingsReader};
use super::logging::{LogLevelHandle, install_logger};
use super::options::ServeOptions;
use super::print_line;
use super::settings::list_unknown_variables;
use super::system::{StopSignals, disable_core_dumps};

#[derive(clap::Args)]
pub struct ServeArgs {
    #[command(flatten)]
    options: ServeOptions,
    /// Check the settings, print them as TOML, and exit
    #[arg(long)]
    print_config: bool,
    /// For `bench tiers --disk-stall`: each SIGUSR1 stalls this node's disk operations for DURATION
    #[arg(long, hide = true, value_name = "DURATION", value_parser = humantime::parse_duration)]
    disk_stall_on_signal: Option<Duration>,
}

pub fn run_serve(
    args: ServeArgs,
    settings: Vec<(String, String)>,
    read_settings: SettingsReader,
) -> Result<()> {
    let options = args.options;
    let mut config = options.create_config(settings.clone())?;
    if args.print_config {
        let entries =
            settings.into_iter().map(|(flag, value)| (flag.replace('-', "_"), value.into()));
        return print_line(entries.collect::<toml::Table>().to_string().trim_end());
    }
    let (_log_guard, log_level) = install_logger(options.log_level, options.log_format)?;
    for variable in list_unknown_variables() {
        tracing::warn!(variable, "ignoring a variable that names no setting");
    }
    disable_core_dumps()?;
    let open_audit_file = |path: &Path| {
        AuditFile::open(path).with_context(|| format!("cannot open audit_log {}", path.display()))
    };
    let audit_file = options.audit_log.as_deref().map(open_audit_file).transpose()?;
    config.node.server.audit_file = audit_file.clone();
    resident_memory::configure_allocator(&config.budget);
    let loops = EventLoops::start(config.network.thread_count)?;
    for index in 0..loops.get_loop_count() {
        loops.spawn_pinned(index, async || crate::allocator::enable_thread_cache());
    }
    // The main thread waits for signals, accepts connections and answers HTTP requests.
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let stall_duration = args.disk_stall_on_signal;
    let node = run_node(loops.clone(), &options, config, read_settings, log_level, stall_duration);
    let result = runtime.block_on(node);
    audit_file.iter().for_each(|file| file.close_file());
    // Tasks still use the timers of other threads, and a hung disk must not delay the exit.
    std::mem::forget((runtime, loops));
    result
}

async fn run_node(
    loops: Arc<EventLoops>,
    options: &ServeOptions,
    config: ServeConfig,
    read_settings: SettingsReader,
    log_level: LogLevelHandle,
    stall_duration: Option<Duration>,
) -> Result<()> {
    let ServeConfig { node: node_config, network, peer_listen, budget, read_method } = config;
    let env = Env::with_executor(loops.clone());
    let mut signals = StopSignals::install()?;
    let (hangups, live_config) = (signal(SignalKind::hangup())?, node_config.clone());
    let listeners = Listeners::bind(network, &node_config.server.users)?;
    let peers = UdpNetwork::bind(peer_listen)
        .and_then(UdpNetwork::listen_for_streams)
        .with_context(|| format!("cannot listen on UDP and TCP {peer_listen}"))?;
    let start_node = async {
        let backend = Arc::new(S3Backend::connect(options.location.create_s3_config()?).await?);
        let checked_backend = backend.clone();
        env.spawn_detached(TaskClass::Control, async move {
            tokio::join!(
                checked_backend.detect_versioning(),
                checked_backend.monitor_lifecycle_rules()
            );
        });
        let mut disk = options.create_cache_disk(read_method);
        if let Some(duration) = stall_duration {
            disk = disk_stall::stall_on_signal(&env, disk, duration)?;
        }
        let start = Node::start(env.clone(), node_config, backend, disk, Arc::new(peers));
        anyhow::Ok(env.spawn(TaskClass::Control, start).await?)
    };
    let node = tokio::select! {
        node = start_node => node?,
        () = signals.wait() => return Ok(()),
    };
    let targets = ReloadTargets {
        config: live_config,
        engine: node.engine.clone(),
        server: node.server.clone(),
        budget: resident_memory::start_enforcement(budget, &node.engine)?,
        tls_acceptor: listeners.get_tls_acceptor(),
        log_level,
    };
    tokio::spawn(Reloader::new(targets, read_settings).run(hangups));
    let http = listeners.get_http_address();
    let _network = listeners.start(node.server.clone(), loops).await?;
    tracing::info!(
        version = env!("CARGO_PKG_VERSION"),
        node_id = options.node_id,
        listen = %options.listen,
        %http,
        memory_limit_bytes = budget.limit_bytes,
        row_cache_bytes = budget.row_cache_bytes,
        write_queue_bytes = budget.write_queue_bytes,
        "the node is running"
    );

    let is_signaled = tokio::select! {
        error = node.cluster.wait_for_fatal_error() => return Err(error.into()),
        () = signals.wait() => true,
        () = node.server.wait_for_drain_request() => false,
    };
    let second_signal = async {
        if !is_signaled {
            signals.wait().await;
        }
        signals.wait().await;
    };
    tracing::info!("draining");
    tokio::select! {
        () = node.shut_down() => tracing::info!("the node has stopped"),
        () = second_signal => bail!("a second signal interrupted the drain"),
    }
    Ok(())
}
