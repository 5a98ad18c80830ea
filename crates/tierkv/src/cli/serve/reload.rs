//! Changes the settings of a running node, for `CONFIG SET` and SIGHUP. See `journal/live-settings.md`.
//!
//! Every change passes the checks of a start before any part of it applies.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, ensure};
use tierkv_engine::Engine;
use tierkv_node::memory::MemoryBudget;
use tierkv_node::node::NodeConfig;
use tierkv_server::{ReloadStatistics, Server, SettingsChange, SharedAcceptor, TlsConfig};
use tokio::signal::unix::Signal;
use tokio::sync::{mpsc, watch};

use super::config::ServeConfig;
use crate::cli::logging::LogLevelHandle;
use crate::cli::settings::{check_setting_name, parse_settings};
use crate::cli::system::read_machine_memory_bytes;

pub const LIVE_SETTINGS: &[&str] = &[
    "memory-limit",
    "memory-cache",
    "metadata-cache",
    "write-queue-limit",
    "client-buffer-limit",
    "disk-cache",
    "max-connections",
    "backfill-percent",
    "read-timeout",
    "write-timeout",
    "shutdown-timeout",
    "shutdown-delay",
    "heartbeat-interval",
    "commit-interval",
    "standby-interval",
    "gc-grace",
    "orphan-scan-interval",
    "scrub-rate",
    "scrub-interval",
    "log-level",
    "slowlog-threshold",
];
/// Only SIGHUP changes these, so that no client makes the node read a file.
const FILE_SETTINGS: &[&str] =
    &["password-file", "users-file", "tls-certificate", "tls-key", "tls-client-ca"];
const QUEUED_CHANGE_LIMIT: usize = 16;

/// Values by flag name.
type Settings = BTreeMap<String, String>;

/// Returns the settings that a start would now take from the flags, the variables and the file.
pub type SettingsReader = Box<dyn Fn() -> Result<Vec<(String, String)>> + Send>;

/// The parts of the running node that have live settings.
pub struct ReloadTargets {
    /// A clone of the configuration that the node was started with.
    pub config: NodeConfig,
    pub engine: Arc<Engine>,
    pub server: Arc<Server>,
    pub budget: watch::Sender<MemoryBudget>,
    pub tls_acceptor: Option<SharedAcceptor>,
    pub log_level: LogLevelHandle,
}

impl ReloadTargets {
    fn apply_settings(&self, settings: &Settings, reloads_credentials: bool) -> Result<()> {
        let options = parse_settings(settings)?;
        let ServeConfig { node: config, network, .. } =
            options.create_config(Vec::from_iter(settings.clone()))?;
        let budget = self
            .budget
            .borrow()
            .resize(read_machine_memory_bytes()?, options.get_memory_overrides())?;
        for (name, was_enabled, is_enabled) in [
            ("disk_cache", self.config.disk_cache_bytes > 0, config.disk_cache_bytes > 0),
            (
                "standby_interval",
                self.config.cluster.standby_interval.is_some(),
                config.cluster.standby_interval.is_some(),
            ),
            ("TLS", self.tls_acceptor.is_some(), network.tls.is_some()),
        ] {
            ensure!(was_enabled == is_enabled, "enabling or disabling {name} needs a restart");
        }
        if reloads_credentials {
            let acceptor = network.tls.as_ref().map(TlsConfig::create_acceptor).transpose()?;
            if let Some((shared, acceptor)) = self.tls_acceptor.as_ref().zip(acceptor) {
                shared.set_acceptor(acceptor);
            }
            self.server.replace_users(config.server.users.clone());
        }
        self.config.copy_live_settings(&config);
        self.log_level.set_level(options.log_level);
        let caches = self.engine.get_tree_context();
        caches.disk_cache.set_capacity(options.disk_cache);
        caches.metadata_cache.set_capacity(budget.max_metadata_cache_bytes);
        self.engine.set_write_queue_limit(budget.write_queue_bytes);
        self.server.set_client_buffer_limit(budget.client_buffer_bytes);
        self.budget.send_replace(budget);
        self.server.report_settings(config.server.settings);
        Ok(())
    }
}

