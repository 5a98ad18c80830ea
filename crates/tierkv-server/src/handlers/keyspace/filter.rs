//! Limits the result of `SCAN`, `KEYS` and `DBSIZE` to the keys that their user may read.
//!
//! An entry node forwards such a command as `SCAN RESTRICTED rights COMMAND [ARG ...]`. A node of 0.2.0
//! refuses that as an invalid cursor, so it never answers without the filter.

use std::sync::Arc;

use tierkv_commands::scan_cursor::decode_cursor;
use tierkv_commands::{
    ArgumentBuffer, Arguments, CommandError, CommandId, ScanOptions, resolve_command,
};
use tierkv_format::{Position, Record};
use tierkv_runtime::instrument::is_bug_planted;

use crate::connection::Request;
use crate::handlers::{HandlerResult, Refusal, Session};
use crate::security::KeyRights;

const RESTRICTED_PREFIX: [&[u8]; 2] = [b"SCAN", b"RESTRICTED"];

pub(in crate::handlers) struct KeyFilter {
    /// `Scan`, `Keys` or `DbSize`.
    pub command_id: CommandId,
    pub options: ScanOptions,
    rights: Option<Arc<KeyRights>>,
}

impl KeyFilter {
    /// Returns the first position of a `SCAN`'s page.
    pub fn get_start_position(&self) -> HandlerResult<Position> {
        decode_cursor(self.options.cursor).ok_or(Refusal::Fixed("ERR invalid cursor"))
    }

    pub fn matches_record(&self, record: &Record) -> bool {
        self.options.matches_record(record.view())
            && self.rights.as_ref().is_none_or(|rights| rights.may_read(record.get_key().bytes))
    }
}

impl Session {
    pub(in crate::handlers) fn create_key_filter(
        &self,
        request: &Request<'_>,
    ) -> HandlerResult<Arc<KeyFilter>> {
        let (mut command, mut arguments) = (request.command, request.arguments);
        let mut rights = self.get_rights().cloned();
        if self.is_link() && arguments.len() > 3 && arguments.take(2).iter().eq(RESTRICTED_PREFIX) {
            rights = KeyRights::decode_rights(arguments.get(2))
                .filter(|_| !is_bug_planted("scan_ignores_rights"))
                .map(Arc::new);
            arguments = arguments.skip(3);
            command = resolve_command(arguments)?;
        }
        let options = match command.id {
            CommandId::Scan => ScanOptions::parse(arguments)?,
            CommandId::Keys => ScanOptions::from_pattern(arguments.get(1))?,
            CommandId::DbSize => ScanOptions::default(),
            _ => return Err(CommandError::Syntax.into()),
        };
        Ok(Arc::new(KeyFilter { command_id: command.id, options, rights }))
    }

    /// Returns the request that an owner gets for the `SCAN`, `KEYS` or `DBSIZE` in `arguments`.
    pub(in crate::handlers) fn add_scan_rights(
        &self,
        arguments: Arguments<'_>,
    ) -> HandlerResult<ArgumentBuffer> {
        const MAX_REQUEST_BYTES: usize = 1 << 20;
        let mut buffer = ArgumentBuffer::default();
        if let Some(rights) = self.get_rights().filter(|rights| rights.has_read_prefixes()) {
            // The added arguments must not exceed the owner's limit on requests.
            if arguments.get_size_bytes() > MAX_REQUEST_BYTES {
                return Err(Refusal::Fixed("ERR the options of SCAN exceed 1 MiB"));
            }
            RESTRICTED_PREFIX.into_iter().for_each(|argument| buffer.push(argument));
            buffer.push(rights.get_encoded());
        }
        arguments.iter().for_each(|argument| buffer.push(argument));
        Ok(buffer)
    }
}
