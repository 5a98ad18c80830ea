//! Tells every node which keys have lost a watch with its connection (W11), because the client can
//! reconnect to any of them. See `journal/lost-watches.md`.

mod log;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_format::Position;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout};

use self::log::{Cursor, LOSS_LIFETIME, Loss, LossLog};
use crate::membership::{Member, Membership};
use crate::transport::{Attempts, Body, LostWatchList, Transport};

const LOSSES_PER_MESSAGE: usize = 100;
const SEND_ATTEMPTS: Attempts = Attempts::new(2, 50);
const FETCH_ATTEMPTS: Attempts = Attempts::new(2, 100);
/// A starting node asks so many peers at a time, because some may have just started too.
const FETCH_PEER_COUNT: usize = 3;
/// While a loss is recent, new and silent peers are tried at this interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const ROUND_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct State {
    log: LossLog,
    /// By process ID.
    cursors: BTreeMap<u64, Cursor>,
}

/// From [`Cluster::get_lost_watches`](crate::Cluster::get_lost_watches).
pub struct LostWatches {
    membership: Arc<Membership>,
    transport: Arc<Transport>,
    state: Mutex<State>,
    /// Keeps two calls of [`Self::record_next_loss`] from choosing the same position.
    counting_lock: Mutex<()>,
    /// Mirrors the log, so that a transaction takes no shared lock while that is empty.
    has_losses: AtomicBool,
    new_loss: Notify,
}

impl LostWatches {
    pub(crate) fn new(membership: Arc<Membership>, transport: Arc<Transport>) -> Self {
        let (state, counting_lock, has_losses, new_loss) = Default::default();
        Self { membership, transport, state, counting_lock, has_losses, new_loss }
    }

    /// Records that a connection or link has closed while it watched `positions`.
    pub fn record_losses(&self, positions: impl IntoIterator<Item = Position>) {
        let expiry_time = Instant::now() + LOSS_LIFETIME;
        self.add_losses(positions.into_iter().map(|position| Loss {
            position,
            expiry_time,
            is_local: true,
        }));
    }

    /// Records a loss at the one of `positions` whose latest loss is the oldest, so that they count losses.
    pub fn record_next_loss(&self, positions: impl Iterator<Item = Position>) {
        let _guard = self.counting_lock.lock();
        let position = {
            let state = self.state.lock();
            positions.min_by_key(|position| state.log.find_expiry_time(*position))
        };
        self.record_losses(position);
    }

    /// Returns whether a watch of `position` was lost recently, and after `start_time`.
    #[inline]
    pub fn has_recent_loss(&self, position: Position, start_time: Option<Instant>) -> bool {
        self.has_losses.load(Ordering::Acquire) && {
            let threshold = start_time.map(|time| time + LOSS_LIFETIME).max(Some(Instant::now()));
            self.state.lock().log.find_expiry_time(position) > threshold
        }
    }

    pub(crate) fn receive_losses(&self, list: LostWatchList) {
        let now = Instant::now();
        self.add_losses(list.positions.into_iter().zip(list.remaining_ms).map(|(position, ms)| {
            let expiry_time = now + Duration::from_millis(ms.into()).min(LOSS_LIFETIME);
            Loss { position, expiry_time, is_local: false }
        }));
    }

    fn add_losses(&self, losses: impl Iterator<Item = Loss>) {
        let mut losses = losses.peekable();
        if losses.peek().is_none() {
            return;
        }
        if !self.has_losses.load(Ordering::Acquire) {
            self.refresh_cursors();
        }
        let mut state = self.state.lock();
        losses.for_each(|loss| state.log.add_loss(loss));
        self.has_losses.store(true, Ordering::Release);
        self.new_loss.notify_one();
    }

