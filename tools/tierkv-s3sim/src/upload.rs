//! Request bodies: `aws-chunked` decoding, staging in a file and digest verification.

use std::io;
use std::path::PathBuf;

use bytes::Bytes;
use futures::TryStreamExt;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};
use tokio_util::io::StreamReader;

use crate::checksum::{Algorithm, Digests};
use crate::error::{Result, S3Error, run_blocking};
use crate::object_file::{ObjectWriter, StagedObject};
use crate::request::S3Request;

const MAX_OBJECT_LENGTH: u64 = 5 << 30;
const MAX_DOCUMENT_LENGTH: usize = 8 << 20;
/// The body bytes that one upload holds in memory. Thousands of uploads can be in progress at once.
const BUFFER_LENGTH: usize = 128 << 10;
const MAX_LINE_LENGTH: u64 = 4096;
const MAX_TRAILER_COUNT: usize = 16;

/// Reads an XML or JSON body.
pub(crate) async fn read_document(body: &mut Incoming) -> Result<Bytes> {
    let collected = Limited::new(body, MAX_DOCUMENT_LENGTH).collect().await.map_err(|error| {
        let message = format!("cannot read a body of at most {MAX_DOCUMENT_LENGTH} bytes: {error}");
        S3Error::bad_request("InvalidRequest", message)
    })?;
    Ok(collected.to_bytes())
}

/// Reads the rest of a body, so that the client receives the reply instead of a connection reset.
pub(crate) async fn discard_body(body: &mut Incoming) {
    let mut body = Limited::new(body, MAX_OBJECT_LENGTH as usize);
    while let Some(Ok(_)) = body.frame().await {}
}

/// Yields the object's bytes from a plain or `aws-chunked` body.
struct PayloadReader<R> {
    reader: R,
    is_chunked: bool,
    /// Unread bytes of the current `aws-chunked` chunk.
    chunk_remainder: u64,
    is_finished: bool,
    trailers: Vec<(Algorithm, String)>,
}

impl<R: AsyncBufRead + Unpin> PayloadReader<R> {
    async fn read_line(&mut self) -> io::Result<String> {
        let mut line = String::new();
        (&mut self.reader).take(MAX_LINE_LENGTH).read_line(&mut line).await?;
        Ok(line.trim().to_owned())
    }

    async fn start_chunk(&mut self) -> io::Result<()> {
        let line = self.read_line().await?;
        self.chunk_remainder = u64::from_str_radix(line.split(';').next().unwrap_or(""), 16)
            .map_err(|_| io::Error::other("invalid aws-chunked size line"))?;
        self.is_finished = self.chunk_remainder == 0;
        if self.is_finished {
            for _ in 0..MAX_TRAILER_COUNT {
                if let Some((name, value)) = self.read_line().await?.split_once(':')
                    && let Some(algorithm) = Algorithm::parse_header_name(name)
                {
                    self.trailers.push((algorithm, value.trim().to_owned()));
                }
            }
        }
        Ok(())
    }

    /// Returns `BUFFER_LENGTH` bytes, or fewer at the end of the payload.
    async fn read_buffer(&mut self) -> io::Result<Vec<u8>> {
        let mut buffer = Vec::with_capacity(BUFFER_LENGTH);
        while !self.is_finished && buffer.len() < BUFFER_LENGTH {
            if self.is_chunked && self.chunk_remainder == 0 {
                self.start_chunk().await?;
                continue;
            }
            let limit = if self.is_chunked { self.chunk_remainder } else { u64::MAX };
            let available = self.reader.fill_buf().await?;
            let length = available.len().min(BUFFER_LENGTH - buffer.len());
            let length = (length as u64).min(limit) as usize;
            buffer.extend_from_slice(&available[..length]);
            self.reader.consume(length);
            if !self.is_chunked {
                self.is_finished = length == 0;
                continue;
            }
            self.chunk_remainder -= length as u64;
            if length == 0 || self.chunk_remainder == 0 && !self.read_line().await?.is_empty() {
                return Err(io::Error::other(
                    "an aws-chunked chunk differs from its declared size",
                ));
            }
        }
        Ok(buffer)
    }
}

/// The digests that a request declares for its body.
pub(crate) struct Expectations {
    /// The algorithm of the stored checksum.
    algorithm: Algorithm,
    base64_digests: Vec<(Algorithm, String)>,
    payload_sha256: Option<String>,
}

