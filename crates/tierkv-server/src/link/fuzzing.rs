//! Runs the link's private decoders on arbitrary bytes, for `tests/fuzz`.

use bytes::BytesMut;
use prost::Message as _;
use tokio::time::Instant;

use super::LinkVersion;
use super::clock::{ClockOffset, OffsetEstimator, decode_time};
use super::framing::{RequestTrailer, ResponseTrailer, take_frame};
use super::handshake::Hello;
use super::message::{
    BatchHeader, ForwardedCommand, ResponseHeader, decode_outcome, encode_outcome,
};
use crate::pipeline::{Outcome, Refusal};

/// Decodes `payload` as each message type, and returns the number of commands and outcomes in it.
///
/// # Panics
/// If a decoder panics, or a decoded value does not survive a round trip.
pub fn check_link_payload(payload: &[u8]) -> usize {
    if let Ok(hello) = Hello::decode(payload) {
        let encoded = hello.encode_to_vec();
        assert_eq!(Hello::decode(&encoded[..]).expect("a hello").encode_to_vec(), encoded);
    }
    let frame = [&(payload.len() as u32).to_be_bytes(), payload].concat();
    let mut item_count = 0;
    for version in [LinkVersion::Legacy, LinkVersion::Current] {
        if let Ok(Some((trailer, body))) = take_frame(&mut BytesMut::from(&frame[..]), version) {
            item_count += check_request(trailer, &body);
        }
        if let Ok(Some((trailer, body))) = take_frame(&mut BytesMut::from(&frame[..]), version) {
            item_count += check_response(trailer, &body);
        }
    }
    item_count
}

fn check_request(trailer: RequestTrailer, mut body: &[u8]) -> usize {
    if BatchHeader::decode_from(&mut body).is_none() {
        return 0;
    }
    let check_command = |command: &ForwardedCommand| {
        let (mut encoded, mut encoded_again) = (Vec::new(), Vec::new());
        command.encode_to(&mut encoded);
        let decoded = ForwardedCommand::decode_from(&mut &encoded[..]).expect("a command");
        decoded.encode_to(&mut encoded_again);
        assert_eq!(encoded, encoded_again);
        if let Some(write) = command.write {
            let time_ns = write.arrival.time_ns.saturating_add(trailer.clock_offset.min_ns);
            let origin = Instant::now();
            assert_eq!(decode_time(origin, time_ns) > origin, time_ns > 0);
        }
    };
    std::iter::from_fn(|| ForwardedCommand::decode_from(&mut body)).inspect(check_command).count()
}

fn check_response(trailer: ResponseTrailer, body: &[u8]) -> usize {
    for first_time_ns in [0, trailer.time_ns] {
        let mut estimator = OffsetEstimator::new(1000, first_time_ns, 2000);
        estimator.record_sample((trailer.number > 0).then_some(3000), trailer.time_ns, 4000);
        let offset = estimator.get_offset(1_000_000_000);
        assert!(offset.min_ns <= offset.max_ns);
    }
    let mut input = body;
    if ResponseHeader::decode_from(&mut input).is_none() {
        return 0;
    }
    std::iter::from_fn(|| decode_outcome(&mut input, body.len()))
        .map(|(number, outcome)| (number, outcome.map_reply(|range| &body[range])))
        .map(|(number, outcome)| {
            let mut encoded = Vec::new();
            encode_outcome(number, outcome, &mut encoded);
            decode_outcome(&mut &encoded[..], encoded.len()).is_some_and(|pair| pair.0 == number)
        })
        .inspect(|has_same_number| assert!(has_same_number))
        .count()
}

/// Returns the payloads of a request with one command, and of a response with two outcomes.
pub fn create_link_seeds() -> [Vec<u8>; 2] {
    let append_trailer = |mut body: Vec<u8>, trailer: Vec<u8>| {
        body.extend(trailer.iter().copied().chain([trailer.len() as u8]));
        body
    };
    let (mut request, mut response) = (Vec::new(), Vec::new());
    BatchHeader::default().encode_to(&mut request);
    ForwardedCommand::for_epoch_query(1).encode_to(&mut request);
    ResponseHeader::default().encode_to(&mut response);
    encode_outcome(1, Outcome::Completed(b"+OK\r\n"), &mut response);
    encode_outcome(2, Outcome::Refused(Refusal::NoOwner { epoch: 1 }), &mut response);
    let clock_offset = ClockOffset { min_ns: -1, max_ns: 1 };
    let request_trailer = RequestTrailer { number: 1, clock_offset, ..RequestTrailer::default() };
    let response_trailer = ResponseTrailer { number: 1, time_ns: i64::MAX, is_partial: false };
    [
        append_trailer(request, request_trailer.encode_to_vec()),
        append_trailer(response, response_trailer.encode_to_vec()),
    ]
}

#[test]
fn seeds_reach_the_body_decoders() {
    let [request_count, response_count] = create_link_seeds().map(|seed| check_link_payload(&seed));
    assert!(request_count >= 1 && response_count >= 2, "{request_count}, {response_count}");
}