    /// Returns the live peers, and keeps a cursor for exactly those.
    fn refresh_cursors(&self) -> Vec<Arc<Member>> {
        let peers = self.membership.list_peers(Member::is_live);
        let State { log, cursors } = &mut *self.state.lock();
        let get_cursor = |id| cursors.get(&id).copied().unwrap_or_else(|| log.create_cursor());
        *cursors =
            peers.iter().map(|peer| (peer.process_id, get_cursor(peer.process_id))).collect();
        peers
    }

    /// Sends each live peer the losses that it lacks, for at most one second.
    pub async fn send_losses(&self) {
        if self.has_losses.load(Ordering::Acquire) {
            let peers = self.refresh_cursors();
            let sends = join_all(peers.iter().map(|peer| self.send_losses_to(peer)));
            let _ = timeout(ROUND_TIMEOUT, sends).await;
        }
    }

    async fn send_losses_to(&self, peer: &Arc<Member>) {
        loop {
            let Some(mut cursor) = self.state.lock().cursors.get(&peer.process_id).copied() else {
                return;
            };
            let list = self.read_losses(&mut cursor);
            let (loss_count, body) = (list.positions.len(), Body::LostWatches(list));
            if loss_count > 0 && self.transport.call(peer, body, SEND_ATTEMPTS).await.is_none() {
                return;
            }
            self.state.lock().cursors.insert(peer.process_id, cursor);
            if loss_count < LOSSES_PER_MESSAGE {
                return;
            }
        }
    }

    fn read_losses(&self, cursor: &mut Cursor) -> LostWatchList {
        let losses = self.state.lock().log.read_entries(cursor, LOSSES_PER_MESSAGE);
        let now = Instant::now();
        let (positions, remaining_ms) = (losses.iter())
            .map(|loss| (loss.position, (loss.expiry_time - now).as_millis() as u32))
            .unzip();
        LostWatchList { positions, remaining_ms, next_index: cursor.get_next_index() }
    }

    pub(crate) fn read_page(&self, index: u64) -> LostWatchList {
        self.read_losses(&mut Cursor::from_index(index))
    }

    /// Copies the losses of a peer, for at most one second. A starting node calls it before it accepts
    /// clients, because those of its former process reconnect before the peers have sent their losses.
    pub(crate) async fn fetch_losses(&self) {
        if is_bug_planted("start_fetches_no_lost_watches") {
            return;
        }
        let fetch = async {
            for round in 0.. {
                let mut peers = self.membership.list_peers(Member::is_live);
                peers.sort_by_key(|peer| peer.joined_ms);
                let asked_peers = (peers.iter().cycle())
                    .skip(round * FETCH_PEER_COUNT)
                    .take(peers.len().min(FETCH_PEER_COUNT));
                let results = join_all(asked_peers.map(|peer| self.fetch_losses_from(peer))).await;
                if results.is_empty() || results.contains(&true) {
                    return;
                }
            }
        };
        let _ = timeout(ROUND_TIMEOUT, fetch).await;
    }

    /// Returns whether `peer` has sent its whole log.
    async fn fetch_losses_from(&self, peer: &Arc<Member>) -> bool {
        let mut index = 0;
        while let Some(Body::LostWatchPage(list)) =
            self.transport.call(peer, Body::FetchLostWatches(index), FETCH_ATTEMPTS).await
        {
            let is_last_page = list.positions.len() < LOSSES_PER_MESSAGE;
            index = list.next_index;
            self.receive_losses(list);
            if is_last_page {
                return true;
            }
        }
        false
    }

    pub(crate) async fn share_losses(self: Arc<Self>) {
        loop {
            self.new_loss.notified().await;
            while self.has_losses.load(Ordering::Acquire) {
                self.send_losses().await;
                let _ = timeout(RETRY_INTERVAL, self.new_loss.notified()).await;
                let mut state = self.state.lock();
                state.log.remove_expired_entries(Instant::now());
                self.has_losses.store(!state.log.is_empty(), Ordering::Release);
            }
        }
    }
}
