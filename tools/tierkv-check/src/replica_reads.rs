//! Counts the reads that replicas answer, so that a history without any does not pass for a test of them.

use std::net::SocketAddr;
use std::time::Duration;

use serde_json::Value;

use crate::recorder::Recorder;
use crate::target::Target;

/// A node that is killed loses the count since its last sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct ReplicaReads {
    /// The node has owned a namespace whose replica could answer reads.
    pub had_protected_namespace: bool,
    /// The replies that the node took from replicas.
    pub reply_count: u64,
}

impl ReplicaReads {
    /// Samples the status of the node at `address` until the clients of `recorder` stop.
    pub fn sample_node(target: &Target, address: SocketAddr, recorder: &Recorder) -> Self {
        let (mut reads, mut previous_count) = (Self::default(), None);
        while recorder.is_running() {
            if let Ok(status) = target.connect(address).and_then(|mut client| client.fetch_status())
                && let Some(count) = status["server"]["hedged_reads_won_total"].as_u64()
            {
                // The counter of a new process starts at 0.
                let increase = count.checked_sub(previous_count.replace(count).unwrap_or(count));
                reads.reply_count += increase.unwrap_or(count);
                let is_protected = |namespace: &Value| {
                    namespace["state"] == "serving" && namespace["unprotected_reason"].is_null()
                };
                let namespaces = status["cluster"]["namespaces"].as_array();
                reads.had_protected_namespace |= namespaces.into_iter().flatten().any(is_protected);
            }
            std::thread::sleep(SAMPLE_INTERVAL);
        }
        reads
    }
}
