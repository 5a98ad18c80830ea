//! Reads the kernel's state of client sockets, and resets those whose peer has stopped
//! acknowledging (A4).
//!
//! After a partition, a client's kernel retransmits the requests of a socket that the application
//! closed long before. Only a connection that no longer exists here is sure to discard them.

use std::cell::RefCell;
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::rc::Rc;
use std::time::Duration;

use slab::Slab;
use socket2::{SockRef, TcpKeepalive};
use tokio::time::{Instant, sleep};

use crate::connection::{PathState, PeerState, SocketState};

/// The kernel resets an idle connection 3 s after its last segment, once two probes are unanswered.
pub(super) const KEEPALIVE: TcpKeepalive = TcpKeepalive::new()
    .with_time(Duration::from_secs(1))
    .with_interval(Duration::from_secs(1))
    .with_retries(2);

/// Keepalive is inactive while replies are unacknowledged. `TCP_USER_TIMEOUT` would cover that case,
/// but it also ends the connection of a client that acknowledges and is merely slow to read.
const ACKNOWLEDGEMENT_TIMEOUT_MS: u32 = 2500;
/// The time that the peer has to acknowledge the latest retransmission.
const RETRANSMISSION_TIMEOUT_MS: u32 = 100;
const SCAN_INTERVAL: Duration = Duration::from_millis(400);
const SOCKETS_PER_TURN: usize = 64;

/// Values of `tcpi_state`.
const TCP_ESTABLISHED: u8 = 1;
const TCP_CLOSE_WAIT: u8 = 8;

/// Makes the kernel announce input only once `byte_count` bytes wait, or the connection ends.
pub(super) fn set_receive_low_water(stream: &TcpStream, byte_count: usize) -> std::io::Result<()> {
    let value = byte_count as libc::c_int;
    let (pointer, length) = ((&raw const value).cast(), size_of_val(&value) as libc::socklen_t);
    // SAFETY: the kernel reads `length` bytes of `value`.
    match unsafe {
        libc::setsockopt(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_RCVLOWAT, pointer, length)
    } {
        0 => Ok(()),
        _ => Err(std::io::Error::last_os_error()),
    }
}

/// # Safety
///
/// `T` must consist of integers.
unsafe fn read_socket_option<T>(descriptor: RawFd, level: i32, name: i32) -> Option<T> {
    let mut length = size_of::<T>() as libc::socklen_t;
    // SAFETY: any bytes are a valid `T`, and the kernel writes at most `length` of them.
    unsafe {
        let mut value: T = std::mem::zeroed();
        let status =
            libc::getsockopt(descriptor, level, name, (&raw mut value).cast(), &mut length);
        (status == 0).then_some(value)
    }
}

fn read_tcp_info(descriptor: RawFd) -> Option<libc::tcp_info> {
    // SAFETY: `tcp_info` consists of integers.
    unsafe { read_socket_option(descriptor, libc::IPPROTO_TCP, libc::TCP_INFO) }
}

/// Returns whether `stream` uses receive memory although nothing can be read from it.
fn has_out_of_order_input(stream: &TcpStream) -> bool {
    // SAFETY: the value is an integer. It is the first of the option's array, `SK_MEMINFO_RMEM_ALLOC`.
    let allocated_bytes: Option<u32> =
        unsafe { read_socket_option(stream.as_raw_fd(), libc::SOL_SOCKET, libc::SO_MEMINFO) };
    allocated_bytes > Some(0) && rustix::io::ioctl_fionread(stream) == Ok(0)
}

fn subtract_from_now(age_ms: u32) -> Instant {
    let now = Instant::now();
    now.checked_sub(Duration::from_millis(age_ms.into())).unwrap_or(now)
}

/// Returns when the TCP handshake ended. Nothing may have been sent on the socket yet.
pub(super) fn read_connect_time(descriptor: RawFd) -> Instant {
    subtract_from_now(read_tcp_info(descriptor).map_or(0, |info| info.tcpi_last_data_sent))
}

