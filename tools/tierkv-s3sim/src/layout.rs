//! The reversible mapping from object keys to file paths.
//!
//! The key `a/b` is the file `a/b.object`. Every dot in a key is percent-encoded, so no key can leave
//! its bucket's directory or collide with a directory, a temporary file or the bucket's own files.

use std::path::{Path, PathBuf};
use std::{fs, io};

use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};

pub(crate) const OBJECT_SUFFIX: &str = ".object";
pub(crate) const TEMPORARY_PREFIX: &str = ".temporary";
/// Marks a directory that holds the start of a key component too long for one file name.
const CONTINUATION_SUFFIX: &str = ".continued";
const EMPTY_COMPONENT: &str = ".empty";
const MAX_NAME_LENGTH: usize = 240;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'=');

pub(crate) fn get_object_path(bucket_directory: &Path, key: &str) -> PathBuf {
    let mut path = bucket_directory.to_path_buf();
    for component in key.split('/') {
        let encoded = utf8_percent_encode(component, ESCAPED).to_string();
        let mut rest = encoded.as_str();
        while rest.len() > MAX_NAME_LENGTH {
            path.push(format!("{}{CONTINUATION_SUFFIX}", &rest[..MAX_NAME_LENGTH]));
            rest = &rest[MAX_NAME_LENGTH..];
        }
        path.push(if rest.is_empty() { EMPTY_COMPONENT } else { rest });
    }
    path.as_mut_os_string().push(OBJECT_SUFFIX);
    path
}

/// Appends the keys below `directory` to `keys`, and removes the files of interrupted uploads.
pub(crate) fn scan_keys(
    directory: &Path,
    encoded_prefix: &str,
    keys: &mut Vec<Box<str>>,
) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().replace(EMPTY_COMPONENT, "");
        if name.starts_with(TEMPORARY_PREFIX) {
            fs::remove_file(entry.path())?;
        } else if let Some(stem) = name.strip_suffix(OBJECT_SUFFIX) {
            let encoded_key = format!("{encoded_prefix}{stem}");
            keys.push(percent_decode_str(&encoded_key).decode_utf8_lossy().into());
        } else if let Some(stem) = name.strip_suffix(CONTINUATION_SUFFIX) {
            scan_keys(&entry.path(), &format!("{encoded_prefix}{stem}"), keys)?;
        } else if !name.contains('.') && entry.file_type()?.is_dir() {
            scan_keys(&entry.path(), &format!("{encoded_prefix}{name}/"), keys)?;
        }
    }
    Ok(())
}

/// Maps `NotFound` to `None`.
pub(crate) fn allow_missing<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_round_trip_and_stay_inside_the_bucket() {
        let directory = tempfile::tempdir().unwrap();
        let long_key = "é".repeat(512);
        let mut expected = vec![
            "a",
            "a/",
            "a/b",
            "a//b",
            "/a",
            "../x",
            ".",
            "a.object/b",
            ".temporary",
            &long_key,
        ];
        for key in &expected {
            let path = get_object_path(directory.path(), key);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::File::create_new(path).unwrap();
        }
        let mut keys = Vec::new();
        scan_keys(directory.path(), "", &mut keys).unwrap();
        keys.sort();
        expected.sort();
        assert_eq!(keys.iter().map(|key| &**key).collect::<Vec<_>>(), expected);
    }
}
