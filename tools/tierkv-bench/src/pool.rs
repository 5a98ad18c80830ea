//! One thread's non-blocking connections: a pool per node and lane, and the slot map that selects the node.

use std::collections::VecDeque;
use std::io;
use std::net::SocketAddr;

use mio::Registry;
use mio::net::TcpStream;
use slab::Slab;

use crate::client::DIRECT_ROUTING_COMMAND;
use crate::options::GeneratorOptions;
use crate::request::{Operation, Request};
use crate::resp::{Frame, parse_frame, write_command};
use crate::socket::Socket;
use crate::topology::{SLOT_COUNT, Topology};

/// After a connection fails, requests to its node fail at once for this long instead of opening another.
const RECONNECT_DELAY_NS: u64 = 20_000_000;

/// Replies arrive in order, so reads use other connections than writes, which wait for commits.
#[derive(Clone, Copy)]
pub enum Lane {
    Read,
    Write,
}

pub struct Connection {
    pub socket: Socket,
    node_index: usize,
    pub address: SocketAddr,
    pub output: Vec<u8>,
    pub pending: VecDeque<Request>,
}

impl Connection {
    /// Sends as much as the socket accepts.
    pub fn flush_output(&mut self) -> io::Result<()> {
        self.socket.send_output(&mut self.output, usize::MAX).map(drop)
    }

    /// Reads what is available and calls `on_reply` for each complete reply.
    pub fn receive_replies(
        &mut self,
        is_closing: bool,
        mut on_reply: impl FnMut(Request, Frame<'_>),
    ) -> io::Result<()> {
        loop {
            let has_more = self.socket.receive_input(is_closing)?;
            while let Some((frame, length)) = parse_frame(self.socket.get_input())? {
                let Some(request) = self.pending.pop_front() else {
                    // A server may explain why it closes an idle connection.
                    let is_error = matches!(frame, Frame::Error(_));
                    let kind = if is_error {
                        io::ErrorKind::ConnectionAborted
                    } else {
                        io::ErrorKind::InvalidData
                    };
                    return Err(io::Error::new(kind, "reply without a request"));
                };
                on_reply(request, frame);
                self.socket.consume_input(length);
            }
            if !has_more {
                return Ok(());
            }
        }
    }
}

#[derive(Default)]
struct LanePool {
    tokens: Vec<usize>,
    /// The number of the pipeline that last used this lane, and the connection that it selected.
    selection: Option<(u64, usize)>,
}

struct Node {
    address: SocketAddr,
    lanes: [LanePool; 2],
    reconnect_at_ns: u64,
}

pub struct Pool {
    registry: Registry,
    nodes: Vec<Node>,
    /// For each slot, an index into `nodes`.
    owners: Vec<u16>,
    /// If not empty, indexes into `nodes` that replace `owners`: pipelines go to each in turn.
    endpoints: Vec<u16>,
    /// For each lane, the number of the pipeline that last used it, and how many have.
    lane_turns: [(u64, usize); 2],
    pub connections: Slab<Connection>,
    /// Connections that were selected since the last flush.
    pub unflushed: Vec<usize>,
    pipeline_number: u64,
    connection_limit: usize,
    /// The first commands of each connection.
    handshake: Vec<u8>,
    handshake_operations: Vec<Operation>,
}

impl Pool {
    pub fn new(registry: Registry, options: &GeneratorOptions) -> Self {
        let (mut handshake, mut handshake_operations) = (Vec::new(), Vec::new());
        if let Some(command) = options.credentials.get_command() {
            write_command(&mut handshake, &command);
            handshake_operations.push(Operation::Authenticate);
        }
        write_command(&mut handshake, &DIRECT_ROUTING_COMMAND);
        handshake_operations.push(Operation::DeclareRouting);
        Self {
            registry,
            nodes: Vec::new(),
            owners: vec![0; SLOT_COUNT],
            endpoints: Vec::new(),
            lane_turns: Default::default(),
            connections: Slab::new(),
            unflushed: Vec::new(),
            pipeline_number: 0,
            connection_limit: options.connections as usize,
            handshake,
            handshake_operations,
        }
    }

