//! Reading the sorted sets, sets and lists of a Redis-protocol server.

use std::sync::LazyLock;

use anyhow::{Context, Result};
use redis::Value;
use tierkv_format::RecordKind;
use tierkv_format::collection::Entry;
use tierkv_format::record::MAX_VALUE_BYTES;

use super::server::{Content, Row};
use crate::Connection;
use crate::import::state::ImportId;
use crate::members::{MembersError, encode_members};

/// A server buffers the replies of a whole pipeline, so one ends after this many members.
const PIPELINE_MEMBER_COUNT: usize = 100_000;

/// Both sides use one seed, so equal collections have equal bytes.
static MEMBER_SEED: LazyLock<u32> = LazyLock::new(|| ImportId::new(0).get_member_seed());

fn create_oversized_content(kind: RecordKind) -> Content {
    let name = kind.get_type_name().unwrap_or_default();
    Content::Unsupported(format!("{name} above {MAX_VALUE_BYTES} bytes"))
}

/// Returns the indexes of the `rows` that are unread collections, grouped into pipelines. It omits
/// and marks those with more members than a record holds, whose read could stall the server.
pub fn plan_pipelines(
    connection: &mut Connection,
    keys: &[&[u8]],
    rows: &mut [Row],
) -> Result<Vec<Vec<usize>>> {
    let (mut pipeline, mut collections) = (redis::pipe(), Vec::new());
    for (index, row) in rows.iter().enumerate() {
        if let Content::Unsupported(name) = &row.content
            && let Some(kind) = RecordKind::from_collection_name(name.as_bytes())
        {
            let (command, min_member_bytes) = match kind {
                RecordKind::SortedSet => ("ZCARD", 24),
                RecordKind::Set => ("SCARD", 8),
                _ => ("LLEN", 2),
            };
            pipeline.cmd(command).arg(keys[index]);
            collections.push((index, kind, MAX_VALUE_BYTES / min_member_bytes));
        }
    }
    if !pipeline.is_empty() {
        connection.send_packed_command(&pipeline.get_packed_pipeline())?;
    }
    let (mut groups, mut group, mut total_count) = (Vec::new(), Vec::new(), 0);
    for (index, kind, max_member_count) in collections {
        let member_count: usize = match connection.recv_response()?.extract_error() {
            Err(error) if error.code() == Some("WRONGTYPE") => 0,
            reply => redis::from_redis_value(reply?)?,
        };
        if member_count > max_member_count {
            rows[index].content = create_oversized_content(kind);
            continue;
        }
        group.push(index);
        total_count += member_count;
        if total_count >= PIPELINE_MEMBER_COUNT {
            groups.push(std::mem::take(&mut group));
            total_count = 0;
        }
    }
    groups.extend((!group.is_empty()).then_some(group));
    Ok(groups)
}

/// `reply` is that of `ZRANGE WITHSCORES`, `SMEMBERS` or `LRANGE` in RESP2.
pub fn parse_collection(kind: RecordKind, reply: Value) -> Result<Content> {
    let reply = reply.extract_error()?;
    let width = if kind == RecordKind::SortedSet { 2 } else { 1 };
    let parse_entries = || {
        let entries = reply.as_sequence()?.chunks(width).map(|parts| match parts {
            [Value::BulkString(member)] if width == 1 => Some(Entry::new(kind, member, 0.0)),
            [Value::BulkString(member), Value::BulkString(score)] => {
                Some(Entry::new(kind, member, str::from_utf8(score).ok()?.parse().ok()?))
            }
            _ => None,
        });
        entries.collect::<Option<Vec<_>>>()
    };
    let entries = parse_entries().context("the reply with a collection's members is malformed")?;
    match encode_members(kind, *MEMBER_SEED, entries) {
        Err(MembersError::TooLarge) => Ok(create_oversized_content(kind)),
        bytes => Ok(Content::Collection(kind, bytes?)),
    }
}
