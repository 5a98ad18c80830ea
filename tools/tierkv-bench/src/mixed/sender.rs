//! Encodes requests into the buffers of one thread's connections, without I/O.

use std::collections::VecDeque;

use super::collection::{Query, get_offset};
use super::dataset::{Dataset, RowId};
use super::history::{Version, WriteKind};
use super::key::{Key, KeyId};
use super::table::{Table, WriteReply};
use super::workload::Workload;
use crate::topology::Topology;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum ReadPurpose {
    Fetch {
        index: u32,
    },
    /// The row is written after the reply.
    Update,
    Sweep,
}

impl ReadPurpose {
    /// Returns the read of a collection. The random `start_ns` selects one of two.
    pub fn get_query(self, start_ns: u64) -> Query {
        match self {
            Self::Sweep => Query::Whole,
            _ if start_ns.is_multiple_of(2) => Query::Newest,
            _ => Query::Summary,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Command {
    /// With `is_absent`, the key is not that of a row, and is never written.
    Read {
        projection: u8,
        is_absent: bool,
        purpose: ReadPurpose,
    },
    /// With `has_expire`, the write ends with the EXPIRE that follows it.
    Write {
        reply: WriteReply,
        has_expire: bool,
    },
    Expire,
    /// The first of the two commands that write a collection. A `Write` follows it.
    PartialWrite {
        reply: WriteReply,
    },
    Multi,
    Queued,
    /// Stands for the header of EXEC's array. The requests for its elements follow.
    Exec {
        command_count: usize,
    },
}

/// A reply that is expected.
#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub command: Command,
    pub id: RowId,
    /// For a write, its version. For a read, the row's floor before the read was sent.
    pub version: Version,
    /// The intended send time, from the start of the phase.
    pub start_ns: u64,
}

#[derive(Clone, Copy)]
pub struct Write {
    pub id: RowId,
    pub kind: WriteKind,
    pub has_expiry: bool,
}

#[derive(Default)]
pub struct Pipeline {
    pub output: Vec<u8>,
    pub pending: VecDeque<Request>,
}

pub struct Sender<'a> {
    dataset: &'a Dataset,
    topology: &'a Topology,
    /// One for each connection. Each node has its read connections, then its write connections:
    /// replies arrive in order, and a read must not wait for a write's commit.
    pub pipelines: Vec<Pipeline>,
    read_connection_count: usize,
    write_connection_count: usize,
    /// For each node, the index in `pipelines` that reads use now.
    read_selections: Vec<usize>,
    /// The node that gets all reads now, if the nodes are endpoints.
    read_endpoint: usize,
    read_rotation: usize,
    write_rotation: usize,
    shares_connections: bool,
}

impl<'a> Sender<'a> {
    pub fn new(
        dataset: &'a Dataset,
        topology: &'a Topology,
        workload: &Workload,
        thread_count: usize,
    ) -> Self {
        let connection_count = (workload.connections_per_node / thread_count).max(2);
        let write_connection_count = connection_count.div_ceil(4);
        let node_count = topology.nodes.len();
        Self {
            dataset,
            topology,
            pipelines: (0..node_count * connection_count).map(|_| Pipeline::default()).collect(),
            read_connection_count: connection_count - write_connection_count,
            write_connection_count,
            read_selections: (0..node_count).map(|node| node * connection_count).collect(),
            read_endpoint: 0,
            read_rotation: 0,
            write_rotation: 0,
            shares_connections: workload.shares_connections,
        }
    }

    pub fn get_connections_per_node(&self) -> usize {
        self.read_connection_count + self.write_connection_count
    }

    pub fn count_pending_requests(&self) -> usize {
        self.pipelines.iter().map(|pipeline| pipeline.pending.len()).sum()
    }

    pub fn count_buffered_bytes(&self) -> usize {
        self.pipelines.iter().map(|pipeline| pipeline.output.len()).sum()
    }

    /// Selects each node's connection for the following reads: an idle one unless connections are
    /// shared, and otherwise the next in turn.
    pub fn select_read_connections(&mut self) {
        self.read_rotation = (self.read_rotation + 1) % self.read_connection_count;
        self.read_endpoint = (self.read_endpoint + 1) % self.topology.nodes.len();
        let stride = self.get_connections_per_node();
        for (node, selection) in self.read_selections.iter_mut().enumerate() {
            let candidate_count =
                if self.shares_connections { 0 } else { self.read_connection_count };
            let candidates = &self.pipelines[node * stride..][..candidate_count];
            let idle_index = candidates.iter().position(|pipeline| pipeline.pending.is_empty());
            *selection = node * stride + idle_index.unwrap_or(self.read_rotation);
        }
    }

    pub fn select_write_connections(&mut self) {
        self.write_rotation = (self.write_rotation + 1) % self.write_connection_count;
    }

