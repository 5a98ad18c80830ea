use proptest::collection::vec;
use proptest::prelude::*;
use tierkv_commands::{ProtocolError, RequestLimits, RequestParser};
use tierkv_testkit::resp::write_command;

type Requests = Vec<Vec<Vec<u8>>>;

/// Feeds `input` as a server would: in fragments, in batches, and through a buffer that moves.
pub fn parse_in_fragments(
    input: &[u8],
    fragment_length: usize,
) -> (Requests, Option<ProtocolError>) {
    let mut parser = RequestParser::new(RequestLimits::DEFAULT);
    let (mut buffer, mut requests) = (Vec::new(), Vec::new());
    for fragment in input.chunks(fragment_length) {
        buffer.extend_from_slice(fragment);
        let (mut frames, mut start) = (Vec::new(), 0);
        let error = loop {
            match parser.parse(&mut buffer[start..]) {
                Ok(Some(frame)) => {
                    frames.push((frame, start));
                    start += frame.get_length();
                }
                result => break result.err(),
            }
        };
        for (frame, start) in frames.into_iter().filter(|(frame, _)| !frame.is_empty()) {
            let owned = parser.get_arguments(frame, &buffer[start..]).to_owned_arguments();
            requests.push(owned.view().iter().map(<[u8]>::to_vec).collect());
        }
        if error.is_some() {
            return (requests, error);
        }
        parser.release_frames();
        buffer.drain(..start);
    }
    (requests, None)
}

proptest! {
    #[test]
    fn requests_round_trip_in_any_fragments(
        requests in vec(vec(prop_oneof![vec(any::<u8>(), 0..12), vec(any::<u8>(), 95..105)], 1..14), 0..6),
        fragment_length in 1_usize..300,
    ) {
        let mut input = Vec::new();
        requests.iter().for_each(|arguments| write_command(&mut input, arguments));
        prop_assert_eq!(parse_in_fragments(&input, fragment_length), (requests, None));
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn result_does_not_depend_on_fragmentation(
        tokens in vec(prop::sample::select(vec![
            "*1\r\n", "*2\r\n", "$1\r\na\r\n", "$0\r\n\r\n", "*", "$", "\r\n", "\r", "\n", "0", "1", "-", "9999999999",
            "a", " ", "\"", "\\", "\u{e9}",
        ]), 0..14),
        fragment_length in 1_usize..5,
    ) {
        let input = tokens.concat().into_bytes();
        prop_assert_eq!(parse_in_fragments(&input, fragment_length), parse_in_fragments(&input, usize::MAX));
    }
}

#[test]
fn inline_requests_are_unescaped_and_empty_requests_skipped() {
    let (requests, error) =
        parse_in_fragments(b"\r\n*0\r\n*-1\r\n SET \"a b\\x00\\n\" 'it\\'s' \"\"\r\nPING\n", 2);
    let expected: [&[&[u8]]; 2] = [&[b"SET", b"a b\0\n", b"it's", b""], &[b"PING"]];
    assert!(requests == expected && error.is_none(), "{requests:?} {error:?}");
}

#[test]
fn invalid_input_is_refused_from_its_header() {
    let long_line = "a".repeat(64 << 10);
    let cases = [
        ("*x\r\n", ProtocolError::InvalidArgumentCount),
        ("*01\r\n", ProtocolError::InvalidArgumentCount),
        ("*111111111111111111111", ProtocolError::InvalidArgumentCount),
        ("*1048577\r\n", ProtocolError::TooManyArguments { limit: 1 << 20 }),
        ("*1\r\n*1\r\n", ProtocolError::ExpectedBulk { actual: b'*' }),
        ("*1\r\n$-1\r\n", ProtocolError::InvalidBulkLength),
        ("*1\r\n$67108864\r\n", ProtocolError::RequestTooLarge { limit: 64 << 20 }),
        ("*1\r\n$9223372036854775807\r\n", ProtocolError::RequestTooLarge { limit: 64 << 20 }),
        ("*1\r\n$1\r\nabc", ProtocolError::MissingTerminator),
        ("GET \"a\r\n", ProtocolError::UnbalancedQuotes),
        ("POST / HTTP/1.1\r\nDEL key\r\n", ProtocolError::HttpRequest),
        (&long_line, ProtocolError::InlineTooLarge),
    ];
    for (input, error) in cases {
        assert_eq!(
            parse_in_fragments(input.as_bytes(), 7),
            (Vec::new(), Some(error)),
            "{input:.40}"
        );
    }
}

#[test]
fn request_limit_counts_all_arguments() {
    let mut input = Vec::new();
    write_command(&mut input, &[[0; 9000], [0; 9000]]);
    let result = RequestParser::new(RequestLimits::UNAUTHENTICATED).parse(&mut input[..9100]);
    assert_eq!(result.unwrap_err(), ProtocolError::RequestTooLarge { limit: 16 << 10 });
}

/// Overwriting the parsed bytes would cause an error if the parser read them again.
#[test]
fn partial_request_is_not_parsed_again() {
    let mut input = Vec::new();
    write_command(&mut input, &vec!["argument"; 1 << 20]);
    let mut parser = RequestParser::new(RequestLimits::DEFAULT);
    let length = input.len();
    assert!(parser.parse(&mut input[..length - 1]).unwrap().is_none());
    input[1..length - 20].fill(b'?');
    let frame = parser.parse(&mut input).unwrap().unwrap();
    assert_eq!((frame.get_length(), parser.get_arguments(frame, &input).len()), (length, 1 << 20));
    parser.release_frames();
    assert!(parser.get_size_bytes() <= 128 << 10);
}
