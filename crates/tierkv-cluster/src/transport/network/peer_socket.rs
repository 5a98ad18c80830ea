//! Decides which thread waits for the peer socket.
//!
//! Under load that is a worker, which answers confirmation rounds without a thread switch. Otherwise most
//! datagrams are heartbeats, which a worker would only pass on, so the peer thread waits itself.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Weak};
use std::task::{Context, Poll};
use std::time::Duration;

use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};

use super::Socket;
use super::udp::{ReadPolledSocket, send_datagram};

/// While a worker waits for the peer socket, the peer thread reads it at this interval. So a stalled
/// worker delays a heartbeat by no more than this.
const SHARED_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A worker waits while the mean time between datagrams is at most this. Idle nodes have about 11 ms.
const MAX_BUSY_DATAGRAM_INTERVAL: Duration = Duration::from_millis(2);
/// The minimum time over which that mean is taken.
const RATE_WINDOW: Duration = Duration::from_millis(200);

/// How the peer thread waits for datagrams.
enum PeerWait {
    Readiness(ReadPolledSocket),
    Timer(Interval),
}

pub(super) struct PeerSocket {
    pub socket: UdpSocket,
    wait: Mutex<Option<PeerWait>>,
    worker_handle: Mutex<Weak<WorkerHandle>>,
    worker_waker: AtomicWaker,
    is_busy: AtomicBool,
    window_start_time: Mutex<Instant>,
    /// The datagrams that any thread has received since `window_start_time`.
    received_count: AtomicU32,
}

impl PeerSocket {
    pub fn new(socket: UdpSocket) -> Self {
        Self {
            socket,
            wait: Mutex::default(),
            worker_handle: Mutex::default(),
            worker_waker: AtomicWaker::new(),
            is_busy: AtomicBool::new(false),
            window_start_time: Mutex::new(Instant::now()),
            received_count: AtomicU32::new(0),
        }
    }

    /// Returns `None` while another handle exists.
    pub fn create_worker_handle(self: &Arc<Self>) -> Option<Arc<WorkerHandle>> {
        let mut worker_handle = self.worker_handle.lock();
        if worker_handle.strong_count() > 0 {
            return None;
        }
        let handle =
            Arc::new(WorkerHandle { peer_socket: self.clone(), registration: Mutex::default() });
        *worker_handle = Arc::downgrade(&handle);
        Some(handle)
    }

    fn register_duplicate(&self) -> Option<ReadPolledSocket> {
        self.socket.try_clone().and_then(ReadPolledSocket::register).ok()
    }

    fn count_datagram(&self, received: (usize, SocketAddr)) -> (usize, SocketAddr) {
        self.received_count.fetch_add(1, Ordering::Relaxed);
        received
    }

    /// Returns whether a worker waits for the socket.
    fn update_sharing(&self) -> bool {
        let mut start_time = self.window_start_time.lock();
        let elapsed = start_time.elapsed();
        if elapsed >= RATE_WINDOW {
            *start_time += elapsed;
            let received_count = self.received_count.swap(0, Ordering::Relaxed);
            let is_busy = MAX_BUSY_DATAGRAM_INTERVAL * received_count >= elapsed;
            if self.is_busy.swap(is_busy, Ordering::SeqCst) != is_busy {
                self.worker_waker.wake();
            }
        }
        self.is_busy.load(Ordering::SeqCst) && self.worker_handle.lock().strong_count() > 0
    }
}

impl Socket for PeerSocket {
    fn send(&self, destination: SocketAddr, datagram: &[u8]) {
        send_datagram(&self.socket, destination, datagram);
    }

    fn try_receive(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        Some(self.count_datagram(self.socket.recv_from(buffer).ok()?))
    }

