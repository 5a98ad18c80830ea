//! Keeps a client that has selected another database away from the data of database 0.
//!
//! ioredis continues after the error of its `SELECT`, and so does every pipeline.

use tierkv_commands::{CommandId, parse_integer};

use super::{HandlerResult, Refusal, Session};
use crate::connection::Request;

const OTHER_DATABASE_ERROR: &str =
    "ERR only database 0 exists, and this connection has selected another one; send SELECT 0";

impl Session {
    #[inline]
    pub(super) fn check_database(&mut self, request: &Request<'_>) -> HandlerResult<()> {
        use CommandId::*;
        if request.command.id == Select && !self.is_link() {
            let is_other = parse_integer(request.arguments.get(1)) != Some(0);
            // A queued `SELECT 0` may never run.
            self.has_other_database =
                is_other || (self.has_other_database && self.is_in_transaction());
        } else if self.has_other_database
            && (request.key_count > 0
                || request.command.is_script()
                || matches!(request.command.id, Scan | Keys | DbSize | FlushAll | FlushDb))
        {
            return Err(Refusal::Fixed(OTHER_DATABASE_ERROR));
        }
        Ok(())
    }
}
