//! Requests as the server runs them, on one counter key for each namespace.

use std::time::Duration;

use tierkv_cluster::{ConfirmError, NamespaceGuard, Route};
use tierkv_engine::{WriteError, WriteRequest};
use tierkv_format::{Expiry, NamespaceId, OwnedKey, RecordKind, RecordRef};
use tierkv_runtime::{Task, TaskClass};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{SECOND, TestCluster, TestNode, parse_node_index};

#[derive(Clone, Copy, Debug)]
pub enum Request {
    Get,
    Increment,
    SetExpiring { time_to_live_ms: u64 },
    Delete,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Value(Option<u64>),
    Moved(usize),
    TryAgain,
    Unavailable(String),
    Indeterminate,
}

pub fn decode_counter(record: RecordRef<'_>) -> u64 {
    u64::from_le_bytes(record.get_value().try_into().unwrap())
}

/// Returns `None` if the request must be routed again.
pub async fn run_request(guard: &NamespaceGuard, key: OwnedKey, request: Request) -> Option<Reply> {
    let namespace = guard.get_namespace();
    if let Request::Get = request {
        let confirmation = guard.start_confirmation();
        let snapshot = match namespace.read(&[key.view()]).wait().await {
            Ok(snapshot) => snapshot,
            Err(error) => {
                return namespace.is_serving().then(|| Reply::Unavailable(error.to_string()));
            }
        };
        return match confirmation.wait(snapshot.required_clock_ms).await {
            Ok(()) => Some(Reply::Value(
                snapshot.records[0].as_ref().map(|record| decode_counter(record.view())),
            )),
            Err(ConfirmError::NotOwner) => None,
            Err(error) => Some(Reply::Unavailable(error.to_string())),
        };
    }
    let mut ticket = namespace.submit(WriteRequest {
        slot: key.view().get_slot(),
        read_keys: vec![key.clone()],
        size_bytes: 0,
        request_id: None,
        watches: Vec::new(),
        replaces_records: false,
        changes_records: false,
        imported_fields: Vec::new(),
        evaluate: Box::new(move |transaction| {
            let value =
                (transaction.get(key.view()).map_or(0, decode_counter) + 1u64).to_le_bytes();
            let key_ms = match request {
                Request::SetExpiring { time_to_live_ms } => {
                    let expiry_ms = transaction.get_time_ms() + time_to_live_ms;
                    Some(transaction.time.resolve_expiry_ms(expiry_ms, true))
                }
                _ => None,
            };
            if let Request::Delete = request {
                transaction.delete(key.view());
                return Vec::new();
            }
            transaction.put(
                key.view(),
                RecordKind::String,
                Expiry { key_ms, ..Expiry::NEVER },
                &value,
            );
            value.to_vec()
        }),
    });
    match timeout(3 * SECOND, ticket.wait()).await {
        Ok(Ok(outcome)) => {
            Some(Reply::Value(outcome.reply.try_into().ok().map(u64::from_le_bytes)))
        }
        Ok(Err(WriteError::NotOwner)) => None,
        Ok(Err(WriteError::Indeterminate)) | Err(_) => Some(Reply::Indeterminate),
        Ok(Err(error)) => Some(Reply::Unavailable(error.to_string())),
    }
}

impl TestCluster {
    pub fn get_key(&self, namespace: NamespaceId) -> OwnedKey {
        let (hasher, slot_map) = (self.record.get_hasher(), self.record.get_slot_map());
        let mut keys =
            (0..).map(|index| hasher.hash_key(format!("key{index}").as_bytes()).to_owned_key());
        keys.find(|key| slot_map.get_namespace(key.view().get_slot()) == namespace).unwrap()
    }

    /// Sends one request to node `index`. A paused node answers after it resumes.
    pub fn send_request(
        &self,
        index: usize,
        namespace: NamespaceId,
        request: Request,
    ) -> Task<Reply> {
        let (node, key) = (self.get_node(index), self.get_key(namespace));
        let worker = node.worker.clone();
        node.env.spawn(TaskClass::Current, async move {
            let deadline = Instant::now() + SECOND * 3 / 2;
            loop {
                match worker.wait_for_route(namespace, deadline).await {
                    Route::Local(guard) => match run_request(&guard, key.clone(), request).await {
                        Some(reply) => return reply,
                        None => sleep(Duration::from_millis(1)).await,
                    },
                    Route::Moved(peer) => return Reply::Moved(parse_node_index(&peer.address)),
                    Route::Pending => return Reply::TryAgain,
                    Route::Unavailable(reason) => return Reply::Unavailable(reason.to_string()),
                }
            }
        })
    }

    /// Follows up to 4 redirects from node `index`, as the least tolerant client does.
    pub async fn follow_redirects(
        &self,
        mut index: usize,
        namespace: NamespaceId,
        request: Request,
    ) -> Reply {
        for _ in 0..4 {
            match self.send_request(index, namespace, request).await {
                Reply::Moved(next_index) if self.is_running(next_index) => index = next_index,
                reply => return reply,
            }
        }
        Reply::Moved(index)
    }

    /// Returns whether `node` itself answers a read with the value 1.
    pub async fn is_value_served(&self, node: &TestNode, namespace: NamespaceId) -> bool {
        let Route::Local(guard) = node.worker.get_route_in_batch(&mut None, namespace) else {
            return false;
        };
        run_request(&guard, self.get_key(namespace), Request::Get).await
            == Some(Reply::Value(Some(1)))
    }

    pub fn is_running(&self, index: usize) -> bool {
        self.list_running_nodes()
            .iter()
            .any(|node| parse_node_index(node.cluster.get_node_id()) == index)
    }

    /// Repeats `request` through node `index` until it succeeds.
    pub async fn execute(
        &self,
        index: usize,
        namespace: NamespaceId,
        request: Request,
    ) -> Option<u64> {
        let start_time = Instant::now();
        loop {
            match self.follow_redirects(index, namespace, request).await {
                Reply::Value(value) => return value,
                reply => {
                    assert!(start_time.elapsed() < 30 * SECOND, "namespace {namespace}: {reply:?}")
                }
            }
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// Runs `request` on every namespace through node `index`, and expects each reply to be `expected`.
    pub async fn execute_everywhere(&self, index: usize, request: Request, expected: Option<u64>) {
        let execute = |namespace| async move {
            assert_eq!(
                self.execute(index, namespace, request).await,
                expected,
                "namespace {namespace}"
            );
        };
        futures::future::join_all((0..self.record.namespace_count).map(execute)).await;
    }
}
