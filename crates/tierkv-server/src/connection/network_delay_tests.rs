use super::*;

const HEALTHY_PATH: PathState = PathState {
    last_send_time: None,
    min_round_trip_time: Duration::from_millis(1),
    round_trip_time: Duration::from_millis(40),
    retransmission_timeout: Duration::from_millis(250),
    retransmission_count: 0,
    out_of_order_count: 0,
    has_missing_segment: false,
    sent_bytes: 0,
    acknowledged_bytes: 0,
    received_bytes: 0,
    has_unacknowledged_output: false,
    is_window_closed: false,
};
const LOSSY_PATH: PathState = PathState { out_of_order_count: 1, ..HEALTHY_PATH };

/// A connection whose times are in milliseconds after its handshake.
struct Fixture {
    delay: NetworkDelay,
    connect_time: Instant,
}

impl Fixture {
    fn with_input_at(time_ms: u64) -> Self {
        let connect_time = Instant::now();
        let mut fixture =
            Self { delay: NetworkDelay::new(connect_time, HEALTHY_PATH), connect_time };
        fixture.delay.record_idle_end(connect_time, fixture.get_time(time_ms));
        fixture.delay.record_read(fixture.get_time(time_ms));
        fixture
    }

    fn get_time(&self, time_ms: u64) -> Instant {
        self.connect_time + Duration::from_millis(time_ms)
    }

    fn get_send_time_ms(&self, arrival_ms: u64) -> u128 {
        (self.delay.get_send_time(self.get_time(arrival_ms)) - self.connect_time).as_millis()
    }

    fn record_probe(&mut self, path: PathState, time_ms: u64) {
        self.delay.record_probe(path, Some(self.get_time(time_ms)), self.get_time(time_ms));
    }

    /// Returns the duration of a check from `start_ms`, and whether it found the connection open.
    fn run_check(
        &mut self,
        path: PathState,
        input_end: InputEnd,
        start_ms: u64,
        has_input: bool,
    ) -> (u64, bool) {
        let deadlines = CheckDeadlines {
            partial_request: self.get_time(start_ms + 1000),
            write: self.get_time(start_ms + 3000),
        };
        let duration_ms = (0..=3000).find(|elapsed_ms| {
            let now = self.get_time(start_ms + elapsed_ms);
            if has_input {
                self.delay.record_read(now);
            }
            self.record_probe(path, start_ms + elapsed_ms);
            self.delay.advance_close_check(input_end, deadlines, now, None).is_none()
        });
        (duration_ms.unwrap(), self.delay.get_open_time() >= self.get_time(start_ms))
    }
}

#[test]
fn close_check_waits_for_as_long_as_the_path_can_hide_a_fin() {
    let incomplete_path = PathState { has_missing_segment: true, ..LOSSY_PATH };
    let congested_path = PathState {
        round_trip_time: Duration::from_secs(2),
        retransmission_timeout: Duration::from_secs(6),
        ..HEALTHY_PATH
    };
    for (arrival_ms, path, input_end, expected) in [
        (100, HEALTHY_PATH, InputEnd::Complete, (0, true)),
        (100, LOSSY_PATH, InputEnd::Complete, (0, true)),
        (100, congested_path, InputEnd::Complete, (3000, false)),
        (7000, HEALTHY_PATH, InputEnd::Complete, (3, true)),
        (7000, HEALTHY_PATH, InputEnd::Partial, (1000, true)),
        (7000, LOSSY_PATH, InputEnd::Complete, (1000, true)),
        (7000, LOSSY_PATH, InputEnd::Partial, (3000, false)),
        (7000, incomplete_path, InputEnd::Complete, (3000, false)),
    ] {
        let result =
            Fixture::with_input_at(arrival_ms).run_check(path, input_end, arrival_ms, false);
        assert_eq!(result, expected, "{arrival_ms} ms, {input_end:?}, {path:?}");
    }
}

#[test]
fn close_check_of_a_multiplexed_connection_ends_after_slow_start() {
    let mut fixture = Fixture::with_input_at(7000);
    assert_eq!(fixture.run_check(HEALTHY_PATH, InputEnd::Complete, 7000, true), (48, true));
    assert_eq!(fixture.run_check(HEALTHY_PATH, InputEnd::Complete, 7050, true), (0, true));
}

