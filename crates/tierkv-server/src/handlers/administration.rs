//! `CONFIG`, `SLOWLOG` and `TIERKV`.

use std::collections::BTreeMap;

use tierkv_cluster::ClusterError;
use tierkv_commands::{Arguments, GlobPattern, ReplyWriter, parse_integer};
use tierkv_runtime::TaskClass;
use tokio::sync::oneshot;

use super::{Flow, HandlerResult, Refusal, Session, get_keyword, refuse_subcommand};
use crate::connection::Request;
use crate::failure::Failure;
use crate::monitoring::HotKeys;
use crate::monitoring::list_info_sections;
use crate::security::UserRole;

/// Settings that Redis tools ask for.
const COMPATIBILITY_SETTINGS: [(&str, &str); 5] = [
    ("appendonly", "no"),
    ("cluster-enabled", "yes"),
    ("databases", "1"),
    ("maxmemory-policy", "noeviction"),
    ("save", ""),
];

/// The limits of `CONFIG SET`.
const MAX_ARGUMENT_COUNT: usize = 128;
const MAX_ARGUMENT_BYTES: usize = 64;
const DRAIN_RETRY_DELAY: std::time::Duration = std::time::Duration::from_millis(100);

/// Returns the flag names and values of a `CONFIG SET`, if they are within its limits.
pub(super) fn list_setting_changes(
    arguments: Arguments<'_>,
) -> impl Iterator<Item = (String, String)> {
    let convert = |text: &[u8]| {
        String::from_utf8_lossy(&text[..text.len().min(MAX_ARGUMENT_BYTES)]).into_owned()
    };
    (arguments.skip(2).take(MAX_ARGUMENT_COUNT).iter_pairs()).map(move |(name, value)| {
        (convert(name).to_ascii_lowercase().replace('_', "-"), convert(value))
    })
}

impl Session {
    pub(super) fn start_config_command(&mut self, request: &Request<'_>) -> HandlerResult {
        match (&*get_keyword(request.arguments, 1), request.arguments.len()) {
            ("get", 3..) => {
                self.run_config_get(request.arguments)?;
                Ok(self.finish_immediate(request))
            }
            ("set", count @ 4..) if count % 2 == 0 => self.start_config_set(request),
            (subcommand, _) => Err(refuse_subcommand("config", subcommand, &["get", "set"])),
        }
    }

    fn start_config_set(&mut self, request: &Request<'_>) -> HandlerResult {
        self.require_role(UserRole::Admin, "config|set")?;
        let arguments = request.arguments.skip(2);
        let is_valid = |argument: &[u8]| {
            argument.len() <= MAX_ARGUMENT_BYTES
                && argument.iter().all(|byte| (b' '..=b'~').contains(byte))
        };
        if arguments.len() > MAX_ARGUMENT_COUNT || !arguments.iter().all(is_valid) {
            return Err(Refusal::Formatted(format!(
                "ERR CONFIG SET takes up to {MAX_ARGUMENT_COUNT} arguments, each of up to \
                 {MAX_ARGUMENT_BYTES} printable ASCII characters"
            )));
        }
        let changes = list_setting_changes(request.arguments).collect();
        Ok(self.start_behind_barrier(request, |worker, _| async move {
            worker.server.settings.request_change(changes).await.map_err(Failure::Invalid)?;
            Ok(b"+OK\r\n".to_vec())
        }))
    }

    fn run_config_get(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        // The cluster's values come last, so they replace this node's flags.
        let cluster_settings =
            self.worker.server.engine.list_settings().map(|(name, value)| (name.to_owned(), value));
        let node_settings = self.worker.server.settings.list_values();
        let settings = node_settings.iter().chain(&cluster_settings);
        let settings =
            settings.map(|(name, value)| (&**name, &**value)).chain(COMPATIBILITY_SETTINGS);
        let mut matches = BTreeMap::new();
        for index in 2..arguments.len() {
            let pattern =
                GlobPattern::compile(get_keyword(arguments, index).replace('_', "-").as_bytes())?;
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

    /// The reply is the number of sampled commands, and then each key followed by its count.
    fn start_hot_key_search(&mut self, request: &Request<'_>) -> HandlerResult {
        self.require_role(UserRole::Admin, "tierkv|hotkeys")?;
        Ok(self.start_behind_barrier(request, |worker, protocol| async move {
            let result = worker.server.key_sampler.find_hot_keys().await;
            let HotKeys { sample_count, keys } = result
                .ok_or_else(|| Failure::Invalid("too many TIERKV HOTKEYS are running".into()))?;
            let mut reply = Vec::new();
            let mut writer = ReplyWriter::new(&mut reply, protocol);
            writer.write_array_header(2);
            writer.write_integer(sample_count as i64);
            writer.write_array_header(2 * keys.len());
            for (key, count) in keys {
                writer.write_bulk(&key);
                writer.write_integer(count as i64);
            }
            Ok(reply)
        }))
    }

    pub(super) fn start_info(&mut self, request: &Request<'_>) -> Flow {
        let (sections, port) = (list_info_sections(request.arguments.skip(1)), self.port);
        self.start_behind_barrier(request, |worker, protocol| async move {
            let (text, mut reply) = (worker.server.fetch_info(&sections, port).await, Vec::new());
            ReplyWriter::new(&mut reply, protocol).write_verbatim(text);
            Ok(reply)
        })
    }

    pub(super) fn start_tierkv_command(&mut self, request: &Request<'_>) -> HandlerResult {
        match (&*get_keyword(request.arguments, 1), request.arguments.len()) {
            ("status", 2) => {
                Ok(self.start_behind_barrier(request, |worker, protocol| async move {
                    let (status, mut reply) = (worker.server.fetch_status().await, Vec::new());
                    ReplyWriter::new(&mut reply, protocol)
                        .write_bulk(status.to_string().as_bytes());
                    Ok(reply)
                }))
            }
            ("drain", 2) => {
                self.require_role(UserRole::Admin, "tierkv|drain")?;
                Ok(self.start_behind_barrier(request, |worker, _| async move {
                    let (server, (sender, receiver)) = (worker.server.clone(), oneshot::channel());
                    // Detached, so that the drain finishes even if the client disconnects.
                    worker.server.env.spawn_detached(TaskClass::Control, async move {
                        let mut result = server.cluster.drain().await;
                        let _ = sender.send(result.clone());
                        while let Err(ClusterError::DrainTimeout { .. }) = result {
                            tokio::time::sleep(DRAIN_RETRY_DELAY).await;
                            result = server.cluster.drain().await;
                        }
                        if result.is_ok() {
                            server.drain_request.cancel();
                        }
                    });
                    let result =
                        receiver.await.map_err(|_| Failure::unavailable("the node stopped"))?;
                    result.map_err(|error| Failure::Invalid(error.to_string()))?;
                    Ok(b"+OK\r\n".to_vec())
                }))
            }
            ("digest", 3) => {
                self.run_digest_command(request.arguments)?;
                Ok(self.finish_immediate(request))
            }
            ("hotkeys", 2) => self.start_hot_key_search(request),
            ("generation", 3..=5) => self.start_generation_query(request),
            ("ingest", 3..) => self.start_ingest_step(request),
            ("warm", 4) => self.start_prefix_warming(request),
            (subcommand, _) => Err(refuse_subcommand(
                "tierkv",
                subcommand,
                &[
                    "status",
                    "drain",
                    "hotkeys",
                    "generation",
                    "ingest",
                    "warm",
                    "unblock",
                    "digest",
                ],
            )),
        }
    }
}