    fn poll_receive(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<(usize, SocketAddr)> {
        let is_shared = self.update_sharing();
        let mut wait = self.wait.lock();
        if is_shared == matches!(*wait, Some(PeerWait::Readiness(_))) {
            let registration = if is_shared { None } else { self.register_duplicate() };
            if is_shared || registration.is_some() {
                *wait = registration.map(PeerWait::Readiness);
            }
        }
        let create_timer = || {
            let mut timer = interval(SHARED_POLL_INTERVAL);
            timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
            PeerWait::Timer(timer)
        };
        match wait.get_or_insert_with(create_timer) {
            PeerWait::Readiness(socket) => {
                socket.poll_receive(context, buffer).map(|received| self.count_datagram(received))
            }
            PeerWait::Timer(timer) => {
                while timer.poll_tick(context).is_ready() {}
                self.try_receive(buffer).map_or(Poll::Pending, Poll::Ready)
            }
        }
    }
}

/// A worker's access to the peer socket. It is registered with the worker's poller only under load.
pub(super) struct WorkerHandle {
    peer_socket: Arc<PeerSocket>,
    registration: Mutex<Option<ReadPolledSocket>>,
}

impl Socket for WorkerHandle {
    fn send(&self, destination: SocketAddr, datagram: &[u8]) {
        self.peer_socket.send(destination, datagram);
    }

    fn try_receive(&self, buffer: &mut [u8]) -> Option<(usize, SocketAddr)> {
        self.peer_socket.try_receive(buffer)
    }

    fn poll_receive(
        &self,
        context: &mut Context<'_>,
        buffer: &mut [u8],
    ) -> Poll<(usize, SocketAddr)> {
        let (peer_socket, mut registration) = (&self.peer_socket, self.registration.lock());
        peer_socket.worker_waker.register(context.waker());
        if !peer_socket.is_busy.load(Ordering::SeqCst) {
            *registration = None;
        } else if registration.is_none() {
            *registration = peer_socket.register_duplicate();
            // Without a free descriptor, the peer thread waits for another window.
            peer_socket.is_busy.fetch_and(registration.is_some(), Ordering::SeqCst);
        }
        let Some(socket) = &*registration else { return Poll::Pending };
        socket.poll_receive(context, buffer).map(|received| peer_socket.count_datagram(received))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    /// Ends a window in which `received_count` datagrams have arrived.
    fn end_window(socket: &PeerSocket, received_count: u32) -> bool {
        *socket.window_start_time.lock() -= RATE_WINDOW;
        socket.received_count.store(received_count, Ordering::Relaxed);
        socket.update_sharing()
    }

    async fn expect_datagram(socket: &dyn Socket, address: SocketAddr) {
        let mut receive = poll_fn(|context| socket.poll_receive(context, &mut [0; 8]));
        assert!(futures::poll!(&mut receive).is_pending());
        let send = async {
            tokio::time::sleep(2 * SHARED_POLL_INTERVAL).await;
            socket.send(address, b"ping");
        };
        assert_eq!(futures::join!(receive, send).0.0, 4);
    }

    #[tokio::test]
    async fn worker_waits_only_under_load_and_the_peer_thread_receives_while_it_is_stalled() {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        socket.set_nonblocking(true).unwrap();
        let (address, socket) = (socket.local_addr().unwrap(), Arc::new(PeerSocket::new(socket)));
        let worker = socket.create_worker_handle().unwrap();
        assert!(socket.create_worker_handle().is_none());

        assert!(end_window(&socket, 1_000_000));
        expect_datagram(&*worker, address).await;
        assert_eq!(socket.received_count.load(Ordering::Relaxed), 1);
        assert!(end_window(&socket, 1_000_000));
        expect_datagram(&*socket, address).await;

        assert!(!end_window(&socket, 20));
        socket.send(address, b"ping");
        let receive = poll_fn(|context| worker.poll_receive(context, &mut [0; 8]));
        assert!(futures::poll!(receive).is_pending());
        assert_eq!(poll_fn(|context| socket.poll_receive(context, &mut [0; 8])).await.0, 4);
    }
}
