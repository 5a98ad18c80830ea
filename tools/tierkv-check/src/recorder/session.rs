//! One client: its connections, and the translation of its exchanges into events.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::SocketAddr;
use std::time::Duration;

use tierkv_bench::topology::parse_redirect;
use tierkv_history::{Event, Operation, Outcome, Response};
use tierkv_testkit::client::{Client, Reply};
use tierkv_testkit::resp::{get_error_code, write_command};

use super::{Recorder, Step};

/// Above the 5 s within which a running node answers every request.
const REPLY_TIMEOUT: Duration = Duration::from_secs(6);
pub const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

pub type Command = Vec<Vec<u8>>;

pub fn create_command(arguments: &[&[u8]]) -> Command {
    arguments.iter().map(|argument| argument.to_vec()).collect()
}

pub fn encode_commands<'a>(commands: impl IntoIterator<Item = &'a Command>) -> Vec<u8> {
    let mut bytes = Vec::new();
    commands.into_iter().for_each(|command| write_command(&mut bytes, command));
    bytes
}

/// The replies to a pipeline, each with its arrival time. The list is shorter if the connection failed.
pub struct Exchange {
    pub was_sent: bool,
    pub replies: Vec<(Reply, u64)>,
}

pub struct Session<'a> {
    pub recorder: &'a Recorder,
    connections: BTreeMap<SocketAddr, Client>,
    /// The latest MOVED: the slot, its owner, and the topology version that it corrects.
    redirect: Option<(u16, SocketAddr, u64)>,
    /// If present, every slot goes to this forwarding port. It changes when its connection fails.
    pub entry_address: Option<SocketAddr>,
}

impl<'a> Session<'a> {
    pub fn new(recorder: &'a Recorder) -> Self {
        let entry_address =
            recorder.choose_entry_address(true).filter(|_| !recorder.has_direct_writes);
        Self { recorder, connections: BTreeMap::new(), redirect: None, entry_address }
    }

    pub fn get_owner(&self, slot: u16) -> SocketAddr {
        if let Some(address) = self.entry_address {
            return address;
        }
        match self.redirect {
            Some((moved_slot, owner, version))
                if (moved_slot, version) == (slot, self.recorder.topology.get_version()) =>
            {
                owner
            }
            _ => self.recorder.topology.get_topology().get_owner(slot),
        }
    }

    pub fn close_connection(&mut self, address: SocketAddr) {
        self.connections.remove(&address);
    }

    /// Sends `commands`, all for `slot`, as one pipeline. Nothing is recorded.
    pub fn exchange(&mut self, address: SocketAddr, slot: u16, commands: &[&Command]) -> Exchange {
        let recorder = self.recorder;
        let client = match self.connections.entry(address) {
            Entry::Occupied(entry) => Ok(entry.into_mut()),
            Entry::Vacant(entry) => {
                Client::connect(address, &recorder.credentials, CONNECT_TIMEOUT).and_then(
                    |mut client| {
                        // A relay accepts connections for a dead node. This round trip keeps writes to it from becoming uncertain.
                        if recorder.has_direct_writes {
                            client.declare_direct_routing()?;
                        } else {
                            client.execute(&["PING"])?;
                        }
                        client.set_timeout(REPLY_TIMEOUT)?;
                        Ok(entry.insert(client))
                    },
                )
            }
        };
        let mut exchange = Exchange { was_sent: client.is_ok(), replies: Vec::new() };
        if let Ok(client) = client
            && client.send(&encode_commands(commands.iter().copied())).is_ok()
        {
            let replies =
                std::iter::from_fn(|| Some((client.receive().ok()?, recorder.get_time_us())));
            exchange.replies.extend(replies.take(commands.len()));
        }
        for (reply, _) in &exchange.replies {
            if recorder.proxy_addresses.contains(&address) {
                match reply {
                    Reply::Error(message)
                        if message.starts_with("MOVED") || message.starts_with("TRYAGAIN") =>
                    {
                        recorder.report_protocol_error(format!(
                            "the forwarding port {address} sent {message}"
                        ))
                    }
                    Reply::Error(_) => {}
                    _ => recorder.increment_count("answered by a forwarding port"),
                }
            }
            if let Reply::Error(message) = reply
                && let Some(owner) = parse_redirect(address, message.as_bytes())
            {
                self.redirect = Some((slot, owner, recorder.topology.get_version()));
                recorder.topology.request_refresh();
            }
        }
        if exchange.replies.len() < commands.len() {
            self.close_connection(address);
            self.entry_address =
                self.entry_address.and_then(|_| recorder.choose_entry_address(true));
            recorder.topology.request_refresh();
            std::thread::sleep(Duration::from_millis(20));
        }
        exchange
    }