pub struct Reloader {
    targets: ReloadTargets,
    changes: mpsc::Receiver<SettingsChange>,
    read_settings: SettingsReader,
    /// The result of `read_settings` at the start, or at the latest successful reload.
    configured: Settings,
    running: Settings,
}

impl Reloader {
    pub fn new(targets: ReloadTargets, read_settings: SettingsReader) -> Self {
        let (sender, changes) = mpsc::channel(QUEUED_CHANGE_LIMIT);
        targets.server.send_settings_changes_to(sender);
        let running = Settings::from_iter(targets.config.server.settings.clone());
        Self { targets, changes, read_settings, configured: running.clone(), running }
    }

    pub async fn run(mut self, mut hangups: Signal) {
        loop {
            let change = tokio::select! {
                Some(change) = self.changes.recv() => Some(change),
                _ = hangups.recv() => None,
            };
            // Reading a file can block, and this thread also accepts connections.
            let task = tokio::task::spawn_blocking(move || {
                match change {
                    Some(SettingsChange { changes, result }) => {
                        let outcome = self.change_settings(&changes);
                        let _ = result.send(outcome.map_err(|error| format!("{error:#}")));
                    }
                    None => self.handle_hangup(),
                }
                self
            });
            self = task.await.expect("changing settings does not panic");
        }
    }

    /// An empty value selects the configured one.
    fn change_settings(&mut self, changes: &[(String, String)]) -> Result<()> {
        let mut settings = self.running.clone();
        let cluster_settings = self.targets.engine.list_settings();
        for (flag, value) in changes {
            check_setting_name(flag)?;
            ensure!(
                cluster_settings.iter().all(|(name, _)| name != flag),
                "{flag} applies to all nodes; use `tierkv configure`"
            );
            ensure!(!FILE_SETTINGS.contains(&&**flag), "only SIGHUP changes {flag}");
            ensure!(LIVE_SETTINGS.contains(&&**flag), "changing {flag} needs a restart");
            let value = Some(value).filter(|value| !value.is_empty()).or(self.configured.get(flag));
            set_value(&mut settings, flag, value);
        }
        self.targets.apply_settings(&settings, false)?;
        self.running = settings;
        tracing::info!(?changes, "CONFIG SET changed settings");
        Ok(())
    }

    fn handle_hangup(&mut self) {
        let result = self.reload_files();
        match &result {
            Ok(()) => tracing::info!("reloaded the settings, users and certificates"),
            Err(error) => {
                tracing::error!(error = format!("{error:#}"), "the reload changed nothing")
            }
        }
        let mut flags = list_changed_flags(&self.running, &self.configured);
        flags.retain(|flag| !is_reloadable(flag));
        if !flags.is_empty() {
            tracing::warn!(?flags, "these changed settings apply after a restart");
        }
        let statistics =
            ReloadStatistics { has_failed: result.is_err(), needs_restart: !flags.is_empty() };
        self.targets.server.report_reload(statistics);
    }

    /// Applies only what has changed in the file, so that renewing a certificate undoes no `CONFIG SET`.
    fn reload_files(&mut self) -> Result<()> {
        let (configured, mut settings) =
            (Settings::from_iter((self.read_settings)()?), self.running.clone());
        for flag in list_changed_flags(&self.configured, &configured) {
            if is_reloadable(flag) {
                set_value(&mut settings, flag, configured.get(flag));
            }
        }
        self.targets.apply_settings(&settings, true)?;
        (self.configured, self.running) = (configured, settings);
        Ok(())
    }
}

fn is_reloadable(flag: &str) -> bool {
    LIVE_SETTINGS.contains(&flag) || FILE_SETTINGS.contains(&flag)
}

fn list_changed_flags<'a>(old: &'a Settings, new: &'a Settings) -> BTreeSet<&'a str> {
    let flags = old.keys().chain(new.keys()).map(String::as_str);
    flags.filter(|flag| old.get(*flag) != new.get(*flag)).collect()
}

fn set_value(settings: &mut Settings, flag: &str, value: Option<&String>) {
    match value {
        Some(value) => settings.insert(flag.into(), value.clone()),
        None => settings.remove(flag),
    };
}
