//! `TIERKV INGEST`. See `docs/design/ingest.md`.

use std::sync::Arc;
use std::time::Duration;

use tierkv_commands::{Arguments, Protocol, ReplyWriter};
use tierkv_engine::{
    CommitProgress, CommitRequest, EngineError, IngestError, IngestState, Namespace, Source,
    SourceError,
};
use tierkv_format::{NamespaceId, ObjectInfo, SegmentId};
use tokio::time::timeout_at;

use super::write::reject_write;
use super::{Flow, HandlerResult, Refusal, Session, Wait, get_keyword, route_request};
use crate::connection::{ClientChecker, ClientChecks, Cost, Rejection, ReleaseCondition, Request};
use crate::failure::Failure;
use crate::monitoring::CommandLabel;
use crate::security::UserRole;

const COMMAND_TIMEOUT: Duration = Duration::from_secs(20);
/// A COMMIT that is still running replies with its progress after this time.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);
const SYNTAX_ERROR: Refusal = Refusal::Fixed(
    "ERR expected TIERKV INGEST BEGIN namespace job-id source-time-ms [ACCEPTLOST] [IGNOREFLUSH] [RESTOREERASED], \
     COMMIT namespace job-id ingest-id object-id length checksum [batch branch-id], ABORT namespace ingest-id, \
     CLOCK namespace, WRITES namespace ingest-id since-us, OPENMIGRATION namespace run-id prefix-digest, \
     CLOSEMIGRATION namespace run-id [RAISEFLOOR], ABORTMIGRATIONS namespace, RAISEFLOOR namespace, \
     DROP namespace job-id prefix-byte..., \
     RESTORE namespace job-id snapshot-id, SNAPSHOT namespace snapshot-id, DELETESNAPSHOT namespace snapshot-id, \
     TRACK namespace job-id since-us, or UNTRACK namespace job-id",
);

enum Step {
    Begin { job_id: u64, source: Source },
    Restore { job_id: u64, snapshot_id: u64 },
    Snapshot { id: u64 },
    DeleteSnapshot { id: u64 },
    Drop { job_id: u64, prefix: Vec<u8> },
    Commit(CommitRequest),
    Abort { ingest_id: u64 },
    Clock,
    OpenMigration { run_id: u64, prefix_digest: u64 },
    CloseMigration { run_id: Option<u64>, raises_floor: bool },
    AbortMigrations,
    Writes { ingest_id: u64, since_uptime: Duration },
    Track { job_id: u64, since_uptime: Duration },
    Untrack { job_id: u64 },
}

impl Step {
    fn needs_admin_role(&self) -> bool {
        match self {
            Self::Begin { source, .. } => source.restore_before_ms.is_some(),
            Self::Restore { .. } | Self::DeleteSnapshot { .. } | Self::Drop { .. } => true,
            _ => false,
        }
    }

    /// Returns whether the step would end a restore, or keep a snapshot from being restored.
    fn prevents_restore(&self, namespace: &Namespace) -> bool {
        match self {
            Self::Abort { ingest_id } => namespace.is_open_restore(*ingest_id),
            Self::OpenMigration { .. } | Self::CloseMigration { run_id: None, .. } => {
                namespace.has_snapshot_without_migration()
            }
            _ => false,
        }
    }
}

fn describe_state(state: IngestState) -> (&'static str, [u64; 2]) {
    match state {
        IngestState::Open { ingest_id, remaining_time } => {
            ("open", [ingest_id, remaining_time.as_millis() as u64])
        }
        IngestState::Busy { ingest_id } => ("busy", [ingest_id, 0]),
        IngestState::Committed => ("committed", [0, 0]),
    }
}

