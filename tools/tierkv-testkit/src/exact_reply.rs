//! RESP2 and RESP3 replies with their type markers, for tests of the exact encoding.

use std::fmt;
use std::io::{self, BufRead};

use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

/// A map holds its keys and values alternately.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExactReply {
    Integer(i64),
    /// A simple string, error, double, boolean, big number, bulk string or verbatim string.
    Text(u8, Vec<u8>),
    Null(u8),
    Aggregate(u8, Vec<ExactReply>),
}

/// The first line of a reply.
enum Header {
    Complete(ExactReply),
    Bulk { marker: u8, length: usize },
    Aggregate { marker: u8, count: usize },
}

fn create_error(bytes: &[u8]) -> io::Error {
    io::Error::new(
        io::ErrorKind::InvalidData,
        format!("invalid reply \"{}\"", bytes.escape_ascii()),
    )
}

fn parse_header(line: &[u8]) -> io::Result<Header> {
    let parts = line.strip_suffix(b"\r\n").and_then(<[u8]>::split_first);
    let (&marker, text) = parts.ok_or_else(|| create_error(line))?;
    Ok(match (marker, String::from_utf8_lossy(text).parse::<i64>().ok()) {
        (b'+' | b'-' | b',' | b'#' | b'(', _) => {
            Header::Complete(ExactReply::Text(marker, text.to_vec()))
        }
        (b':', Some(value)) => Header::Complete(ExactReply::Integer(value)),
        (b'_', _) | (b'$' | b'*', Some(-1)) => Header::Complete(ExactReply::Null(marker)),
        (b'$' | b'=', Some(length @ 0..)) => Header::Bulk { marker, length: length as usize },
        (b'*' | b'~' | b'>', Some(count @ 0..)) => {
            Header::Aggregate { marker, count: count as usize }
        }
        (b'%', Some(count @ 0..)) => Header::Aggregate { marker, count: 2 * count as usize },
        _ => return Err(create_error(line)),
    })
}

fn parse_bulk(marker: u8, bytes: &[u8]) -> io::Result<ExactReply> {
    let value = bytes.strip_suffix(b"\r\n").ok_or_else(|| create_error(bytes))?;
    Ok(ExactReply::Text(marker, value.to_vec()))
}

impl ExactReply {
    pub fn read_from(input: &mut impl BufRead) -> io::Result<Self> {
        let mut line = Vec::new();
        input.read_until(b'\n', &mut line)?;
        match parse_header(&line)? {
            Header::Complete(reply) => Ok(reply),
            Header::Bulk { marker, length } => {
                let mut bytes = vec![0; length + 2];
                input.read_exact(&mut bytes)?;
                parse_bulk(marker, &bytes)
            }
            Header::Aggregate { marker, count } => {
                let elements = (0..count).map(|_| Self::read_from(input));
                Ok(Self::Aggregate(marker, elements.collect::<Result<_, _>>()?))
            }
        }
    }

    pub async fn read_async(input: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Self> {
        let mut line = Vec::new();
        input.read_until(b'\n', &mut line).await?;
        match parse_header(&line)? {
            Header::Complete(reply) => Ok(reply),
            Header::Bulk { marker, length } => {
                let mut bytes = vec![0; length + 2];
                input.read_exact(&mut bytes).await?;
                parse_bulk(marker, &bytes)
            }
            Header::Aggregate { marker, count } => {
                let mut elements = Vec::new();
                for _ in 0..count {
                    elements.push(Box::pin(Self::read_async(input)).await?);
                }
                Ok(Self::Aggregate(marker, elements))
            }
        }
    }
}

/// Prints a reply on one line, such as `*[$a :1 $null]`. The alternate form escapes no byte.
impl fmt::Display for ExactReply {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer(value) => write!(formatter, ":{value}"),
            Self::Text(marker, text) if formatter.alternate() => {
                write!(formatter, "{}{}", char::from(*marker), String::from_utf8_lossy(text))
            }
            Self::Text(marker, text) => {
                write!(formatter, "{}{}", char::from(*marker), text.escape_ascii())
            }
            Self::Null(marker) => write!(formatter, "{}null", char::from(*marker)),
            Self::Aggregate(marker, elements) => {
                write!(formatter, "{}[", char::from(*marker))?;
                for (index, element) in elements.iter().enumerate() {
                    formatter.write_str(if index == 0 { "" } else { " " })?;
                    element.fmt(formatter)?;
                }
                formatter.write_str("]")
            }
        }
    }
}