    /// Sends one command to the owner of `slot`. Nothing is recorded.
    pub fn execute_command(&mut self, slot: u16, arguments: &[&[u8]]) -> Option<Reply> {
        let mut exchange = self.exchange(self.get_owner(slot), slot, &[&create_command(arguments)]);
        exchange.replies.pop().map(|(reply, _)| reply)
    }

    /// Sends `steps`, all for one key, as one pipeline. Records and returns their events.
    pub fn execute_steps(&mut self, address: SocketAddr, steps: &[Step]) -> Vec<Event> {
        let recorder = self.recorder;
        let commands: Vec<_> = steps.iter().flat_map(|step| &step.commands).collect();
        let start_us = recorder.get_time_us();
        let exchange = self.exchange(address, steps[0].key.slot, &commands);
        let pipeline_id = (steps.len() > 1).then(|| recorder.allocate_id());
        let mut reply_count = 0;
        let create_event = |step: &Step| {
            reply_count += step.commands.len();
            let event = match exchange.replies.get(reply_count - 1) {
                Some((reply, end_us)) => {
                    recorder.create_event(step, address, start_us, *end_us, reply)
                }
                None => {
                    let outcome =
                        if exchange.was_sent { Outcome::Unanswered } else { Outcome::Refused };
                    recorder.increment_count(if exchange.was_sent {
                        "no reply"
                    } else {
                        "no connection"
                    });
                    let event = Event::new(
                        step.key.index,
                        start_us,
                        recorder.get_time_us(),
                        step.operation,
                        outcome,
                    );
                    Event { request_id: step.request_id, note: address.to_string(), ..event }
                }
            };
            Event { pipeline_id, ..event }
        };
        let events: Vec<_> = steps.iter().map(create_event).collect();
        recorder.record_events(&events);
        events
    }

    pub fn execute_step(&mut self, step: &Step) -> Event {
        self.execute_steps(self.get_owner(step.key.slot), std::slice::from_ref(step)).remove(0)
    }
}

impl Recorder {
    pub(super) fn create_event(
        &self,
        step: &Step,
        address: SocketAddr,
        start_us: u64,
        end_us: u64,
        reply: &Reply,
    ) -> Event {
        let (outcome, note) = match reply {
            Reply::Error(message) => (
                self.interpret_error(step, address, start_us, message),
                format!("{address} {}", get_error_code(message.as_bytes())),
            ),
            _ => match step.interpret_reply(reply) {
                Response::Invalid => (
                    Outcome::Completed(Response::Invalid),
                    format!("{address} {:.300}", format!("{reply:?}")),
                ),
                response => (Outcome::Completed(response), address.to_string()),
            },
        };
        Event {
            request_id: step.request_id,
            note,
            ..Event::new(step.key.index, start_us, end_us, step.operation, outcome)
        }
    }

    fn interpret_error(
        &self,
        step: &Step,
        address: SocketAddr,
        start_us: u64,
        message: &str,
    ) -> Outcome {
        let code = get_error_code(message.as_bytes());
        self.increment_count(code);
        match code {
            "CORRUPT" => {
                self.record_corrupt_reply(address, start_us, message);
                Outcome::Refused
            }
            "MOVED" | "TRYAGAIN" | "OOM" | "UNAVAILABLE" => Outcome::Refused,
            "EXECABORT" if step.commands.len() > 1 => Outcome::Refused,
            "ERASED" => Outcome::Completed(Response::Erased),
            "NOPERM" if step.operation == Operation::Unblock => Outcome::Refused,
            "INDETERMINATE" => Outcome::Indeterminate,
            // No connection of the recorder is declared, so only W11 applies.
            "NOWATCH"
                if step.commands.len() > 1
                    && step.operation != Operation::Read
                    && self.watch_oracle.lock().may_have_lost_watch(&step.key.name, start_us) =>
            {
                Outcome::Refused
            }
            // The recorder never reuses a request ID for another request.
            "EXPIREDID" if step.request_id.is_some() && message.contains("already ran") => {
                Outcome::Completed(Response::for_expired_reply(self.has_erase_block))
            }
            _ => {
                self.report_protocol_error(format!(
                    "{address} answered {:?} with {message:?}",
                    step.operation
                ));
                Outcome::Unanswered
            }
        }
    }

    pub(super) fn record_corrupt_reply(&self, address: SocketAddr, start_us: u64, message: &str) {
        if !self.misreads.explains_reply(self.start + Duration::from_micros(start_us)) {
            let seconds = self.start.elapsed().as_secs_f64();
            self.corrupt_replies.lock().push(format!("{seconds:.3} {address}: {message}"));
        }
    }

    /// A failed read constrains nothing, so it is left out.
    pub(super) fn record_events(&self, events: &[Event]) {
        let is_informative = |event: &&Event| {
            event.operation != Operation::Read || matches!(event.outcome, Outcome::Completed(_))
        };
        self.events.lock().extend(events.iter().filter(is_informative).cloned());
    }
}
