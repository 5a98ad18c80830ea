//! `TIERKV GENERATION`, by which an import detects the removal of rows that it has written.

use tierkv_commands::ReplyWriter;
use tierkv_format::key::SLOT_COUNT;

use super::{Flow, HandlerResult, Refusal, Session, route_request};
use crate::connection::{Cost, Request};
use crate::monitoring::CommandLabel;
use crate::security::UserRole;

impl Session {
    /// `TIERKV GENERATION slot [batch]`. Replies with the namespace count, the generation of the slot,
    /// and the branch ID of `batch`.
    pub(super) fn start_generation_query(&mut self, request: &Request<'_>) -> HandlerResult {
        self.require_role(UserRole::Write, "tierkv|generation")?;
        let slot = (str::from_utf8(request.arguments.get(2)).ok())
            .and_then(|text| text.parse::<u16>().ok())
            .filter(|slot| usize::from(*slot) < SLOT_COUNT)
            .ok_or(Refusal::Fixed("ERR expected a slot from 0 to 16383"))?;
        let parse_batch = || {
            let batch =
                str::from_utf8(request.arguments.get(3)).ok().and_then(|text| text.parse().ok());
            batch.ok_or(Refusal::Fixed("ERR expected a batch number"))
        };
        let batch = (request.arguments.len() > 3).then(parse_batch).transpose()?;
        let guard = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held.guard.clone(),
            Err(flow) => return Ok(flow),
        };
        let (worker, protocol) = (self.worker.clone(), self.protocol);
        let cost = Cost { request_bytes: 0, read_count: 1 };
        self.replies.push_operation(CommandLabel::new(request, Some(slot)), cost, async move {
            let namespace_count = worker.server.slot_map.get_namespace_count();
            let ([cleared_batch, start_ms], mut reply) =
                (guard.get_namespace().get_generation(), Vec::new());
            let branch_id = batch.map(|batch| guard.get_namespace().find_branch_id(batch));
            worker.confirm_ownership(&guard, 0).await?;
            let mut writer = ReplyWriter::new(&mut reply, protocol);
            writer.write_array_header(3 + usize::from(branch_id.is_some()));
            for number in
                [namespace_count.into(), cleared_batch, start_ms].into_iter().chain(branch_id)
            {
                writer.write_integer(number as i64);
            }
            Ok(reply)
        });
        Ok(Flow::Started)
    }
}
