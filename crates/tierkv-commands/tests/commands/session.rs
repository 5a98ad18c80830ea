//! Runs requests against a [`MemoryKeyspace`], checking the execution contract on each one.

use std::io;
use std::sync::Arc;

use tierkv_commands::{
    Arguments, CommandId, CommandKind, Keyspace, MemoryKeyspace, OwnedArguments, Protocol,
    ReplyWriter, execute, execute_command_introspection, resolve_command,
};
use tierkv_differential::{Reply, Request, Target};
use tierkv_format::paged::PagedValue;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Record, RecordKind};

pub const START_MS: u64 = 1_000_000;

/// Panics on access to a key that the command did not declare.
struct CheckedKeyspace<'a> {
    inner: &'a mut MemoryKeyspace,
    keys: Vec<&'a [u8]>,
    allows_reads: bool,
    write_count: usize,
}

impl CheckedKeyspace<'_> {
    fn record_write(&mut self, key: &[u8]) {
        assert!(self.keys.contains(&key), "write of an undeclared key");
        self.write_count += 1;
    }
}

impl Keyspace for CheckedKeyspace<'_> {
    fn get_time_ms(&self) -> u64 {
        self.inner.get_time_ms()
    }

    fn get(&mut self, key: &[u8]) -> Option<Record> {
        assert!(self.allows_reads && self.keys.contains(&key), "read of a key that was not loaded");
        self.inner.get(key)
    }

    fn put(&mut self, key: &[u8], kind: RecordKind, expiry: Expiry, value: &[u8]) {
        self.record_write(key);
        self.inner.put(key, kind, expiry, value);
    }

    fn put_paged(&mut self, key: &[u8], expiry: Expiry, value: Arc<PagedValue>) {
        self.record_write(key);
        self.inner.put_paged(key, expiry, value);
    }

    fn patch_record(&mut self, key: &[u8], patch: RecordPatch) {
        self.record_write(key);
        self.inner.patch_record(key, patch);
    }

    fn delete(&mut self, key: &[u8]) {
        self.record_write(key);
        self.inner.delete(key);
    }
}

pub struct Session {
    pub keyspace: MemoryKeyspace,
    /// The number of puts and deletes so far.
    pub write_count: usize,
    protocol: Protocol,
    /// The queue of an open `MULTI`; `None` marks a request that was refused.
    transaction: Option<Vec<Option<OwnedArguments>>>,
}

impl Session {
    pub fn new(protocol: Protocol) -> Self {
        Self {
            keyspace: MemoryKeyspace::new(START_MS),
            write_count: 0,
            protocol,
            transaction: None,
        }
    }

    /// Runs a request of space-separated words and returns its printed reply.
    pub fn run_line(&mut self, line: &str) -> String {
        self.call(&line.split(' ').collect::<Vec<_>>()).to_string()
    }

    #[track_caller]
    pub fn assert_replies(&mut self, cases: &[(&str, &str)]) {
        for (line, expected) in cases {
            assert_eq!(self.run_line(line), *expected, "{line}");
        }
    }

    pub fn call(&mut self, arguments: &[impl AsRef<[u8]>]) -> Reply {
        let mut output = Vec::new();
        self.dispatch_request(
            arguments.iter().collect(),
            &mut ReplyWriter::new(&mut output, self.protocol),
        );
        let mut rest = &output[..];
        let reply = Reply::read_from(&mut rest).unwrap();
        assert!(rest.is_empty(), "more than one reply");
        reply
    }

    fn dispatch_request(&mut self, arguments: OwnedArguments, writer: &mut ReplyWriter<'_>) {
        let id = resolve_command(arguments.view()).map(|command| command.id);
        match (id, &mut self.transaction) {
            (Err(error), queue) => {
                queue.iter_mut().for_each(|queue| queue.push(None));
                writer.write_error(error);
            }
            (Ok(id @ (CommandId::Multi | CommandId::Discard)), queue) => {
                *queue = (id == CommandId::Multi).then(Vec::new);
                writer.write_ok();
            }
            (Ok(CommandId::Exec), _) => self.execute_transaction(writer),
            (Ok(CommandId::Command), _) => execute_command_introspection(arguments.view(), writer),
            (Ok(_), Some(queue)) => {
                queue.push(Some(arguments));
                writer.write_simple("QUEUED");
            }
            (Ok(_), None) => self.execute_checked(arguments.view(), writer),
        }
    }

    /// Goes through `write_stored`, as a transaction under `ONCE` does.
    fn execute_transaction(&mut self, writer: &mut ReplyWriter<'_>) {
        let Some(queue) = self.transaction.take().unwrap().into_iter().collect::<Option<Vec<_>>>()
        else {
            return writer
                .write_error("EXECABORT Transaction discarded because of previous errors.");
        };
        let mut stored = Vec::new();
        let mut stored_writer = ReplyWriter::for_stored_form(&mut stored);
        stored_writer.write_array_header(queue.len());
        queue
            .iter()
            .for_each(|arguments| self.execute_checked(arguments.view(), &mut stored_writer));
        writer.write_stored(&stored);
    }

    fn execute_checked(&mut self, arguments: Arguments<'_>, writer: &mut ReplyWriter<'_>) {
        let command = resolve_command(arguments).unwrap();
        let mut keyspace = CheckedKeyspace {
            inner: &mut self.keyspace,
            keys: command.get_keys(arguments).collect(),
            allows_reads: command.needs_old_value(arguments),
            write_count: 0,
        };
        let is_success = execute(command, arguments, &mut keyspace, writer);
        let may_write = is_success && command.kind == CommandKind::Write;
        assert!(may_write || keyspace.write_count == 0, "{} must not have written", command.name);
        self.write_count += keyspace.write_count;
    }
}

impl Target for Session {
    fn execute_pipeline(&mut self, requests: &[Request]) -> io::Result<Vec<Reply>> {
        self.keyspace.time_ms = std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64;
        Ok(requests.iter().map(|request| self.call(&request.arguments)).collect())
    }
}
