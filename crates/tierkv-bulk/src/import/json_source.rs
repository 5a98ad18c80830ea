//! Reading JSON Lines.

use std::borrow::Cow;
use std::io::{BufRead, BufReader, Read};

use anyhow::{Context, Result, anyhow, ensure};
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::value::RawValue;

use super::cell::{Cell, CellType};
use super::columns::{Columns, RowMapper};
use super::inputs::InputFile;
use super::options::Mapping;
use super::text::{BUFFER_BYTES, MAX_ROW_BYTES, NOT_UTF_8, open_text};

#[derive(Deserialize)]
struct JsonString<'a>(#[serde(borrow)] Cow<'a, str>);

/// Collects the members of an object. A map would hide a repeated name.
struct MemberVisitor;

impl<'a> Visitor<'a> for MemberVisitor {
    type Value = Vec<(JsonString<'a>, &'a RawValue)>;

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'a>>(self, mut map: A) -> Result<Self::Value, A::Error> {
        std::iter::from_fn(|| map.next_entry().transpose()).collect()
    }
}

struct Member<'a> {
    name: Cow<'a, str>,
    /// A string decoded, or another value as it is written.
    value: Option<(Cow<'a, str>, CellType)>,
}

fn parse_members(text: &str) -> serde_json::Result<Vec<Member<'_>>> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let raw_members = deserializer.deserialize_map(MemberVisitor)?;
    deserializer.end()?;
    let mut members = Vec::with_capacity(raw_members.len());
    for (JsonString(name), value) in raw_members {
        let text = value.get();
        let value = match text.as_bytes()[0] {
            b'n' => None,
            b'"' => Some((serde_json::from_str::<JsonString<'_>>(text)?.0, CellType::Untyped)),
            b'[' | b'{' => Some((text.into(), CellType::Nested)),
            b'-' | b'0'..=b'9' if text.bytes().any(|byte| matches!(byte, b'.' | b'e' | b'E')) => {
                Some((text.into(), CellType::Float { mantissa_bits: f64::MANTISSA_DIGITS }))
            }
            _ => Some((text.into(), CellType::Exact)),
        };
        members.push(Member { name, value });
    }
    Ok(members)
}

fn parse_line(bytes: &[u8]) -> Result<Vec<Member<'_>>> {
    // The parser's own message can quote the input.
    parse_members(str::from_utf8(bytes).ok().context(NOT_UTF_8)?).map_err(|error| {
        anyhow!("the line is not one complete JSON object (column {}); JSON has no NaN, Infinity, comments or trailing commas", error.column())
    })
}

pub fn read_json_lines(
    file: &InputFile,
    mapping: &Mapping,
    mapper: &mut RowMapper<'_>,
) -> Result<()> {
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, open_text(&file.path)?);
    let (mut bytes, mut offset, mut previous_columns) = (Vec::new(), 0, None::<Columns>);
    for line in 1.. {
        bytes.clear();
        let length = (&mut reader).take(MAX_ROW_BYTES as u64).read_until(b'\n', &mut bytes)?;
        ensure!(length < MAX_ROW_BYTES, "line {line} exceeds {MAX_ROW_BYTES} bytes");
        if length == 0 {
            ensure!(
                offset > 0 || (file.content_length == 0 && file.may_be_empty),
                "the file is empty"
            );
            break;
        }
        ensure!(
            line > 1 || !bytes.starts_with(b"["),
            "line 1 starts a JSON array; expected one object on each line"
        );
        offset += length as u64;
        mapper.chunks.set_file_offset(offset);
        if bytes.trim_ascii().is_empty() {
            continue;
        }
        let row = parse_line(&bytes).and_then(|members| {
            let get_names = || members.iter().map(|member| &*member.name);
            let columns = match previous_columns.take() {
                Some(columns) if columns.has_names(get_names()) => columns,
                _ => Columns::new(get_names(), &file.partitions, mapping)?,
            };
            Ok((columns, members))
        });
        match row {
            Ok((columns, members)) => {
                mapper.add_row(line, previous_columns.insert(columns), |index| {
                    let (text, cell_type) = members[index].value.as_ref()?;
                    Some(Cell { bytes: text.as_bytes(), cell_type: *cell_type })
                })?;
            }
            Err(cause) => mapper.chunks.add_bad_row(line, cause)?,
        }
    }
    Ok(())
}
