//! The order of a directory's files, which decides the row that a repeated key keeps.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum NameOrder {
    /// Compare names byte by byte, as for hexadecimal numbers of one width
    Bytes,
    /// Compare decimal numbers by value, so that day=10 follows day=9
    Numeric,
}

/// The first group of a UUID has this length.
const MIN_IDENTIFIER_LENGTH: usize = 8;

fn list_identifiers(name: &OsStr) -> impl Iterator<Item = &[u8]> {
    let runs = name.as_encoded_bytes().split(|byte| !byte.is_ascii_hexdigit());
    runs.filter(|run| run.len() >= MIN_IDENTIFIER_LENGTH)
}

/// Returns the order of `names`, which are in byte order, or an error if both orders are plausible.
fn infer_order(mut names: Vec<OsString>) -> Result<NameOrder> {
    let get_pattern = |name: &OsStr, is_masked: fn(&u8) -> bool| {
        Vec::from_iter(
            name.as_encoded_bytes().iter().map(|byte| (!is_masked(byte)).then_some(*byte)),
        )
    };
    let first_pattern = get_pattern(&names[0], u8::is_ascii_hexdigit);
    let has_fixed_width =
        names.iter().all(|name| get_pattern(name, u8::is_ascii_hexdigit) == first_pattern);
    if has_fixed_width && list_identifiers(&names[0]).next().is_some() {
        return Ok(NameOrder::Bytes);
    }
    names.sort_by(|left, right| alphanumeric_sort::compare_os_str(left, right));
    // The names of one length and punctuation form a group, as do all that hold a hexadecimal identifier.
    let mut last_names = BTreeMap::new();
    for name in &names {
        let is_hexadecimal = list_identifiers(name).flatten().any(u8::is_ascii_alphabetic);
        for group in std::iter::once(Some(get_pattern(name, u8::is_ascii_alphanumeric)))
            .chain(is_hexadecimal.then_some(None))
        {
            let is_identifier_group = group.is_none();
            let previous = last_names.insert(group, name).unwrap_or(name);
            ensure!(
                previous <= name
                    || (is_identifier_group
                        && list_identifiers(previous).eq(list_identifiers(name))),
                "the order of {previous:?} and {name:?} is ambiguous, and the last row of a key wins; \
                 pass --name-order bytes or --name-order numeric"
            );
        }
    }
    Ok(NameOrder::Numeric)
}

/// Sorts distinct file `paths`, whose first `depth` components are equal.
pub fn sort_paths(paths: &mut [PathBuf], depth: usize, order: Option<NameOrder>) -> Result<()> {
    if paths.len() < 2 {
        return Ok(());
    }
    let get_name = |path: &Path| path.iter().nth(depth).unwrap_or_default().to_owned();
    paths.sort();
    let mut names = Vec::from_iter(paths.iter().map(|path| get_name(path)));
    names.dedup();
    if order.map_or_else(|| infer_order(names), Ok)? == NameOrder::Numeric {
        paths.sort_by(|left, right| {
            alphanumeric_sort::compare_os_str(get_name(left), get_name(right))
        });
    }
    (paths.chunk_by_mut(|left, right| get_name(left) == get_name(right)))
        .try_for_each(|paths| sort_paths(paths, depth + 1, order))
}