fn parse_step(arguments: Arguments<'_>) -> Option<(NamespaceId, Step)> {
    let parse_number = |index| str::from_utf8(arguments.get(index)).ok()?.parse::<u64>().ok();
    let step = match (&*get_keyword(arguments, 2), arguments.len()) {
        ("begin", count @ 6..=9) => {
            let mut source = Source { time_ms: parse_number(5)?, ..Source::default() };
            for index in 6..count {
                match &*get_keyword(arguments, index) {
                    "acceptlost" => source.accepts_lost_deletes = true,
                    "ignoreflush" => source.ignores_flushall = true,
                    "restoreerased" => source.restore_before_ms = Some(u64::MAX),
                    _ => return None,
                }
            }
            Step::Begin { job_id: parse_number(4)?, source }
        }
        ("commit", count @ (9 | 11)) => {
            let id = SegmentId { epoch: parse_number(5)?, random: parse_number(6)? };
            let index = ObjectInfo { id, length: parse_number(7)?, checksum: parse_number(8)? };
            let included_batch =
                if count == 11 { Some((parse_number(9)?, parse_number(10)?)) } else { None };
            Step::Commit(CommitRequest { job_id: parse_number(4)?, index, included_batch })
        }
        ("restore", 6) => Step::Restore { job_id: parse_number(4)?, snapshot_id: parse_number(5)? },
        ("snapshot", 5) => Step::Snapshot { id: parse_number(4)? },
        ("deletesnapshot", 5) => Step::DeleteSnapshot { id: parse_number(4)? },
        ("drop", count @ 6..) => {
            let prefix = (5..count).map(|index| parse_number(index)?.try_into().ok());
            Step::Drop { job_id: parse_number(4)?, prefix: prefix.collect::<Option<_>>()? }
        }
        ("abort", 5) => Step::Abort { ingest_id: parse_number(4)? },
        ("clock", 4) => Step::Clock,
        ("openmigration", 6) => {
            Step::OpenMigration { run_id: parse_number(4)?, prefix_digest: parse_number(5)? }
        }
        ("closemigration", count @ 5..=6)
            if count == 5 || &*get_keyword(arguments, 5) == "raisefloor" =>
        {
            Step::CloseMigration { run_id: Some(parse_number(4)?), raises_floor: count == 6 }
        }
        ("abortmigrations", 4) => Step::AbortMigrations,
        ("raisefloor", 4) => Step::CloseMigration { run_id: None, raises_floor: true },
        ("writes", 6) => {
            let since_uptime = Duration::from_micros(parse_number(5)?);
            Step::Writes { ingest_id: parse_number(4)?, since_uptime }
        }
        ("track", 6) => {
            let since_uptime = Duration::from_micros(parse_number(5)?);
            Step::Track { job_id: parse_number(4)?, since_uptime }
        }
        ("untrack", 5) => Step::Untrack { job_id: parse_number(4)? },
        _ => return None,
    };
    Some((parse_number(3)?.try_into().ok()?, step))
}

/// Returns the reply. Except for WRITES, that is the name of the resulting state and two numbers.
async fn run_step(
    namespace: &Arc<Namespace>,
    step: Step,
    protocol: Protocol,
    checker: ClientChecker,
) -> Result<Vec<u8>, IngestError> {
    let mut reply = Vec::new();
    let (state, numbers) = match step {
        Step::Begin { job_id, source } => {
            describe_state(namespace.begin_ingest(job_id, source).await?)
        }
        Step::Restore { job_id, snapshot_id } => {
            describe_state(namespace.begin_restore(job_id, snapshot_id).await?)
        }
        Step::Snapshot { id } => {
            namespace.create_snapshot(id).await?;
            ("open", [0, 0])
        }
        Step::DeleteSnapshot { id } => {
            namespace.delete_snapshots(vec![id]).await?;
            ("closed", [0, 0])
        }
        Step::Drop { job_id, prefix } => {
            let is_client_waiting = async move { checker.is_client_waiting().await };
            namespace.drop_prefix(job_id, prefix.into(), is_client_waiting).await?;
            ("committed", [0, 0])
        }
        Step::Commit(request) => match namespace.commit_ingest(request, PROGRESS_INTERVAL).await? {
            CommitProgress::Verifying { verified_segment_count } => {
                ("verifying", [verified_segment_count, 0])
            }
            CommitProgress::Committed => {
                ("committed", [namespace.find_commit_batch(request.job_id).unwrap_or(0), 0])
            }
        },
        Step::Abort { ingest_id } => {
            namespace.abort_ingest(ingest_id).await?;
            ("closed", [0, 0])
        }
        Step::Track { job_id, since_uptime } => {
            namespace.begin_tracked_import(job_id, since_uptime).await?;
            ("open", [namespace.may_be_cleared_since(since_uptime).into(), 0])
        }
        Step::Untrack { job_id } => {
            namespace.end_tracked_import(job_id).await?;
            ("closed", [0, 0])
        }
        Step::Clock => ("clock", [namespace.get_uptime().as_micros() as u64, 0]),
        Step::OpenMigration { run_id, prefix_digest } => {
            namespace.open_migration(run_id, prefix_digest).await?;
            ("open", [0, 0])
        }
        Step::CloseMigration { run_id, raises_floor } => {
            // A run that is not open has ended before, and has then raised the floor if it had to.
            let raises_floor =
                raises_floor && (run_id.is_none() || !namespace.has_snapshot_without_migration());
            ("floor", namespace.close_migration(run_id, raises_floor).await?)
        }
        Step::AbortMigrations => ("floor", namespace.abort_migrations().await?),
        Step::Writes { ingest_id, since_uptime } => {
            let positions = namespace.list_writes_before_barrier(ingest_id, since_uptime)?;
            let bytes = Vec::from_iter(positions.into_iter().flat_map(u64::to_le_bytes));
            ReplyWriter::new(&mut reply, protocol).write_bulk(&bytes);
            return Ok(reply);
        }
    };
    let mut writer = ReplyWriter::new(&mut reply, protocol);
    writer.write_array_header(3);
    writer.write_bulk(state.as_bytes());
    numbers.iter().for_each(|number| writer.write_integer(*number as i64));
    Ok(reply)
}