    fn register_node(&mut self, address: SocketAddr) -> u16 {
        self.nodes.iter().position(|node| node.address == address).unwrap_or_else(|| {
            self.nodes.push(Node { address, lanes: Default::default(), reconnect_at_ns: 0 });
            self.nodes.len() - 1
        }) as u16
    }

    pub fn set_topology(&mut self, topology: &Topology) {
        let indexes: Vec<_> =
            topology.nodes.iter().map(|&address| self.register_node(address)).collect();
        self.owners = topology.owners.iter().map(|&owner| indexes[usize::from(owner)]).collect();
        self.endpoints = if topology.has_endpoints { indexes } else { Vec::new() };
    }

    pub fn set_owner(&mut self, slot: u16, address: SocketAddr) {
        self.owners[usize::from(slot)] = self.register_node(address);
    }

    /// Starts a pipeline: its requests share one connection per node and lane.
    pub fn begin_pipeline(&mut self) {
        self.pipeline_number += 1;
    }

    /// Returns the current pipeline's connection for `slot`, or `None` if its node is unreachable.
    #[inline]
    pub fn select_connection(
        &mut self,
        slot: u16,
        lane: Lane,
        now_ns: u64,
    ) -> Option<&mut Connection> {
        let node_index = self.select_node(slot, lane);
        let token = match self.nodes[node_index].lanes[lane as usize].selection {
            Some((pipeline_number, token)) if pipeline_number == self.pipeline_number => token,
            _ => self.acquire_connection(node_index, lane, now_ns)?,
        };
        Some(&mut self.connections[token])
    }

    #[inline]
    fn select_node(&mut self, slot: u16, lane: Lane) -> usize {
        if self.endpoints.is_empty() {
            return self.owners[usize::from(slot)].into();
        }
        let (pipeline_number, pipeline_count) = &mut self.lane_turns[lane as usize];
        if std::mem::replace(pipeline_number, self.pipeline_number) != self.pipeline_number {
            *pipeline_count += 1;
        }
        self.endpoints[*pipeline_count % self.endpoints.len()].into()
    }

    /// Prefers an idle connection, then a new one, then the one whose pending requests are oldest.
    fn acquire_connection(&mut self, node_index: usize, lane: Lane, now_ns: u64) -> Option<usize> {
        let tokens = &self.nodes[node_index].lanes[lane as usize].tokens;
        let token = match tokens.iter().find(|&&token| self.connections[token].pending.is_empty()) {
            Some(&token) => token,
            None if tokens.len() < self.connection_limit => {
                self.open_connection(node_index, lane, now_ns)?
            }
            None => *tokens.iter().min_by_key(|&&token| {
                self.connections[token].pending.back().map(|last| last.start_ns)
            })?,
        };
        self.nodes[node_index].lanes[lane as usize].selection = Some((self.pipeline_number, token));
        self.unflushed.push(token);
        Some(token)
    }

    fn open_connection(&mut self, node_index: usize, lane: Lane, now_ns: u64) -> Option<usize> {
        let node = &mut self.nodes[node_index];
        if now_ns < node.reconnect_at_ns {
            return None;
        }
        let token = self.connections.vacant_key();
        let socket = TcpStream::connect(node.address)
            .and_then(|stream| Socket::register(stream, &self.registry, token))
            .inspect_err(|_| node.reconnect_at_ns = now_ns + RECONNECT_DELAY_NS)
            .ok()?;
        node.lanes[lane as usize].tokens.push(token);
        let requests =
            self.handshake_operations.iter().map(|operation| Request::new(*operation, 0, now_ns));
        Some(self.connections.insert(Connection {
            socket,
            node_index,
            address: node.address,
            output: self.handshake.clone(),
            pending: requests.collect(),
        }))
    }

    pub fn close_connection(&mut self, token: usize, now_ns: u64) -> Connection {
        let connection = self.connections.remove(token);
        let node = &mut self.nodes[connection.node_index];
        node.reconnect_at_ns = now_ns + RECONNECT_DELAY_NS;
        for lane in &mut node.lanes {
            lane.tokens.retain(|&other| other != token);
            lane.selection = None;
        }
        connection
    }
}
