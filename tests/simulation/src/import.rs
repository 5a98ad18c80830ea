//! Copies rows, deletes them, and imports the copies. No import may bring a deleted row back.

use std::sync::Arc;
use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::resp::Reply;
use crate::world::World;

/// Each is followed by the key, and removes the field `secret`.
const DELETIONS: [(&str, &str); 5] = [
    ("DEL", ""),
    ("ERASE", ""),
    ("PEXPIREAT", " 1"),
    ("HDEL", " secret"),
    ("HPEXPIREAT", " 1 FIELDS 1 secret"),
];

/// A row of a source. Its key is used once, so the field `secret` must stay absent after a deletion.
#[derive(Clone)]
pub struct CopiedRow {
    tag: u64,
    pub key: String,
    source_ms: u64,
    /// Further options of IMPORT, each followed by a space.
    options: String,
}

impl CopiedRow {
    pub fn new(world: &World, tag: u64) -> Self {
        let key = format!("{{t{tag}}}i{}", world.take_timestamp_us());
        Self { tag, key, source_ms: world.env.get_unix_ms(), options: String::new() }
    }

    pub fn with_options(self, options: &str) -> Self {
        Self { options: format!("{options} "), ..self }
    }

    /// Returns the same row, as a source that starts now would read it.
    pub fn copy_again(&self, world: &World) -> Self {
        Self { source_ms: world.env.get_unix_ms(), ..self.clone() }
    }

    pub fn format_import(&self) -> String {
        format!("IMPORT {} {} {}MERGE secret 1 other 2", self.key, self.source_ms, self.options)
    }
}

pub struct ImportClient {
    pub client: Client,
}

impl ImportClient {
    pub fn new(world: &Arc<World>) -> Self {
        let mut client = Client::new(world);
        client.timeout = Duration::from_secs(1);
        Self { client }
    }

    pub async fn run_until_stopped(mut self, stop: CancellationToken) {
        let mut deleted_rows = Vec::new();
        while !stop.is_cancelled() {
            let Client { world, random, .. } = &mut self.client;
            let row = CopiedRow::new(world, random.draw(0..world.parameters.tag_count));
            // Otherwise the deletion arrives before the row, as in a migration.
            if random.draw_flag(0.6) {
                self.client.send_command(row.tag, &row.format_import()).await;
            }
            let deletion = self.format_deletion(&row);
            if self.send_write(row.tag, &deletion).await {
                deleted_rows.push((row, deletion.starts_with("ERASE")));
            }
            sleep(self.client.random.draw_duration(10, 500)).await;
            if !deleted_rows.is_empty() {
                let index = self.client.random.draw(0..deleted_rows.len());
                let row = match &deleted_rows[index] {
                    // An ERASE also applies to a newer source.
                    (row, true) => row.copy_again(&self.client.world),
                    (row, false) => row.clone(),
                };
                self.import_deleted_row(&row).await;
            }
        }
    }

    /// Sends `command` to the owner of tag 0, and panics unless it succeeds.
    pub async fn expect_success(&mut self, command: &str) {
        let reply = self.client.send_command(0, command).await;
        assert!(!matches!(reply, Some(Reply::Error(_)) | None), "{command}: {reply:?}");
    }

    pub fn format_deletion(&mut self, row: &CopiedRow) -> String {
        let (name, operands) = self.client.random.choose(&DELETIONS);
        format!("{name} {}{operands}", row.key)
    }

    /// Returns whether the deletion was acknowledged.
    pub async fn delete_row(&mut self, row: &CopiedRow) -> bool {
        let command = self.format_deletion(row);
        self.send_write(row.tag, &command).await
    }

    /// Returns whether `command` was acknowledged.
    async fn send_write(&mut self, tag: u64, command: &str) -> bool {
        !matches!(self.client.send_command(tag, command).await, Some(Reply::Error(_)) | None)
    }

    pub async fn import_deleted_row(&mut self, row: &CopiedRow) {
        self.client.send_command(row.tag, &row.format_import()).await;
        self.check_absence(row).await;
    }

    pub async fn check_absence(&mut self, row: &CopiedRow) {
        match self.client.send_command(row.tag, &format!("HGET {} secret", row.key)).await {
            Some(Reply::Null) => record_probe("simulation.import_checked"),
            Some(Reply::Error(_)) | None => {}
            Some(_) => {
                let message = format!("an import restored the deleted field of {}", row.key);
                self.client.world.failures.report(Check::History, message);
            }
        }
    }
}