    /// `request.command` must be a read of `projection`.
    #[inline]
    pub fn send_key_read(&mut self, key_id: KeyId, projection: u8, request: Request) {
        let table = self.dataset.get_table(request.id.table_index);
        let key = table.key_format.create_key(key_id);
        let node_index = if self.topology.has_endpoints {
            self.read_endpoint
        } else {
            self.get_node_index(&key)
        };
        let index = self.read_selections[node_index];
        let pipeline = &mut self.pipelines[index];
        match (table.get_window(request.id.row), request.command) {
            (Some(window), Command::Read { purpose, .. }) => {
                let query = purpose.get_query(request.start_ns);
                window.encode_read(&mut pipeline.output, &key, query, get_offset(request.version));
            }
            _ => table.encode_read(&mut pipeline.output, &key, projection),
        }
        pipeline.pending.push_back(request);
    }

    pub fn send_row_read(
        &mut self,
        id: RowId,
        projection: u8,
        purpose: ReadPurpose,
        start_ns: u64,
    ) {
        let command = Command::Read { projection, is_absent: false, purpose };
        let version = self.dataset.get_history(id).get_floor();
        self.send_key_read(
            KeyId::from_row(id.row),
            projection,
            Request { command, id, version, start_ns },
        );
    }

    pub fn send_write(&mut self, write: Write, start_ns: u64) {
        let connection = self.dataset.get_history(write.id).get_busy_connection();
        let key = self.dataset.create_key(write.id);
        self.encode_write(write, &key, connection.unwrap_or(self.write_rotation), start_ns);
    }

    /// Writes two partner rows in a transaction. If they have writes in flight on different
    /// connections, no connection preserves the order of both, so they are written separately.
    pub fn send_transaction(&mut self, writes: [Write; 2], start_ns: u64) {
        let connection =
            match writes.map(|write| self.dataset.get_history(write.id).get_busy_connection()) {
                [Some(first), Some(second)] if first != second => {
                    return writes.into_iter().for_each(|write| self.send_write(write, start_ns));
                }
                [first, second] => first.or(second).unwrap_or(self.write_rotation),
            };
        let keys = writes.map(|write| self.dataset.create_key(write.id));
        let index = self.get_write_pipeline_index(&keys[0], connection);
        let first_position = self.pipelines[index].pending.len();
        self.pipelines[index].output.extend_from_slice(b"*1\r\n$5\r\nMULTI\r\n");
        for (write, key) in writes.into_iter().zip(&keys) {
            self.encode_write(write, key, connection, start_ns);
        }
        let pipeline = &mut self.pipelines[index];
        pipeline.output.extend_from_slice(b"*1\r\n$4\r\nEXEC\r\n");
        let command_count = pipeline.pending.len() - first_position;
        let commands = std::iter::once(Command::Multi)
            .chain(std::iter::repeat_n(Command::Queued, command_count))
            .chain([Command::Exec { command_count }]);
        for (position, command) in (first_position..).zip(commands) {
            let request = Request { command, id: writes[0].id, version: Version(0), start_ns };
            pipeline.pending.insert(position, request);
        }
    }

    #[inline]
    fn get_node_index(&self, key: &Key) -> usize {
        self.topology.owners[usize::from(key.slot)].into()
    }

    fn get_write_pipeline_index(&self, key: &Key, connection: usize) -> usize {
        assert!(connection < self.write_connection_count, "the connection count changed");
        self.get_node_index(key) * self.get_connections_per_node()
            + self.read_connection_count
            + connection
    }

    fn encode_write(&mut self, write: Write, key: &Key, connection: usize, start_ns: u64) {
        let Write { id, kind, has_expiry } = write;
        let table = self.dataset.get_table(id.table_index);
        let index = self.get_write_pipeline_index(key, connection);
        let Pipeline { output, pending } = &mut self.pipelines[index];
        if let Some(window) = table.get_window(id.row) {
            let version =
                self.dataset.get_history(id).begin_write(WriteKind::Whole, connection).next;
            let [first, last] = match kind {
                WriteKind::Edit if window.uses_script => {
                    let reply = window.encode_script_call(output, key, get_offset(version));
                    let command = Command::Write { reply, has_expire: false };
                    return pending.extend([Request { command, id, version, start_ns }]);
                }
                WriteKind::Edit => window.encode_update(output, key, get_offset(version)),
                _ => window.encode_load(output, key, get_offset(version)),
            };
            let commands = [
                Command::PartialWrite { reply: first },
                Command::Write { reply: last, has_expire: false },
            ];
            return pending.extend(commands.map(|command| Request {
                command,
                id,
                version,
                start_ns,
            }));
        }
        let transition = self.dataset.get_history(id).begin_write(kind, connection);
        let reply = table.encode_write(output, key, id.row, transition, has_expiry);
        let has_expire = has_expiry && table.needs_expire_command(transition.kind);
        let command = Command::Write { reply, has_expire };
        let request = Request { command, id, version: transition.next, start_ns };
        pending.push_back(request);
        if has_expire {
            Table::encode_expire(output, key);
            pending.push_back(Request { command: Command::Expire, ..request });
        }
    }
}
