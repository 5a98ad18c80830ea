use super::*;

const WINDOW_BYTES: usize = MIN_WINDOW_BYTES as usize;

/// Returns the tracker of an idle connection, and a function from milliseconds to instants.
fn create_tracker() -> (ArrivalTracker, impl Fn(u64) -> Instant) {
    let start_time = Instant::now();
    let mut tracker = ArrivalTracker::new(start_time, None);
    tracker.record_empty_socket(|| start_time);
    (tracker, move |time_ms| start_time + Duration::from_millis(time_ms))
}

fn read_request(tracker: &mut ArrivalTracker, byte_count: usize, now: Instant) -> Arrival {
    tracker.record_read(byte_count, now, now);
    tracker.select_request(0);
    tracker.get_arrival()
}

#[test]
fn requests_that_did_not_wait_need_one_probe_in_each_interval() {
    let (mut tracker, get_time) = create_tracker();
    for time_ms in (10..200).step_by(30).chain([5000]) {
        let needs_probe = time_ms % 100 == 0;
        let time = get_time(time_ms);
        assert_eq!(read_request(&mut tracker, 100, time).time, time);
        assert_eq!(tracker.needs_probe(time), needs_probe);
        if needs_probe {
            tracker.record_probe(None, time);
        }
        tracker.record_reply(time);
        tracker.record_empty_socket(|| time);
    }
}

#[test]
fn bytes_behind_a_full_window_count_from_the_start_of_their_burst() {
    let (mut tracker, get_time) = create_tracker();
    read_request(&mut tracker, WINDOW_BYTES, get_time(100));
    assert_eq!(read_request(&mut tracker, 100, get_time(2000)).time, get_time(100));
    tracker.record_empty_socket(|| get_time(2000));
    assert_eq!(read_request(&mut tracker, 100, get_time(2002)).time, get_time(100));
    tracker.record_empty_socket(|| get_time(2002));
    assert_eq!(read_request(&mut tracker, 100, get_time(2021)).time, get_time(2021));
}

#[test]
fn reply_renews_the_timeout_only_behind_a_window_and_without_a_reset() {
    for (first_bytes, peer_state, expected_ms) in [
        (WINDOW_BYTES, PeerState::Open, 1000),
        (WINDOW_BYTES, PeerState::Closed, 1000),
        (WINDOW_BYTES, PeerState::Reset, 100),
        (100, PeerState::Open, 100),
    ] {
        let (mut tracker, get_time) = create_tracker();
        read_request(&mut tracker, first_bytes, get_time(100));
        tracker.record_reply(get_time(1000));
        let socket_state =
            SocketState { peer_state, last_data_time: get_time(100), path: PathState::default() };
        tracker.record_probe(Some(socket_state), get_time(2000));
        assert_eq!(read_request(&mut tracker, 100, get_time(2000)).time, get_time(expected_ms));
    }
}

#[test]
fn time_of_the_last_data_bounds_a_close_only_if_the_window_was_not_full() {
    for (byte_count, expected_ms) in [(100, 896), (WINDOW_BYTES, 68)] {
        let (mut tracker, get_time) = create_tracker();
        tracker.record_read(byte_count, get_time(100), get_time(1000));
        assert!(tracker.needs_probe(get_time(1000)));
        let socket_state = SocketState {
            peer_state: PeerState::Closed,
            last_data_time: get_time(900),
            path: PathState::default(),
        };
        tracker.record_probe(Some(socket_state), get_time(1000));
        assert_eq!(tracker.get_arrival().earliest_close_time, get_time(68), "input may be unread");
        let deadlines = CheckDeadlines { partial_request: get_time(1100), write: get_time(3100) };
        assert!(tracker.try_finish_close_check(
            InputEnd::Complete,
            deadlines,
            get_time(1000),
            None
        ));
        assert_eq!(tracker.get_arrival().earliest_close_time, get_time(expected_ms));
        assert_eq!(tracker.get_arrival().latest_time, get_time(904));
    }
}

#[test]
fn request_after_a_short_idle_time_may_be_a_retransmission_after_loss_and_a_close() {
    for (peer_state, out_of_order_count, expected_ms) in [
        (PeerState::Open, 0, 58),
        (PeerState::Closed, 0, 58),
        (PeerState::Open, 1, 58),
        (PeerState::Closed, 1, 0),
    ] {
        let (mut tracker, get_time) = create_tracker();
        read_request(&mut tracker, 100, get_time(90));
        if tracker.needs_probe(get_time(90)) {
            let path = PathState { out_of_order_count, ..PathState::default() };
            let socket_state = SocketState { peer_state, last_data_time: get_time(90), path };
            tracker.record_probe(Some(socket_state), get_time(90));
        }
        assert_eq!(
            tracker.get_arrival().earliest_close_time,
            get_time(expected_ms),
            "{peer_state:?}"
        );
    }
}

/// Reads a full window at 100 ms, and probes at 2 s. The client has acknowledged no output.
fn probe_backlog(
    peer_state: PeerState,
    is_window_closed: bool,
) -> (ArrivalTracker, Arrival, impl Fn(u64) -> Instant) {
    let (mut tracker, get_time) = create_tracker();
    let arrival = read_request(&mut tracker, WINDOW_BYTES, get_time(100));
    let path = PathState { is_window_closed, ..PathState::default() };
    let socket_state = SocketState { peer_state, last_data_time: get_time(100), path };
    tracker.record_probe(Some(socket_state), get_time(2000));
    (tracker, arrival, get_time)
}

#[test]
fn closed_window_renews_the_timeout_during_a_check() {
    for (peer_state, is_window_closed, expected_ms) in [
        (PeerState::Open, true, 2000),
        (PeerState::Open, false, 100),
        (PeerState::Reset, true, 100),
    ] {
        let (mut tracker, arrival, get_time) = probe_backlog(peer_state, is_window_closed);
        tracker.record_contention();
        assert_eq!(tracker.refresh_arrival(arrival).time, get_time(expected_ms));
    }
}

#[test]
fn check_of_a_drained_backlog_renews_the_timeout_unless_it_finds_a_close() {
    for (peer_state, expected_ms) in [(PeerState::Open, 2000), (PeerState::Closed, 100)] {
        let (mut tracker, arrival, get_time) = probe_backlog(peer_state, false);
        let deadlines = CheckDeadlines { partial_request: get_time(1100), write: get_time(3100) };
        assert!(tracker.try_finish_close_check(
            InputEnd::Complete,
            deadlines,
            get_time(2000),
            None
        ));
        tracker.renew_drained_backlog();
        assert_eq!(tracker.refresh_arrival(arrival).time, get_time(expected_ms));
    }
}

#[test]
fn input_that_was_buffered_during_a_rate_wait_becomes_overdue_later() {
    for (read_ms, probe_ms, expected) in
        [(100, 3000, false), (100, 3200, true), (1200, 3200, false)]
    {
        let (mut tracker, get_time) = create_tracker();
        tracker.record_read(100, get_time(100), get_time(read_ms));
        tracker.mark_overdue_input(Duration::from_secs(3), get_time(1100));
        tracker.record_probe(None, get_time(probe_ms));
        assert_eq!(tracker.get_arrival().is_connection_closed, expected, "{read_ms}, {probe_ms}");
    }
}
