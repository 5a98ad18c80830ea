//! Forming a key from cells. A key in another spelling is missed by reads and by erasure, so an
//! ambiguous one is an error.

use anyhow::{Context, Result, bail, ensure};

use super::cell::{Cell, CellType};
use super::options::Mapping;
use super::text::is_invisible;

pub struct KeyBuilder<'a> {
    mapping: &'a Mapping,
    key: Vec<u8>,
    /// The one key part that may contain the separator. With two, (a:b, c) and (a, b:c) collide.
    separator_part_index: Option<usize>,
}

impl<'a> KeyBuilder<'a> {
    pub fn new(mapping: &'a Mapping) -> Self {
        Self { mapping, key: mapping.key_prefix.clone().into(), separator_part_index: None }
    }

    /// `cells` has one element for each key column.
    pub fn build_key<'c>(
        &mut self,
        cells: impl Iterator<Item = Option<Cell<'c>>>,
    ) -> Result<&[u8]> {
        self.key.truncate(self.mapping.key_prefix.len());
        for (index, cell) in cells.enumerate() {
            if let Err(cause) = self.append_part(index, cell) {
                bail!("the key column {:?} {cause}", self.mapping.key_column[index]);
            }
        }
        Ok(&self.key)
    }

    fn append_part(&mut self, index: usize, cell: Option<Cell<'_>>) -> Result<()> {
        let cell = cell.filter(|cell| !cell.bytes.is_empty()).context("is empty")?;
        let part = if self.mapping.verbatim_keys { cell.bytes } else { normalize_part(cell)? };
        let separator = self.mapping.key_separator;
        if self.mapping.key_column.len() > 1 && part.contains(&separator) {
            ensure!(
                *self.separator_part_index.get_or_insert(index) == index,
                "contains {:?}, as another key column does, so different rows could get one key; \
                 pass another --key-separator",
                char::from(separator)
            );
        }
        self.key.extend((index > 0).then_some(separator));
        self.key.extend_from_slice(part);
        Ok(())
    }
}

fn normalize_part(Cell { bytes, cell_type }: Cell<'_>) -> Result<&[u8]> {
    match cell_type {
        CellType::Exact => Ok(bytes),
        CellType::Decimal => Ok(strip_zero_fraction(bytes).unwrap_or(bytes)),
        CellType::Float { mantissa_bits } => {
            let is_exact = |digits: &&[u8]| {
                let integer = String::from_utf8_lossy(digits).parse::<i64>();
                integer.is_ok_and(|integer| integer.unsigned_abs() < 1 << mantissa_bits)
            };
            strip_zero_fraction(bytes).filter(is_exact).with_context(|| {
                format!(
                    "is a floating-point number, and no integer below 2^{mantissa_bits}; \
                     write it as an integer or text, or pass --verbatim-keys"
                )
            })
        }
        CellType::Nested => bail!("is a list or an object; expected text or a number"),
        CellType::Untyped => {
            ensure!(
                !has_invisible_padding(bytes),
                "starts or ends with whitespace or an invisible character; remove it, or pass --verbatim-keys"
            );
            ensure!(
                !is_float_notation(bytes),
                "is an integer in floating-point notation; write it as an integer, or pass --verbatim-keys"
            );
            Ok(bytes)
        }
    }
}

fn has_invisible_padding(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    text.starts_with(is_invisible) || text.ends_with(is_invisible)
}

/// Returns whether `text` may be an integer that a spreadsheet has converted.
pub fn is_float_notation(text: &[u8]) -> bool {
    strip_zero_fraction(text).is_some() || is_scientific_notation(text)
}

/// Returns `42` for `42.00`.
fn strip_zero_fraction(text: &[u8]) -> Option<&[u8]> {
    let point_index = text.iter().rposition(|byte| *byte != b'0')?;
    let integer = &text[..point_index];
    let digits = integer.strip_prefix(b"-").unwrap_or(integer);
    (text[point_index..].starts_with(b".0") && is_digits(digits)).then_some(integer)
}

/// Matches `4.11111E+15`, `1e+16` and Java's `-1.2345678E7`, but not the hexadecimal `1e16`.
fn is_scientific_notation(text: &[u8]) -> bool {
    let number = text.strip_prefix(b"-").unwrap_or(text);
    memchr::memchr2(b'e', b'E', number).is_some_and(|index| {
        match (&number[..index], &number[index + 1..]) {
            ([b'0'..=b'9'], [b'+', exponent @ ..]) => is_digits(exponent),
            ([b'0'..=b'9', b'.' | b',', fraction @ ..], [b'+', exponent @ ..] | exponent) => {
                is_digits(fraction) && is_digits(exponent)
            }
            _ => false,
        }
    })
}

fn is_digits(text: &[u8]) -> bool {
    !text.is_empty() && text.iter().all(u8::is_ascii_digit)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn untyped_key_with_invisible_padding_is_refused() {
        let is_accepted = |text: &str| {
            normalize_part(Cell { bytes: text.as_bytes(), cell_type: CellType::Untyped }).is_ok()
        };
        for padding in [' ', '\u{a0}', '\u{200b}', '\u{202a}', '\u{3000}', '\u{feff}'] {
            assert!(!is_accepted(&format!("1001{padding}")), "{padding:?}");
            assert!(!is_accepted(&format!("{padding}1001")), "{padding:?}");
        }
        assert!(is_accepted("Zoë A"));
    }
}
