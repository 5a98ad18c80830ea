//! Comparing every key of a migration's source and target.

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Result, ensure};
use indicatif::{ProgressBar, ProgressStyle};

use super::run_in_parallel;
use super::server::{Content, KeyScan, Keys, PIPELINE_KEY_COUNT, Row, RowReader, Server};
use super::target_scan::TargetScan;

/// The error that a copy can add to a TTL.
const TTL_TOLERANCE_MS: u64 = 1000;

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Equal,
    Different,
    Missing,
    Extra,
    Unsupported(String),
}

/// The number of keys with each verdict. A key that a scan repeats counts again.
#[derive(Default)]
pub struct Comparison(BTreeMap<Verdict, u64>);

impl Comparison {
    fn add_keys(&mut self, verdict: Verdict, count: u64) {
        if count > 0 {
            *self.0.entry(verdict).or_default() += count;
        }
    }

    pub fn check_equality(&self) -> Result<()> {
        ensure!(
            self.0.keys().all(|verdict| *verdict == Verdict::Equal),
            "the two sides differ; the causes can be writes since the copy, deletes in the cluster, \
             unsupported types, and rows above the size limits"
        );
        Ok(())
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Equal keys: {}", self.0.get(&Verdict::Equal).unwrap_or(&0))?;
        self.0.iter().try_for_each(|(verdict, count)| match verdict {
            Verdict::Equal => Ok(()),
            Verdict::Different => write!(formatter, "\nWith another value or TTL: {count}"),
            Verdict::Missing => write!(formatter, "\nOnly in the source: {count}"),
            Verdict::Extra => write!(formatter, "\nOnly in the cluster: {count}"),
            Verdict::Unsupported(name) => {
                write!(formatter, "\nOf the unsupported type {name:?}: {count}")
            }
        })
    }
}

/// `actual` has just been read, after `expected`.
fn compare_rows(expected: Row, actual: &Row) -> Verdict {
    let tolerance_ms = TTL_TOLERANCE_MS + expected.request_time.elapsed().as_millis() as u64;
    let is_expiring = |ttl_ms: Option<u64>| ttl_ms.is_some_and(|ttl_ms| ttl_ms <= tolerance_ms);
    let are_close = |left: Option<u64>, right: Option<u64>| match (left, right) {
        (Some(left), Some(right)) => left.abs_diff(right) <= tolerance_ms,
        _ => left == right,
    };
    // Valkey reports a hash without fields until it has reclaimed the expired ones.
    let is_row_expiring = |row: &Row| {
        is_expiring(row.ttl_ms)
            || (matches!(row.content, Content::Hash(_))
                && row.field_ttls_ms.iter().copied().all(is_expiring))
    };
    // The fields of a key that expires between HGETALL and HPTTL all get a TTL of 0.
    let has_expired_during_read = [&expected, actual].into_iter().any(|row| {
        is_expiring(row.ttl_ms) && row.field_ttls_ms.iter().all(|ttl_ms| *ttl_ms == Some(0))
    });
    let is_equal = match (&expected.content, &actual.content) {
        (Content::Unsupported(name), _) => return Verdict::Unsupported(name.clone()),
        (Content::Absent, Content::Absent) => true,
        (_, Content::Absent) if is_row_expiring(&expected) => true,
        (_, Content::Absent) => return Verdict::Missing,
        (Content::Absent, _) if is_row_expiring(actual) => true,
        (Content::Absent, _) => return Verdict::Extra,
        _ if !are_close(expected.ttl_ms, actual.ttl_ms) => false,
        (Content::Hash(left), Content::Hash(right)) => {
            let left = BTreeMap::from_iter(left.iter().zip(expected.field_ttls_ms.iter().copied()));
            let mut right =
                BTreeMap::from_iter(right.iter().zip(actual.field_ttls_ms.iter().copied()));
            left.into_iter().all(|(entry, ttl_ms)| {
                right.remove(&entry).map_or(is_expiring(ttl_ms), |other| {
                    has_expired_during_read || are_close(ttl_ms, other)
                })
            }) && right.into_values().all(is_expiring)
        }
        (left, right) => left == right,
    };
    if is_equal { Verdict::Equal } else { Verdict::Different }
}

