//! Reading a list of keys. A misread key would get a true receipt while the intended one remains,
//! so an ambiguous line is refused.

use std::io::Read;
use std::path::Path;

use anyhow::{Context, Result, anyhow, ensure};
use tierkv_format::record::MAX_KEY_BYTES;

use crate::import::key::is_float_notation;
use crate::import::text::{NOT_UTF_8, is_invisible, open_text};

/// Allows a kilobyte for each of the most keys that a case can have.
const MAX_FILE_BYTES: usize = 1 << 30;
const QUOTING_HINT: &str =
    "give one key on each line, and write a key with such characters as a JSON string";

pub fn read_key_list(path: &Path) -> Result<Vec<String>> {
    let mut bytes = Vec::new();
    open_text(path)?.take(MAX_FILE_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= MAX_FILE_BYTES, "its text exceeds {MAX_FILE_BYTES} bytes");
    parse_key_list(&String::from_utf8(bytes).map_err(|_| anyhow!(NOT_UTF_8))?)
}

fn parse_key_list(text: &str) -> Result<Vec<String>> {
    let lines = text.lines().flat_map(|line| line.split('\r')).zip(1..);
    let keys = lines
        .filter(|(line, _)| !line.trim().is_empty())
        .map(|(line, number)| parse_key(line).with_context(|| format!("line {number}")))
        .collect::<Result<Vec<_>>>()?;
    ensure!(!keys.is_empty(), "it has no keys");
    Ok(keys)
}

fn parse_key(line: &str) -> Result<String> {
    let key = if line.starts_with('"') {
        serde_json::from_str(line)
            .map_err(|_| anyhow!("its quotes are malformed; {QUOTING_HINT}"))?
    } else {
        ensure!(!line.contains(' '), "it has a space; {QUOTING_HINT}");
        ensure!(!line.contains([',', ';', '\t']), "it has a column separator; {QUOTING_HINT}");
        ensure!(
            !line.starts_with(['\'', '‘', '“', '[', '#', '`']),
            "it starts with markup; {QUOTING_HINT}"
        );
        ensure!(!line.contains(is_invisible), "it has an invisible character; {QUOTING_HINT}");
        ensure!(
            !is_float_notation(line.as_bytes()),
            "it is an integer in floating-point notation; write the integer, or else a JSON string"
        );
        line.to_owned()
    };
    ensure!(!line.contains(char::REPLACEMENT_CHARACTER), NOT_UTF_8);
    ensure!(key.len() <= MAX_KEY_BYTES, "its key exceeds {MAX_KEY_BYTES} bytes");
    Ok(key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_endings_blank_lines_and_quotes_do_not_change_the_keys() {
        for text in ["007\na:b\n", "007\r\n\r\na:b", "007\ra:b\r", "\"007\"\n \n\"a\\u003ab\"\n"] {
            assert_eq!(parse_key_list(text).unwrap(), ["007", "a:b"], "{text:?}");
        }
    }

    #[test]
    fn an_ambiguous_line_is_refused_without_its_text() {
        for line in
            ["secret ", "secret,2", "\"secret\",2", "'secret'", "\u{feff}secret", "s\0ecret"]
        {
            let message = format!("{:#}", parse_key_list(&format!("a\r\n{line}")).unwrap_err());
            assert!(message.starts_with("line 2: ") && !message.contains("ecret"), "{message}");
        }
        assert!(parse_key_list("\n").is_err());
    }

    #[test]
    fn list_may_exceed_the_limit_of_an_imported_row() {
        let (file, line) = (tempfile::NamedTempFile::new().unwrap(), "k".repeat(999) + "\n");
        std::fs::write(&file, line.repeat(70_000)).unwrap();
        assert_eq!(read_key_list(file.path()).unwrap().len(), 70_000);
    }

    #[test]
    fn key_that_a_spreadsheet_has_changed_needs_quotes() {
        for key in ["4.11111E+15", "42.0", "\u{2068}42\u{2069}"] {
            assert!(parse_key_list(key).is_err(), "{key}");
            assert_eq!(parse_key_list(&format!("\"{key}\"")).unwrap(), [key]);
        }
    }
}
