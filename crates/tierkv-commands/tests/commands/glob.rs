use proptest::prelude::*;
use tierkv_commands::{CommandError, GlobPattern, MAX_PATTERN_BYTES, OwnedArguments, ScanOptions};
use tierkv_format::{Expiry, Key, Record, RecordKind};

fn is_match(pattern: impl AsRef<[u8]>, text: impl AsRef<[u8]>) -> bool {
    GlobPattern::compile(pattern.as_ref()).unwrap().matches(text.as_ref())
}

fn match_by_backtracking(pattern: &[u8], text: &[u8]) -> bool {
    match (pattern, text) {
        ([], _) => text.is_empty(),
        ([b'*', rest @ ..], _) => {
            (0..=text.len()).any(|start| match_by_backtracking(rest, &text[start..]))
        }
        ([element, rest @ ..], [byte, tail @ ..]) => {
            (*element == b'?' || element == byte) && match_by_backtracking(rest, tail)
        }
        (_, []) => false,
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(5000))]

    /// The prefix moves the pattern across the boundaries between state words.
    #[test]
    fn automaton_matches_backtracking(pattern in "[ab?*]{0,7}", text in "[ab]{1,7}", prefix_length in 0_usize..135) {
        let prefix = "x".repeat(prefix_length);
        let expected = match_by_backtracking(pattern.as_bytes(), text.as_bytes());
        prop_assert_eq!(is_match(format!("{prefix}{pattern}"), format!("{prefix}{text}")), expected);
    }
}

#[test]
fn classes_escapes_and_binary_text_match() {
    assert!(is_match("h[a-e][^x]\\*", "hel*") && !is_match("h[a-e][^x]\\*", "hex*"));
    assert!(
        is_match("[z-a]", "m")
            && is_match("[\\]]", "]")
            && is_match("[ab", "b")
            && is_match("a\\", "a\\")
    );
    assert!(
        is_match(b"\x01\0*project", b"\x01\0\xff\r\nproject")
            && !is_match(b"\x01\0*project", b"\x01\0projects")
    );
}

#[test]
fn longest_pattern_needs_no_backtracking() {
    let pattern = "a*".repeat(MAX_PATTERN_BYTES / 2 - 1) + "ab";
    assert!(!is_match(&pattern, "a".repeat(65_535)));
    assert!(is_match(&pattern, "a".repeat(65_534) + "b"));
    assert!(is_match("?".repeat(MAX_PATTERN_BYTES), "a".repeat(MAX_PATTERN_BYTES)));
    assert_eq!(
        GlobPattern::compile((pattern + "c").as_bytes()).err(),
        Some(CommandError::PatternTooLong)
    );
}

#[test]
fn scan_options_filter_by_type_and_key() {
    let parse_line =
        |line: &str| ScanOptions::parse(line.split(' ').collect::<OwnedArguments>().view());
    let is_listed = |options: &ScanOptions, key: &str, kind| {
        options.matches_record(
            Record::new(Key { position: 0, bytes: key.as_bytes() }, kind, Expiry::NEVER, b"")
                .view(),
        )
    };
    let options = parse_line("SCAN 18446744073709551615 match a* COUNT 5 TYPE Hash").unwrap();
    assert_eq!((options.cursor, options.count), (u64::MAX, Some(5)));
    assert!(is_listed(&options, "ab", RecordKind::Hash));
    assert!(
        !is_listed(&options, "ab", RecordKind::String)
            && !is_listed(&options, "b", RecordKind::Hash)
    );
    let options = parse_line("SCAN 0").unwrap();
    assert!(
        !is_listed(&options, "a", RecordKind::Request)
            && !is_listed(&options, "a", RecordKind::Tombstone)
    );
    for (line, expected) in [
        ("SCAN -1", "ERR invalid cursor"),
        ("SCAN 0 COUNT 0", "ERR syntax error"),
        ("SCAN 0 MATCH", "ERR syntax error"),
        ("SCAN 0 TYPE x", "ERR unknown type name"),
    ] {
        assert_eq!(parse_line(line).err().unwrap().to_string(), expected);
    }
}