impl Expectations {
    pub fn parse(request: &S3Request) -> Self {
        let base64_digests: Vec<(Algorithm, String)> = (Algorithm::CHECKSUMS.into_iter())
            .chain([Algorithm::Md5])
            .filter_map(|algorithm| {
                Some((algorithm, request.get_header(algorithm.get_header_name())?.to_owned()))
            })
            .collect();
        let in_header = base64_digests.first().map(|(algorithm, _)| *algorithm);
        let in_trailer = request.get_header("x-amz-trailer").and_then(Algorithm::parse_header_name);
        let algorithm = in_trailer.or(in_header).filter(|algorithm| *algorithm != Algorithm::Md5);
        let payload_sha256 = request.get_header("x-amz-content-sha256");
        Self {
            algorithm: algorithm.unwrap_or(Algorithm::Crc64Nvme),
            base64_digests,
            payload_sha256: payload_sha256.filter(|value| value.len() == 64).map(str::to_owned),
        }
    }

    fn list_algorithms(&self) -> Vec<Algorithm> {
        let declared = self.base64_digests.iter().map(|(algorithm, _)| *algorithm);
        declared.chain(self.payload_sha256.as_ref().map(|_| Algorithm::Sha256)).collect()
    }

    fn verify_digests(&self, digests: &Digests) -> Result<()> {
        for (algorithm, expected) in &self.base64_digests {
            let actual = digests.get_base64(*algorithm);
            if actual != *expected {
                let name = algorithm.get_header_name();
                let message = format!("{name} is {expected:?}, but the body has {actual:?}");
                return Err(S3Error::bad_request("BadDigest", message));
            }
        }
        match &self.payload_sha256 {
            Some(expected) if *expected != digests.get_hex(Algorithm::Sha256) => {
                let message = "x-amz-content-sha256 differs from the SHA-256 of the body";
                Err(S3Error::bad_request("XAmzContentSHA256Mismatch", message))
            }
            _ => Ok(()),
        }
    }

    pub fn verify_document(&self, document: &[u8]) -> Result<()> {
        let mut digests = Digests::new(self.list_algorithms());
        digests.update(document);
        self.verify_digests(&digests)
    }
}

fn check_length(length: u64) -> Result<()> {
    if length > MAX_OBJECT_LENGTH {
        let message = format!("the body has {length} bytes; the limit is {MAX_OBJECT_LENGTH}");
        return Err(S3Error::bad_request("EntityTooLarge", message));
    }
    Ok(())
}

/// Streams the body into a temporary file beside `destination` and verifies its digests.
pub(crate) async fn stage_upload(
    request: &S3Request,
    body: &mut Incoming,
    destination: PathBuf,
    has_opaque_etag: bool,
) -> Result<StagedObject> {
    let has_header_text =
        |name, text| request.get_header(name).is_some_and(|value| value.contains(text));
    let mut payload = PayloadReader {
        reader: StreamReader::new(body.into_data_stream().map_err(io::Error::other)),
        is_chunked: has_header_text("content-encoding", "aws-chunked")
            || has_header_text("x-amz-content-sha256", "STREAMING-"),
        chunk_remainder: 0,
        is_finished: false,
        trailers: Vec::new(),
    };
    let length_header =
        if payload.is_chunked { "x-amz-decoded-content-length" } else { "content-length" };
    let declared_length = request.get_header(length_header).and_then(|value| value.parse().ok());
    check_length(declared_length.unwrap_or(0))?;

    let mut expectations = Expectations::parse(request);
    let (algorithm, mut extra_algorithms) =
        (expectations.algorithm, expectations.list_algorithms());
    extra_algorithms.extend((!has_opaque_etag).then_some(Algorithm::Md5));
    let append = move |writer: Option<ObjectWriter>, buffer: Vec<u8>| -> Result<ObjectWriter> {
        let create = || ObjectWriter::create(&destination, algorithm, &extra_algorithms);
        let mut writer = writer.map_or_else(create, Ok)?;
        writer.append(&buffer)?;
        check_length(writer.length).map(|()| writer)
    };
    let mut writer = None;
    let last_buffer = loop {
        let buffer = (payload.read_buffer().await)
            .map_err(|error| S3Error::bad_request("IncompleteBody", error.to_string()))?;
        if payload.is_finished {
            break buffer;
        }
        let append = append.clone();
        writer = Some(run_blocking(move || append(writer, buffer)).await?);
    };
    let trailer = payload.trailers.into_iter().find(|(received, _)| *received == algorithm);
    if request.get_header("x-amz-trailer").is_some() && trailer.is_none() {
        let message = "the body lacks the trailer that x-amz-trailer declares";
        return Err(S3Error::bad_request("MalformedTrailerError", message));
    }
    expectations.base64_digests.extend(trailer);
    run_blocking(move || {
        let writer = append(writer, last_buffer)?;
        if let Some(expected) = declared_length.filter(|expected| *expected != writer.length) {
            let message = format!("{length_header} is {expected}, but {} arrived", writer.length);
            return Err(S3Error::bad_request("IncompleteBody", message));
        }
        expectations.verify_digests(&writer.digests)?;
        Ok(writer.finish(has_opaque_etag.then(|| format!("{:032x}", rand::random::<u128>())))?)
    })
    .await
}
