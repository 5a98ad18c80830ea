//! Carries the dispatcher's messages, as the bodies of link frames or to this node's own executor.

use std::future::poll_fn;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use prost::Message as _;
use tierkv_cluster::Route;
use tierkv_format::NamespaceId;
use tierkv_runtime::TaskClass;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use super::{
    InboundLink, InboundRequest, Link, LinkError, LinkEvent, LinkTable, Mailbox, Message, Outcome,
    RequestHandler, Response,
};
use crate::connection::{Executor, SessionPool, WitnessCache};
use crate::worker::Worker;

type LocalMessage = (Message, oneshot::Sender<Response>);

#[derive(Default)]
pub(super) struct ShimState {
    local_link: Option<Arc<MessageLink>>,
    /// The links own it, because its sessions refer to the worker.
    session_pool: Weak<SessionPool>,
}

enum Destination {
    Local(mpsc::UnboundedSender<LocalMessage>),
    Remote(Arc<Link>),
}

pub(crate) struct MessageLink {
    pub id: u64,
    /// `None` for this node.
    pub process_id: Option<u64>,
    destination: Destination,
}

impl LinkTable {
    pub fn get_session_pool(&mut self) -> Arc<SessionPool> {
        let pool = self.shim.session_pool.upgrade().unwrap_or_default();
        self.shim.session_pool = Arc::downgrade(&pool);
        pool
    }

    /// Returns the link to the believed owner of `namespace`, unless that node is unreachable.
    pub fn find_link(
        &mut self,
        worker: &Arc<Worker>,
        namespace: NamespaceId,
    ) -> Option<Arc<MessageLink>> {
        // Without a known owner this node decides, because it may still serve reads during a move.
        let Route::Moved(address) = worker.routes.get_route(namespace) else {
            let open_link = || {
                let (env, (sender, receiver)) = (&worker.server.env, mpsc::unbounded_channel());
                env.spawn_detached(TaskClass::Current, run_local_link(worker.clone(), receiver));
                let destination = Destination::Local(sender);
                Arc::new(MessageLink { id: env.next_u64(), process_id: None, destination })
            };
            return Some(self.shim.local_link.get_or_insert_with(open_link).clone());
        };
        let link = self.get_link(worker, &address)?;
        let (id, process_id) = (link.id, Some(link.process_id));
        Some(Arc::new(MessageLink { id, process_id, destination: Destination::Remote(link) }))
    }
}

impl MessageLink {
    fn get_remote_link(&self) -> Option<&Link> {
        if let Destination::Remote(link) = &self.destination { Some(link) } else { None }
    }

    pub fn get_witness_cache(&self) -> &WitnessCache {
        &self.get_remote_link().expect("local reads have no entry round").witness_cache
    }

    pub fn get_connect_deadline(&self) -> Option<Instant> {
        self.get_remote_link()?.get_connect_deadline()
    }

    pub fn get_round_trip_time(&self) -> Duration {
        self.get_remote_link().map_or(Duration::ZERO, Link::get_round_trip_time)
    }

    /// Queues `message` at once. The response has one result for each command.
    pub fn send_message(
        &self,
        message: Message,
    ) -> impl Future<Output = Result<Response, LinkError>> + use<> {
        let link = match &self.destination {
            Destination::Remote(link) => link.clone(),
            Destination::Local(messages) => {
                let (sender, receiver) = oneshot::channel();
                let _ = messages.send((message, sender));
                return receiver.map(|result| result.or(Err(LinkError::Lost))).left_future();
            }
        };
        message.fenced_link_id.into_iter().for_each(|link_id| link.send_fence(link_id));
        let (mailbox, command_count) = (Arc::<Mailbox>::default(), message.commands.len());
        let result = match command_count {
            0 => link.send_probe(mailbox.clone(), 0),
            _ => link.send_request(mailbox.clone(), 0, |buffer| message.encode_raw(buffer)),
        };
        let receive_response = async move {
            result?;
            let response = match poll_fn(|context| mailbox.poll_event(context)).await.1 {
                LinkEvent::Response { body, is_final } => {
                    Response::decode(body).ok().filter(|_| is_final)
                }
                LinkEvent::Failed(error) => return Err(error),
            };
            let response = response.filter(|Response { results, .. }| {
                results.len() == command_count
                    && results.iter().all(|result| Outcome::try_from(result.outcome).is_ok())
            });
            response.ok_or(LinkError::Lost).inspect_err(|_| link.close())
        };
        receive_response.right_future()
    }

    pub fn release_watch(&self, watch_id: u64) {
        let message = Message { released_watch_id: Some(watch_id), ..Message::default() };
        match self.get_remote_link() {
            Some(link) => link.send_notice(|buffer| message.encode_raw(buffer)),
            None => drop(self.send_message(message)),
        }
    }
}

async fn run_local_link(worker: Arc<Worker>, mut receiver: mpsc::UnboundedReceiver<LocalMessage>) {
    const MAX_UNRESERVED_REPLY_BYTES: usize = 256 << 10;
    let executor = Executor::new(worker, "local".into(), Arc::new(Mutex::new(true)));
    let (executor, mut running) = (&executor, FuturesUnordered::new());
    let run_message = |(message, sender): LocalMessage| async move {
        let response = executor.execute_message(message).await;
        let reply_bytes: usize = response.results.iter().map(|result| result.reply.len()).sum();
        let _ = sender.send(response);
        reply_bytes
    };
    loop {
        tokio::select! {
            biased;
            Some(reply_bytes) = running.next() => {
                // No reservation covers a response until the task of its connection has run.
                if MAX_UNRESERVED_REPLY_BYTES < reply_bytes {
                    tokio::task::yield_now().await;
                }
            }
            next = receiver.recv() => {
                let Some(message) = next else { return };
                running.push(run_message(message));
            }
        }
    }
}

struct MessageHandler {
    link: Arc<InboundLink>,
    executor: Arc<Executor>,
    running: FuturesUnordered<BoxFuture<'static, Response>>,
}

pub(super) fn create_request_handler(
    worker: Arc<Worker>,
    link: Arc<InboundLink>,
) -> Box<dyn RequestHandler> {
    let executor = Arc::new(Executor::new(worker, link.peer_address.clone(), link.fence.clone()));
    Box::new(MessageHandler { link, executor, running: FuturesUnordered::new() })
}

impl RequestHandler for MessageHandler {
    fn handle_request(&mut self, request: InboundRequest, context: &mut Context<'_>) {
        let InboundRequest { number, body, clock_offset } = request;
        let Ok(message) = Message::decode(body.freeze()) else { return self.link.close() };
        let (message, executor) =
            (Message { number, clock_offset, ..message }, self.executor.clone());
        self.running.push(Box::pin(async move { executor.execute_message(message).await }));
        self.poll_requests(context);
    }

    fn poll_requests(&mut self, context: &mut Context<'_>) {
        while let Poll::Ready(Some(response)) = self.running.poll_next_unpin(context) {
            if response.number > 0 {
                self.link.send_response(response.number, |buffer| {
                    response.encode_raw(buffer);
                    true
                });
            }
        }
    }
}
