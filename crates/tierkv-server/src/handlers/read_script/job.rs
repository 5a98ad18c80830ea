//! The runs of one request with read-only scripts.

use std::sync::Arc;

use futures::FutureExt;
use smallvec::SmallVec;
use tierkv_commands::{Protocol, ReplyWriter};
use tierkv_engine::{Namespace, Read, ReadSequence, Snapshot, WriteError};
use tierkv_format::OwnedKey;
use tierkv_lua::Budget;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::rows::PublishedRows;
use crate::failure::Failure;
use crate::handlers::read::get_max_reply_bytes;
use crate::handlers::read_transaction::render_script;
use crate::handlers::write::{EarlierRuns, Script, ScriptRunner};
use crate::server::Server;

/// Scripts that need more steps, which is about 1 to 5 ms, run again outside the event loop.
const MAX_INLINE_STEP_COUNT: u64 = 200_000;

pub(super) struct Job {
    server: Arc<Server>,
    /// With the request's slot. Absent if it has no key and no watch.
    namespace: Option<(Arc<Namespace>, u16)>,
    pub protocol: Protocol,
    /// Its `read_keys` grow by the undeclared keys that the runs find.
    pub script: Script,
    earlier_runs: EarlierRuns,
    /// A run has exceeded [`MAX_INLINE_STEP_COUNT`].
    pub is_long: bool,
}

impl Job {
    pub fn new(
        server: Arc<Server>,
        namespace: Option<(Arc<Namespace>, u16)>,
        protocol: Protocol,
        script: Script,
    ) -> Self {
        let earlier_runs = EarlierRuns::for_published_state();
        Self { server, namespace, protocol, script, earlier_runs, is_long: false }
    }

    /// Reads all keys that are known so far, at one instant.
    pub fn start_read(&self, sequence: &mut ReadSequence) -> Read {
        let Some((namespace, _)) = &self.namespace else {
            return Read::Ready(create_empty_snapshot());
        };
        let keys = SmallVec::<[_; 4]>::from_iter(self.script.read_keys.iter().map(OwnedKey::view));
        namespace.read_in_sequence(&keys, sequence)
    }

    /// Runs the commands on `snapshot`, the result of the latest [`Self::start_read`]. Returns `None` if
    /// they have found further keys, or have set `is_long`.
    pub fn run_once(&mut self, snapshot: &Snapshot) -> Result<Option<Vec<u8>>, WriteError> {
        let Server { scripts, key_hasher, client_memory, engine, .. } = &*self.server;
        let mut runner = ScriptRunner::start_run(scripts, &mut self.earlier_runs)?;
        if !self.is_long {
            runner.budget = Budget::with_limit(MAX_INLINE_STEP_COUNT);
        }
        let keys = &self.script.read_keys;
        let mut rows = (self.namespace.as_ref()).map(|(namespace, slot)| {
            PublishedRows::new(namespace, *slot, *key_hasher, keys, snapshot)
        });
        let (mut reply, time) = (Vec::new(), engine.get_time_source().get_time());
        let writer = &mut ReplyWriter::new(&mut reply, self.protocol)
            .with_max_reply_bytes(get_max_reply_bytes(client_memory));
        render_script(&self.script, snapshot, time, writer, |command, arguments, writer| {
            runner.run_on_rows(command, arguments, rows.as_mut(), writer);
        });
        let is_interrupted = !self.is_long && runner.budget.is_exhausted();
        runner.finish_run(&mut self.earlier_runs);
        let missing_keys = rows.map(PublishedRows::into_missing_keys).unwrap_or_default();
        let is_complete = missing_keys.is_empty() && !is_interrupted;
        self.is_long |= is_interrupted;
        self.script.read_keys.extend(missing_keys);
        Ok(is_complete.then_some(reply))
    }

    /// Waits for the right to call [`Self::run_on_thread`].
    pub fn acquire_thread(
        &self,
    ) -> impl Future<Output = Result<OwnedSemaphorePermit, Failure>> + use<> {
        let acquire = self.server.scripts.thread_permits.clone().acquire_owned();
        timeout(self.server.config.write_timeout.get(), acquire).map(|permit| {
            let permit = permit.ok().and_then(Result::ok);
            permit.ok_or_else(|| Failure::unavailable("too many long scripts are running"))
        })
    }

    /// Like [`Self::run_once`], on another thread.
    pub async fn run_on_thread(
        mut self: Box<Self>,
        snapshot: Snapshot,
        permit: OwnedSemaphorePermit,
    ) -> Result<(Box<Self>, Snapshot, Result<Option<Vec<u8>>, WriteError>), Failure> {
        record_probe("server.script_leaves_event_loop");
        let server = self.server.clone();
        let run = move || {
            let (_permit, result) = (permit, self.run_once(&snapshot));
            (self, snapshot, result)
        };
        server.env.run_blocking(run).await.ok_or(Failure::unavailable("the node is stopping"))
    }
}

pub(super) fn create_empty_snapshot() -> Snapshot {
    Snapshot { records: SmallVec::new(), now_ms: 0, required_clock_ms: 0 }
}