#[test]
fn gap_applies_until_a_later_reply_is_acknowledged() {
    let mut fixture = Fixture::with_input_at(7000);
    let create_path = |acknowledged_bytes, sent_bytes| PathState {
        acknowledged_bytes,
        sent_bytes,
        has_unacknowledged_output: true,
        ..HEALTHY_PATH
    };
    fixture.record_probe(create_path(0, 5), 7000);
    fixture.delay.record_reply(fixture.get_time(7010));
    fixture.record_probe(create_path(5, 15), 7100);
    assert_eq!(fixture.get_send_time_ms(7100), 0);
    fixture.record_probe(create_path(10, 15), 7150);
    assert_eq!(fixture.get_send_time_ms(7150), 7150);
    assert_eq!(fixture.delay.get_proven_open_time(), fixture.get_time(7000));
}

#[test]
fn reset_socket_proves_nothing_although_its_output_queue_is_empty() {
    let mut fixture = Fixture::with_input_at(7000);
    fixture.delay.record_reply(fixture.get_time(7010));
    fixture.delay.record_probe(HEALTHY_PATH, None, fixture.get_time(7100));
    assert_eq!(fixture.get_send_time_ms(7000), 0);
}

#[test]
fn backlog_of_the_sender_counts_from_its_first_partial_request() {
    let mut fixture = Fixture::with_input_at(50);
    for (burst_ms, has_partial_request, expected_ms) in
        [(50, true, 50), (90, true, 50), (130, false, 170)]
    {
        fixture.delay.record_drained_input(has_partial_request, fixture.get_time(burst_ms));
        assert_eq!(fixture.get_send_time_ms(burst_ms + 40), expected_ms);
    }
}

#[test]
fn input_may_be_as_old_as_a_retransmitted_handshake() {
    let connect_time = Instant::now() + Duration::from_secs(60);
    let delay =
        NetworkDelay::new(connect_time, PathState { retransmission_count: 2, ..HEALTHY_PATH });
    assert_eq!(connect_time - delay.get_send_time(connect_time), Duration::from_secs(8));
    assert!(delay.has_loss());
}

#[test]
fn write_that_waited_in_the_node_needs_an_acknowledged_probe() {
    for (start_ms, is_client_open, expected) in
        [(60, true, (0, true)), (1350, true, (1, true)), (1350, false, (1, false))]
    {
        let mut fixture = Fixture::with_input_at(50);
        fixture.delay.record_last_data_time(fixture.get_time(50));
        let deadlines = CheckDeadlines {
            partial_request: fixture.get_time(1050),
            write: fixture.get_time(3050),
        };
        let mut probe_count = 0;
        for time_ms in start_ms..=3050 {
            let (now, previous_count) = (fixture.get_time(time_ms), probe_count);
            let has_unacknowledged_output = probe_count > 0 && !is_client_open;
            fixture.record_probe(PathState { has_unacknowledged_output, ..HEALTHY_PATH }, time_ms);
            let mut send_probe = || {
                probe_count += 1;
                true
            };
            let delay = &mut fixture.delay;
            match delay.advance_close_check(
                InputEnd::Complete,
                deadlines,
                now,
                Some(&mut send_probe),
            ) {
                None => break,
                Some(_) if probe_count > previous_count => delay.record_reply(now),
                Some(_) => {}
            }
        }
        let is_open = fixture.delay.get_open_time() >= fixture.get_time(start_ms);
        assert_eq!((probe_count, is_open), expected, "check at {start_ms} ms");
    }
}

/// The node has no memory to read further. After loss, the reset of a closed client may be lost too.
#[test]
fn unread_input_passes_no_check_on_a_lossy_path() {
    use crate::connection::backlog_check::{BacklogCheck, BacklogState};

    for (path, is_window_closed, expected_ms) in
        [(HEALTHY_PATH, true, Some(0)), (LOSSY_PATH, true, None), (LOSSY_PATH, false, None)]
    {
        let mut fixture = Fixture::with_input_at(7000);
        let path = PathState { is_window_closed, has_unacknowledged_output: true, ..path };
        let mut check = BacklogCheck::new(fixture.get_time(7000), Duration::from_millis(250));
        let duration_ms = (0..=3000).find(|elapsed_ms| {
            fixture.record_probe(path, 7000 + elapsed_ms);
            let state = BacklogState {
                read_offset: 0,
                received_bytes: 0,
                is_input_blocked: true,
                has_spare_memory: false,
                proven_open_time: fixture.delay.get_proven_open_time(),
                has_unacknowledged_output: fixture.delay.has_unacknowledged_output(),
                is_close_immediate: fixture.delay.is_close_immediate(),
            };
            check.advance_stages(None, state, fixture.get_time(7000 + elapsed_ms), || {}).is_some()
        });
        assert_eq!(duration_ms, expected_ms, "{path:?}");
    }
}
