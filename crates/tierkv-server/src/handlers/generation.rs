//! `TIERKV GENERATION`, by which an import detects the removal of rows that it has written.

use tierkv_commands::ReplyWriter;
use tierkv_format::key::SLOT_COUNT;

use super::{Flow, HandlerResult, Refusal, Session, get_keyword, route_request};
use crate::connection::{Cost, Request};
use crate::monitoring::CommandLabel;
use crate::security::UserRole;

impl Session {
    /// `TIERKV GENERATION slot [batch | PREFIX key-prefix]`. Replies with the namespace count, the
    /// generation of the slot, and the branch ID of `batch` or the generation of `key-prefix`.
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
        let batch = (request.arguments.len() == 4).then(parse_batch).transpose()?;
        let key_prefix = (request.arguments.len() == 5).then(|| request.arguments.get(4).to_vec());
        if key_prefix.is_some() && &*get_keyword(request.arguments, 3) != "prefix" {
            return Err(Refusal::Fixed("ERR expected a batch number, or PREFIX key-prefix"));
        }
        let guard = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held.guard.clone(),
            Err(flow) => return Ok(flow),
        };
        let (worker, protocol) = (self.worker.clone(), self.protocol);
        let cost = Cost { request_bytes: 0, read_count: 1 };
        self.replies.push_operation(CommandLabel::new(request, Some(slot)), cost, async move {
            let namespace_count = worker.server.slot_map.get_namespace_count();
            let (namespace, mut reply) = (guard.get_namespace(), Vec::new());
            let mut numbers = vec![u64::from(namespace_count)];
            numbers.extend(namespace.get_generation());
            numbers.extend(batch.map(|batch| namespace.find_branch_id(batch)));
            numbers
                .extend(key_prefix.iter().flat_map(|each| namespace.get_prefix_generation(each)));
            worker.confirm_ownership(&guard, 0).await?;
            let mut writer = ReplyWriter::new(&mut reply, protocol);
            writer.write_array_header(numbers.len());
            for number in numbers {
                writer.write_integer(number as i64);
            }
            Ok(reply)
        });
        Ok(Flow::Started)
    }
}
