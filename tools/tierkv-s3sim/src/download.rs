//! GetObject and HeadObject: conditions, ranges, streaming and damaged replies.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::StatusCode;
use hyper::body::Frame;

use crate::bucket::Bucket;
use crate::error::{Result, S3Error};
use crate::faults::{FaultKind, Reply, Stage};
use crate::object_file::{CHUNK_LENGTH, ObjectFile};
use crate::request::{Operation, S3Request};
use crate::response::{Response, create_response, set_checksum_headers, set_header};
use crate::service::Service;

/// Returns `None` for a header that is not a single valid range, which S3 ignores.
pub(crate) fn parse_range(header: &str, length: u64) -> Option<Range<u64>> {
    Some(match header.strip_prefix("bytes=")?.split_once('-')? {
        ("", suffix_length) => length.saturating_sub(suffix_length.parse().ok()?)..length,
        (first, "") => first.parse().ok()?..length,
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then_some(first..last.saturating_add(1).min(length))?
        }
    })
}

pub(crate) fn get_object(
    service: &Service,
    bucket: &Bucket,
    request: &S3Request,
) -> Result<Response> {
    let object = bucket.open_object(&request.key)?.ok_or_else(S3Error::no_such_key)?;
    let matches = |list: &Option<String>| Some(object.identity.matches_etag(list.as_ref()?));
    if matches(&request.conditions.if_match) == Some(false) {
        return Err(S3Error::precondition_failed("If-Match"));
    }
    let mut response = create_response(StatusCode::OK, "");
    set_header(&mut response, "etag", object.identity.get_quoted_etag());
    set_header(&mut response, "last-modified", httpdate::fmt_http_date(object.modified));
    if matches(&request.conditions.if_none_match) == Some(true) {
        *response.status_mut() = StatusCode::NOT_MODIFIED;
        return Ok(response);
    }
    set_header(&mut response, "accept-ranges", "bytes");
    set_header(&mut response, "content-type", "binary/octet-stream");
    let length = object.length;
    let range = request.get_header("range").and_then(|header| parse_range(header, length));
    match &range {
        Some(range) if range.is_empty() => {
            let message = format!("the range selects none of the object's {length} bytes");
            return Err(S3Error::new(StatusCode::RANGE_NOT_SATISFIABLE, "InvalidRange", message));
        }
        Some(range) => {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
            let content_range = format!("bytes {}-{}/{length}", range.start, range.end - 1);
            set_header(&mut response, "content-range", content_range);
        }
        None if request.get_header("x-amz-checksum-mode") == Some("ENABLED") => {
            set_checksum_headers(&mut response, &object.identity);
        }
        None => {}
    }
    let range = range.unwrap_or(0..length);
    set_header(&mut response, "content-length", range.end - range.start);
    if request.operation == Operation::GetObject && !range.is_empty() {
        attach_body(service, request, object, range, &mut response)?;
    }
    Ok(response)
}

struct Transfer {
    object: ObjectFile,
    end: u64,
    flipped_bit: Option<u64>,
}

impl Transfer {
    fn read_chunk(&self, offset: u64) -> io::Result<Bytes> {
        let mut bytes = self.object.read_chunk(offset, self.end)?;
        if let Some(bit) = self.flipped_bit.and_then(|bit| bit.checked_sub(offset * 8))
            && let Some(byte) = bytes.get_mut((bit / 8) as usize)
        {
            *byte ^= 1 << (bit % 8);
        }
        Ok(bytes.into())
    }
}

fn attach_body(
    service: &Service,
    request: &S3Request,
    object: ObjectFile,
    range: Range<u64>,
    response: &mut Response,
) -> io::Result<()> {
    let length = range.end - range.start;
    let mut transfer = Transfer { object, end: range.end, flipped_bit: None };
    let mut is_connection_closed = false;
    if let Some(fault) = service.faults.draw_fault(Stage::Download, request) {
        if fault.kind == FaultKind::FlipDownload {
            transfer.flipped_bit = Some(range.start * 8 + fault.random % (length * 8));
        } else if fault.kind == FaultKind::RepeatedFlipDownload {
            transfer.flipped_bit = Some((range.start + length / 2) * 8);
        } else {
            transfer.end = range.start + fault.random % length;
            is_connection_closed = fault.reply == Reply::Error;
            if !is_connection_closed {
                set_header(response, "content-length", transfer.end - range.start);
            }
        }
    }
    service.statistics.add_bytes_read(transfer.end - range.start);
    let first_chunk = transfer.read_chunk(range.start)?;
    let offsets = (range.start + CHUNK_LENGTH..transfer.end).step_by(CHUNK_LENGTH as usize);
    let transfer = Arc::new(transfer);
    let later_chunks = stream::iter(offsets).then(move |offset| {
        let transfer = transfer.clone();
        async move { tokio::task::spawn_blocking(move || transfer.read_chunk(offset)).await? }
    });
    let failure = stream::iter(is_connection_closed.then_some(())).then(|()| async {
        // hyper flushes while the body is pending; an immediate error would discard the prefix.
        tokio::task::yield_now().await;
        Err(io::Error::other("truncate_download"))
    });
    let chunks = stream::iter([Ok(first_chunk)]).chain(later_chunks).chain(failure);
    *response.body_mut() = StreamBody::new(chunks.map_ok(Frame::data)).boxed_unsync();
    Ok(())
}
