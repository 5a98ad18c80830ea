//! `FLUSHALL` and `FLUSHDB`.

use std::sync::Arc;

use tierkv_cluster::FlushError;
use tierkv_commands::CommandError;
use tokio::time::Instant;

use crate::connection::{ClientChecker, ClientChecks, OperationResult, Rejection, Request};
use crate::failure::Failure;
use crate::handlers::write::reject_write;
use crate::handlers::{HandlerResult, Refusal, Session, get_keyword};
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

impl Session {
    pub(in crate::handlers) fn start_flush(&mut self, request: &Request<'_>) -> HandlerResult {
        let (mode, batch) = (get_keyword(request.arguments, 1), request.batch);
        if !matches!((request.arguments.len(), &*mode), (1, _) | (2, "sync" | "async")) {
            return Err(CommandError::Syntax.into());
        } else if !self.worker.server.config.allow_flush {
            return Err(Refusal::Fixed(
                "ERR FLUSHALL and FLUSHDB need a node started with --allow-flush",
            ));
        } else if let Err(failure) = self.write_gate.check_age(batch.start_time, batch.deadline) {
            let (label, rejection) =
                (CommandLabel::new(request, None), Rejection::Refused(failure));
            return Ok(reject_write(&self.worker, &mut self.replies, label, rejection));
        }
        let (checks, checker) = ClientChecks::new(batch, batch.deadline);
        self.client_checks = Some(checks);
        Ok(self.start_behind_barrier(request, |worker, _| delete_all_keys(worker, checker)))
    }
}

async fn delete_all_keys(worker: Arc<Worker>, checker: ClientChecker) -> OperationResult {
    let (support, config) = (worker.server.cluster.get_client_support(), &worker.server.config);
    let is_client_waiting = || checker.is_client_waiting();
    match support
        .clear_namespaces(config.hold_timeout.get(), checker.deadline, is_client_waiting)
        .await
    {
        Ok(()) => Ok(b"+OK\r\n".to_vec()),
        Err(FlushError::Abandoned) if Instant::now() >= checker.deadline => {
            Err(Failure::WriteExpired)
        }
        Err(error @ (FlushError::NoOwner(_) | FlushError::Abandoned)) => {
            Err(Failure::unavailable(&error.to_string()))
        }
        Err(error @ FlushError::NotAllowed(_)) => Err(Failure::Invalid(error.to_string())),
        Err(FlushError::Incomplete) => Err(Failure::Indeterminate(
            "some namespaces were not cleared in time, and each is cleared separately",
        )),
    }
}