pub fn compare_servers(
    source: &Server<'_>,
    target: &Server<'_>,
    prefix: &str,
) -> Result<Comparison> {
    let progress = ProgressBar::no_length()
        .with_style(ProgressStyle::with_template("{human_pos} keys compared")?);
    // `take_keys` returns `None` at the end of its scan.
    let compare_scan = |take_keys: &mut dyn FnMut() -> Result<Option<Keys>>| {
        let (mut source_reader, mut target_reader) =
            (RowReader::new(source), RowReader::new(target));
        let mut comparison = Comparison::default();
        while let Some(keys) = take_keys()? {
            let mut expected_rows = BTreeMap::new();
            source_reader.read_rows(&keys, |key, row| {
                expected_rows.insert(key.to_vec(), row);
                Ok(())
            })?;
            target_reader.read_rows(&keys, |key, actual| {
                let expected = expected_rows.remove(key).expect("both sides return each key once");
                comparison.add_keys(compare_rows(expected, &actual), 1);
                Ok(())
            })?;
            progress.inc(keys.len() as u64);
        }
        anyhow::Ok(comparison)
    };
    let compare_source_keys = |node: &str| {
        let mut scan = KeyScan::new(source.connect_reusable(node)?, prefix);
        compare_scan(&mut || {
            (!scan.is_finished()).then(|| scan.take_keys(PIPELINE_KEY_COUNT)).transpose()
        })
    };
    let compare_extra_keys = |mut scan: TargetScan<'_>| {
        let mut reader = RowReader::new(source);
        compare_scan(&mut || {
            (!scan.is_finished())
                .then(|| reader.select_absent_keys(&scan.take_keys(PIPELINE_KEY_COUNT)?))
                .transpose()
        })
    };
    let owners = target.create_sender()?.owners;
    let target_scans = TargetScan::split_slots(&owners, prefix, target.list_nodes().len());
    let comparisons = std::thread::scope(|scope| {
        let search = scope.spawn(|| run_in_parallel(target_scans, compare_extra_keys));
        [
            run_in_parallel(source.list_nodes(), compare_source_keys),
            search.join().expect("the search does not panic"),
        ]
    });
    let mut total = Comparison::default();
    for comparison in comparisons.into_iter().flatten() {
        comparison?.0.into_iter().for_each(|(verdict, count)| total.add_keys(verdict, count));
    }
    progress.finish_and_clear();
    Ok(total)
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;

    const LONG_TTL_MS: Option<u64> = Some(1_000_000);

    /// Holds the key's TTL, the TTLs of its fields, and their value. Without fields the key is absent.
    type HashFixture<'a> = (Option<u64>, &'a [Option<u64>], u8);

    fn create_row((ttl_ms, field_ttls_ms, value): HashFixture<'_>) -> Row {
        let fields =
            Vec::from_iter((0..field_ttls_ms.len() as u8).map(|name| (vec![name], vec![value])));
        Row {
            content: if fields.is_empty() { Content::Absent } else { Content::Hash(fields) },
            ttl_ms,
            field_ttls_ms: field_ttls_ms.into(),
            request_time: Instant::now(),
            reply_time: Instant::now(),
            field_reply_time: Instant::now(),
        }
    }

    #[track_caller]
    fn assert_equality(left: HashFixture<'_>, right: HashFixture<'_>, expected: bool) {
        for (source, target) in [(left, right), (right, left)] {
            assert_eq!(
                compare_rows(create_row(source), &create_row(target)) == Verdict::Equal,
                expected
            );
        }
    }

    #[test]
    fn hash_may_be_absent_only_if_all_fields_are_expiring() {
        let absent: HashFixture<'_> = (None, &[], 0);
        assert_equality((None, &[Some(5), Some(900)], 1), absent, true);
        assert_equality((None, &[Some(5), None], 1), absent, false);
        assert_equality((None, &[Some(5), LONG_TTL_MS], 1), absent, false);
        let empty_hash = Row { content: Content::Hash(Vec::new()), ..create_row(absent) };
        assert!(compare_rows(empty_hash, &create_row(absent)) == Verdict::Equal);
        let string = Row { content: Content::String(Vec::new()), ..create_row(absent) };
        assert!(compare_rows(string, &create_row(absent)) == Verdict::Missing);
    }

    #[test]
    fn field_ttls_are_ignored_only_if_the_key_expired_during_its_read() {
        assert_equality((Some(1), &[Some(0); 2], 1), (Some(9), &[None, LONG_TTL_MS], 1), true);
        assert_equality((Some(1), &[Some(0)], 1), (Some(9), &[None], 2), false);
        assert_equality((Some(1), &[Some(0)], 1), (Some(9), &[None; 2], 1), false);
        assert_equality((Some(1), &[Some(0)], 1), (None, &[None], 1), false);
        assert_equality((Some(1), &[LONG_TTL_MS], 1), (Some(9), &[None], 1), false);
        assert_equality((LONG_TTL_MS, &[Some(0)], 1), (LONG_TTL_MS, &[None], 1), false);
    }
}