impl Session {
    pub(super) fn start_ingest_step(&mut self, request: &Request<'_>) -> HandlerResult {
        self.require_role(UserRole::Write, "tierkv|ingest")?;
        let (id, step) = parse_step(request.arguments).ok_or(SYNTAX_ERROR)?;
        if step.needs_admin_role() {
            self.require_role(UserRole::Admin, "tierkv|ingest")?;
        }
        let slot_map = self.worker.server.slot_map;
        if id >= slot_map.get_namespace_count() {
            return Err(Refusal::Fixed("ERR the namespace does not exist"));
        } else if !self.replies.is_empty() {
            return Ok(Flow::Blocked(Wait::Replies));
        }
        let slot = *slot_map.get_slots(id).start();
        let (batch, label) = (request.batch, CommandLabel::new(request, Some(slot)));
        if let Err(failure) = self.write_gate.check_age(batch.start_time, batch.deadline) {
            let rejection = Rejection::Refused(failure);
            return Ok(reject_write(&self.worker, &mut self.replies, label, rejection));
        }
        let namespace = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held.guard.get_namespace().clone(),
            Err(flow) => return Ok(flow),
        };
        if step.prevents_restore(&namespace) {
            self.require_role(UserRole::Admin, "tierkv|ingest")?;
        }
        let (worker, protocol) = (self.worker.clone(), self.protocol);
        let deadline = batch.start_time + COMMAND_TIMEOUT;
        let (checks, checker) = ClientChecks::new(batch, deadline);
        self.client_checks = Some(checks);
        let operation = async move {
            let result = timeout_at(deadline, run_step(&namespace, step, protocol, checker)).await;
            match result.unwrap_or(Err(EngineError::Timeout("TIERKV INGEST").into())) {
                Ok(reply) => Ok(reply),
                // The step continues after a timeout, and a fenced owner's swap may be published.
                Err(IngestError::Engine(error)) => {
                    tracing::warn!(namespace = id, %error, "a step of a bulk ingest has no result");
                    Err(Failure::Indeterminate(
                        "the ingest step did not finish; the node's log has the cause",
                    ))
                }
                Err(_) if !namespace.is_serving() => {
                    Err(Failure::Redirect(worker.find_redirect(id).await))
                }
                Err(IngestError::Source(error)) if error != SourceError::FutureTime => {
                    Err(Failure::LostDeletes(error.to_string()))
                }
                Err(error) => Err(Failure::Invalid(error.to_string())),
            }
        };
        let cost = Cost { request_bytes: 0, read_count: 0 };
        self.replies.push_operation_with_condition(
            label,
            ReleaseCondition::Immediate,
            cost,
            operation,
        );
        Ok(Flow::Started)
    }
}