pub(super) fn read_socket_state(stream: &TcpStream) -> Option<SocketState> {
    let info = read_tcp_info(stream.as_raw_fd())?;
    let peer_state = match info.tcpi_state {
        TCP_ESTABLISHED => PeerState::Open,
        TCP_CLOSE_WAIT => PeerState::Closed,
        _ => PeerState::Reset,
    };
    let path = PathState {
        min_round_trip_time: Duration::from_micros(info.tcpi_min_rtt.min(info.tcpi_rtt).into()),
        round_trip_time: Duration::from_micros(info.tcpi_rtt.into()),
        retransmission_timeout: Duration::from_micros(info.tcpi_rto.into()),
        last_send_time: Some(subtract_from_now(info.tcpi_last_data_sent)),
        retransmission_count: info.tcpi_total_retrans,
        out_of_order_count: info.tcpi_rcv_ooopack,
        has_missing_segment: info.tcpi_rcv_ooopack > 0
            && peer_state == PeerState::Open
            && has_out_of_order_input(stream),
        sent_bytes: match info.tcpi_unacked {
            0 => info.tcpi_bytes_acked,
            _ => info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans),
        },
        acknowledged_bytes: info.tcpi_bytes_acked,
        received_bytes: info.tcpi_bytes_received,
        has_unacknowledged_output: info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
        is_window_closed: info.tcpi_unacked == 0 && info.tcpi_notsent_bytes > 0,
    };
    Some(SocketState {
        peer_state,
        last_data_time: subtract_from_now(info.tcpi_last_data_recv),
        path,
    })
}

fn is_peer_unresponsive(info: &libc::tcp_info) -> bool {
    let is_retransmission_unanswered =
        info.tcpi_retransmits > 0 && info.tcpi_last_data_sent >= RETRANSMISSION_TIMEOUT_MS;
    // `tcpi_probes` also counts keepalive probes, which cause no backoff.
    let is_window_probe_unanswered = info.tcpi_probes >= 2 && info.tcpi_backoff > 0;
    info.tcpi_last_ack_recv >= ACKNOWLEDGEMENT_TIMEOUT_MS
        && (is_retransmission_unanswered || is_window_probe_unanswered)
}

/// The client sockets of one thread.
#[derive(Default)]
pub(super) struct PeerMonitor(RefCell<Slab<RawFd>>);

/// Removes a socket from its [`PeerMonitor`] when it is dropped.
pub(super) struct Registration {
    monitor: Rc<PeerMonitor>,
    index: usize,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.monitor.0.borrow_mut().remove(self.index);
    }
}

impl PeerMonitor {
    /// Spawns the monitor's task on the current `LocalRuntime`.
    pub fn start() -> Rc<Self> {
        let monitor = Rc::<Self>::default();
        tokio::task::spawn_local(monitor.clone().scan_sockets());
        monitor
    }

    /// # Safety
    ///
    /// The caller must not suspend between closing `descriptor` and dropping the registration.
    pub unsafe fn register_socket(self: Rc<Self>, descriptor: RawFd) -> Registration {
        let index = self.0.borrow_mut().insert(descriptor);
        Registration { monitor: self, index }
    }

    async fn scan_sockets(self: Rc<Self>) {
        loop {
            sleep(SCAN_INTERVAL).await;
            let capacity = self.0.borrow().capacity();
            for index in 0..capacity {
                self.reset_if_unresponsive(index);
                if (index + 1) % SOCKETS_PER_TURN == 0 {
                    tokio::task::yield_now().await;
                }
            }
        }
    }

    fn reset_if_unresponsive(&self, index: usize) {
        if let Some(&descriptor) = self.0.borrow().get(index)
            && read_tcp_info(descriptor).is_some_and(|info| is_peer_unresponsive(&info))
        {
            // SAFETY: a registered descriptor is open; see `register_socket`.
            let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
            let socket = SockRef::from(&descriptor);
            // The connection sees the end of its input, and the kernel answers later data with a
            // reset. The calls fail only if the connection has already ended.
            let _ = socket.set_linger(Some(Duration::ZERO));
            let _ = socket.shutdown(Shutdown::Both);
        }
    }
}
