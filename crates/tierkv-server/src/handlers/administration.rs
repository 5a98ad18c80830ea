//! `CONFIG GET`, `SLOWLOG` and `TIERKV`.

use std::collections::BTreeMap;

use tierkv_commands::{Arguments, GlobPattern, parse_integer};
use tierkv_runtime::TaskClass;
use tokio::sync::oneshot;

use super::{HandlerResult, Refusal, Session, get_keyword, refuse_subcommand};
use crate::connection::Request;
use crate::failure::Failure;
use crate::security::UserRole;

/// Settings that Redis tools ask for.
const COMPATIBILITY_SETTINGS: [(&str, &str); 5] = [
    ("appendonly", "no"),
    ("cluster-enabled", "yes"),
    ("databases", "1"),
    ("maxmemory-policy", "noeviction"),
    ("save", ""),
];

impl Session {
    pub(super) fn run_config_command(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        let subcommand = get_keyword(arguments, 1);
        if subcommand != "get" || arguments.len() < 3 {
            return Err(refuse_subcommand("config", &subcommand, &["get"]));
        }
        // The cluster's values come last, so they replace this node's flags.
        let cluster_settings = (self.worker.server.engine.get_settings().list_values())
            .map(|(name, value)| (name.to_owned(), humantime::format_duration(value).to_string()));
        let settings = self.worker.server.config.settings.iter().chain(&cluster_settings);
        let settings =
            settings.map(|(name, value)| (&**name, &**value)).chain(COMPATIBILITY_SETTINGS);
        let mut matches = BTreeMap::new();
        for index in 2..arguments.len() {
            let pattern = GlobPattern::compile(get_keyword(arguments, index).as_bytes())?;
            matches.extend(settings.clone().filter(|(name, _)| pattern.matches(name.as_bytes())));
        }
        let mut writer = self.replies.get_writer(self.protocol);
        writer.write_map_header(matches.len());
        for (name, value) in matches {
            writer.write_bulk(name.as_bytes());
            writer.write_bulk(value.as_bytes());
        }
        Ok(())
    }

    pub(super) fn run_slowlog_command(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        const DEFAULT_ENTRY_COUNT: i64 = 10;
        let mut slow_log = self.worker.server.slow_log.lock();
        let mut writer = self.replies.get_writer(self.protocol);
        match (&*get_keyword(arguments, 1), arguments.len()) {
            ("len", 2) => writer.write_integer(slow_log.get_entries().len() as i64),
            ("reset", 2) => {
                slow_log.clear();
                writer.write_ok();
            }
            ("get", 2 | 3) => {
                let count = (arguments.skip(2).iter().next())
                    .map_or(Some(DEFAULT_ENTRY_COUNT), parse_integer)
                    .filter(|count| *count >= -1)
                    .ok_or(Refusal::Fixed("ERR count should be greater than or equal to -1"))?;
                let entries =
                    slow_log.get_entries().take(usize::try_from(count).unwrap_or(usize::MAX));
                writer.write_array_header(entries.len());
                for (id, entry) in entries {
                    writer.write_array_header(6);
                    for number in [id, entry.unix_ms / 1000, entry.duration.as_micros() as u64] {
                        writer.write_integer(number as i64);
                    }
                    writer.write_array_header(1 + usize::from(entry.slot.is_some()));
                    writer.write_bulk(entry.command_name.as_bytes());
                    if let Some(slot) = entry.slot {
                        writer.write_bulk(format!("slot={slot}").as_bytes());
                    }
                    writer.write_bulk(entry.peer_address.as_bytes());
                    writer.write_bulk(b"");
                }
            }
            (subcommand, _) => {
                return Err(refuse_subcommand("slowlog", subcommand, &["get", "len", "reset"]));
            }
        }
        Ok(())
    }

    pub(super) fn start_tierkv_command(&mut self, request: Request<'_>) -> HandlerResult {
        match (&*get_keyword(request.arguments, 1), request.arguments.len()) {
            ("status", 2) => {
                let status = self.worker.server.get_status().to_string();
                self.get_writer().write_bulk(status.as_bytes());
                Ok(self.finish_immediate(request))
            }
            ("drain", 2) => {
                self.require_role(UserRole::Admin, "tierkv|drain")?;
                Ok(self.start_behind_barrier(request, |worker, _| async move {
                    let (server, (sender, receiver)) = (worker.server.clone(), oneshot::channel());
                    // Detached, so that the drain finishes even if the client disconnects.
                    worker.server.env.spawn_detached(TaskClass::Control, async move {
                        let result = server.cluster.drain().await;
                        if result.is_ok() {
                            server.drain_request.cancel();
                        }
                        let _ = sender.send(result);
                    });
                    let result =
                        receiver.await.map_err(|_| Failure::unavailable("the node stopped"))?;
                    result.map_err(|error| Failure::Invalid(error.to_string()))?;
                    Ok(b"+OK\r\n".to_vec())
                }))
            }
            ("warm", 4) => self.start_prefix_warming(request),
            (subcommand, _) => {
                Err(refuse_subcommand("tierkv", subcommand, &["status", "drain", "warm"]))
            }
        }
    }
}
