//! Writes marker values, deletes them, and searches every object and cache file for them.

use std::sync::Arc;
use std::time::Duration;

use memchr::memmem::Finder;
use tierkv_runtime::instrument::record_probe;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::replica_reads::read_from_replica;
use crate::resp::Reply;
use crate::world::World;

const MAX_ATTEMPT_COUNT: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    Overwrite,
    Delete,
    Expire,
    Erase,
}

impl Removal {
    pub const ALL: [Self; 4] = [Self::Overwrite, Self::Delete, Self::Expire, Self::Erase];
}

pub struct Marker {
    /// Occurs in the value and, unless the key survives, in the key.
    pub text: String,
    tag: u64,
    key: String,
    removal: Removal,
    /// The reply of ERASE, until ERASURE says `complete`.
    receipt: Option<String>,
}

/// Returns where `text` is stored, apart from the objects for which `is_exempt` is true. A disk
/// counts while a started process has it: one that comes back is purged during the start.
pub fn find_marker(world: &World, text: &str, is_exempt: impl Fn(&str) -> bool) -> Option<String> {
    let finder = Finder::new(text);
    let has_marker = |key: &String| {
        let object = world.backend.read_object(key);
        object.is_some_and(|object| finder.find(&object.bytes).is_some()) && !is_exempt(key)
    };
    let search_disk = |index| {
        let disk = world.find_process(index).filter(|process| process.get_node().is_some())?;
        let mut files = disk.disk.take_snapshot().into_iter();
        let (name, _) = files.find(|(_, bytes)| finder.find(bytes).is_some())?;
        Some(format!("the file {name} of node {index}"))
    };
    let object = world.backend.list_keys("").into_iter().find(has_marker);
    object.or_else(|| (0..world.machines.len()).find_map(search_disk))
}

pub struct MarkerClient {
    client: Client,
    /// The markers whose deletion was acknowledged.
    pub dead_markers: Vec<Marker>,
}

impl MarkerClient {
    pub fn new(world: &Arc<World>) -> Self {
        let mut client = Client::new(world);
        client.timeout = Duration::from_secs(1);
        Self { client, dead_markers: Vec::new() }
    }

    pub async fn run_until_stopped(mut self, stop: CancellationToken) -> Self {
        while !stop.is_cancelled() {
            let removal = self.client.random.choose(&[Removal::ALL, [Removal::Erase; 4]].concat());
            if let Some(marker) = self.store_marker(removal).await {
                self.remove_marker(marker).await;
            }
            self.poll_receipts().await;
        }
        self
    }

    /// Runs `command` under a request ID, so that no late attempt stores the marker again.
    async fn run_once(&mut self, marker: &Marker, command: String) -> Option<Reply> {
        let id = self.client.world.take_timestamp_us();
        for _ in 0..MAX_ATTEMPT_COUNT {
            let command = format!("ONCE {} marker{id} {command}", marker.key);
            match self.client.send_command(marker.tag, &command).await {
                Some(Reply::Error(_)) | None => sleep(Duration::from_millis(50)).await,
                reply => return reply,
            }
        }
        None
    }

    /// Stores a marker, and reads it after a while so that the caches hold it.
    pub async fn store_marker(&mut self, removal: Removal) -> Option<Marker> {
        let Client { world, random, .. } = &mut self.client;
        let text = format!("<marker{}>", world.take_timestamp_us());
        let tag = random.draw(0..world.parameters.tag_count);
        let key_suffix = if removal == Removal::Overwrite { &text[1..] } else { &text };
        let key = format!("{{t{tag}}}m{key_suffix}");
        let marker = Marker { text, tag, key, removal, receipt: None };
        self.run_once(&marker, format!("SET {} {}", marker.key, marker.text)).await?;
        sleep(self.client.random.draw_duration(10, 1000)).await;
        let read = format!("GET {}", marker.key);
        self.client.send_command(tag, &read).await;
        if self.client.world.parameters.has_replicas {
            read_from_replica(&self.client.world, &read).await;
        }
        Some(marker)
    }

    /// Returns whether the removal was acknowledged.
    pub async fn remove_marker(&mut self, mut marker: Marker) -> bool {
        let command = match marker.removal {
            Removal::Overwrite => format!("SET {} overwritten", marker.key),
            Removal::Delete => format!("DEL {}", marker.key),
            Removal::Expire => format!("PEXPIRE {} 10", marker.key),
            Removal::Erase => format!("ERASE {}", marker.key),
        };
        let Some(reply) = self.run_once(&marker, command).await else { return false };
        if let (Removal::Erase, Reply::Text(receipt)) = (marker.removal, reply) {
            marker.receipt = Some(receipt);
        }
        let world = &self.client.world;
        if world.parameters.has_replicas
            && marker.removal != Removal::Expire
            && read_from_replica(world, &format!("GET {}", marker.key)).await
                == Some(Reply::Text(marker.text.clone()))
        {
            world
                .failures
                .report(Check::History, format!("a replica returned the removed {}", marker.text));
        }
        self.dead_markers.push(marker);
        true
    }

    /// Asks for the state of the oldest receipts, and returns whether all are complete.
    pub async fn poll_receipts(&mut self) -> bool {
        for marker in &mut self.dead_markers {
            let Some(receipt) = &marker.receipt else { continue };
            let command = format!("ERASURE {} {receipt}", marker.key);
            let reply = self.client.send_command(marker.tag, &command).await;
            if reply != Some(Reply::Text("complete".into())) {
                return false;
            }
            record_probe("simulation.erasure_complete");
            marker.receipt = None;
            let world = &self.client.world;
            let max_delay = world.parameters.node.engine.default_settings.get_max_upload_delay();
            let is_exempt = |key: &str| world.monitor.is_late_orphan(key, max_delay);
            if let Some(location) = find_marker(world, &marker.text, is_exempt) {
                let message = format!("ERASURE is complete, but {location} has {}", marker.text);
                world.failures.report(Check::Erasure, message);
            }
        }
        true
    }
}
