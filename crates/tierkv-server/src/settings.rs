//! What `CONFIG GET` reports, and the path of `CONFIG SET` to the program that parses settings.

use std::sync::OnceLock;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::define_statistics;
use tokio::sync::{mpsc, oneshot};

use crate::security::{AuditEvent, OK_OUTCOME, Users};
use crate::server::Server;

const CHANGE_TIMEOUT: Duration = Duration::from_secs(10);

/// Flag names and their values.
type SettingList = Vec<(String, String)>;

/// One `CONFIG SET`. Its receiver applies all changes or none.
pub struct SettingsChange {
    pub changes: SettingList,
    pub result: oneshot::Sender<Result<(), String>>,
}

define_statistics! {
    pub struct ReloadStatistics {
        /// Whether the latest SIGHUP found an invalid file, and so changed nothing.
        has_failed: bool => Gauge,
        /// Whether that SIGHUP found changed settings that need a restart.
        needs_restart: bool => Gauge,
    }
}

pub(crate) struct SettingsState {
    reload: Mutex<ReloadStatistics>,
    values: Mutex<SettingList>,
    change_sender: OnceLock<mpsc::Sender<SettingsChange>>,
}

impl SettingsState {
    pub fn new(values: SettingList) -> Self {
        Self {
            reload: Mutex::default(),
            values: Mutex::new(values),
            change_sender: OnceLock::new(),
        }
    }

    pub fn get_reload_statistics(&self) -> ReloadStatistics {
        self.reload.lock().clone()
    }

    pub fn list_values(&self) -> SettingList {
        self.values.lock().clone()
    }

    pub async fn request_change(&self, changes: SettingList) -> Result<(), String> {
        let sender = self.change_sender.get().ok_or("this node cannot change its settings")?;
        let (result, receiver) = oneshot::channel();
        sender
            .try_send(SettingsChange { changes, result })
            .map_err(|_| "too many changes of settings are waiting")?;
        match tokio::time::timeout(CHANGE_TIMEOUT, receiver).await {
            Ok(Ok(result)) => result,
            _ => Err("the change has not finished, and may still apply; see CONFIG GET".into()),
        }
    }
}

impl Server {
    /// Enables `CONFIG SET`.
    pub fn send_settings_changes_to(&self, sender: mpsc::Sender<SettingsChange>) {
        assert!(self.settings.change_sender.set(sender).is_ok(), "CONFIG SET is already enabled");
    }

    /// Sets what `CONFIG GET` reports. `values` must hold no secrets.
    pub fn report_settings(&self, values: SettingList) {
        *self.settings.values.lock() = values;
    }

    pub fn report_reload(&self, statistics: ReloadStatistics) {
        if let Some(log) = &self.audit_log {
            let event = AuditEvent { action: "reload".into(), ..AuditEvent::default() };
            log.record_event(event, if statistics.has_failed { "ERR" } else { OK_OUTCOME });
        }
        *self.settings.reload.lock() = statistics;
    }

    pub fn get_client_buffer_bytes(&self) -> usize {
        self.client_memory.get_used_bytes()
    }

    pub fn set_client_buffer_limit(&self, limit_bytes: usize) {
        self.client_memory.set_limit_bytes(limit_bytes);
    }

    /// The connections of a user that is removed, or reduced to the read role, close at their next
    /// command, or after `authentication_timeout`.
    pub fn replace_users(&self, users: Users) {
        self.users.lock().replace_with(users);
    }
}
