//! The payload of a peer link's frame, as each message type, and the conversion of its times.
#![no_main]

#[allow(dead_code)]
#[path = "../../../crates/tierkv-server/src/link/clock.rs"]
mod clock;
#[path = "../../../crates/tierkv-server/src/link/message.rs"]
mod message;

use clock::{ClockOffset, OffsetEstimator, decode_time};
use libfuzzer_sys::fuzz_target;
use message::{ArrivalTimes, ForwardedCommand, Hello, Message, Outcome, Response};
use prost::Message as _;
use tierkv_fuzz::write_seeds;
use tokio::time::Instant;

fuzz_target!(init: write_seeds("peer_link", create_seeds()), |input: &[u8]| check_frame(input));

fn check_frame(input: &[u8]) {
    decode_frame::<Hello>(input);
    if let Some(Message { commands, clock_offset, .. }) = decode_frame(input) {
        let origin = Instant::now();
        for arrival in commands.iter().filter_map(|command| command.arrival) {
            let time_ns = arrival.time_ns.saturating_add(clock_offset.min_ns);
            assert_eq!(decode_time(origin, time_ns) > origin, time_ns > 0);
        }
    }
    if let Some(Response { number, time_ns, .. }) = decode_frame(input) {
        for first_time_ns in [0, time_ns] {
            let mut estimator = OffsetEstimator::new(1000, first_time_ns, 2000);
            estimator.record_sample((number > 0).then_some(3000), time_ns, 4000);
            let offset = estimator.get_offset(1_000_000_000);
            assert!(offset.min_ns <= offset.max_ns);
        }
    }
}

/// Also checks that the frame survives a round trip.
fn decode_frame<M: prost::Message + Default>(input: &[u8]) -> Option<M> {
    let frame = M::decode(input).ok()?;
    let encoded = frame.encode_to_vec();
    assert_eq!(M::decode(&encoded[..]).unwrap().encode_to_vec(), encoded);
    Some(frame)
}

fn create_seeds() -> [Vec<u8>; 4] {
    let command = ForwardedCommand {
        slot: 1,
        epoch: 1,
        request: "*2\r\n$3\r\nDEL\r\n$1\r\nk\r\n".into(),
        arrival: Some(ArrivalTimes { time_ns: i64::MAX, ..ArrivalTimes::default() }),
        ..ForwardedCommand::default()
    };
    let clock_offset = ClockOffset { min_ns: -1, max_ns: 1 };
    let message =
        Message { number: 1, commands: vec![command], clock_offset, ..Message::default() };
    let [early_response, late_response] = [i64::MIN, i64::MAX].map(|time_ns| {
        let (results, witnesses) = (vec![Outcome::Refused.into()], Some(Default::default()));
        Response { number: 1, time_ns, results, witnesses, ..Response::default() }.encode_to_vec()
    });
    let hello = Hello { link_id: 1, ..Hello::default() };
    [hello.encode_to_vec(), message.encode_to_vec(), early_response, late_response]
}
