//! What the text formats share.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use encoding_rs_io::DecodeReaderBytesBuilder;

pub const MAX_ROW_BYTES: usize = 64 << 20;
pub const BUFFER_BYTES: usize = 1 << 16;
pub const NOT_UTF_8: &str = "the text is not UTF-8; save the file as UTF-8";

#[derive(Clone, Copy)]
pub enum Compression {
    Gzip,
    Zstandard,
}

impl Compression {
    pub fn from_path(path: &Path) -> Option<Self> {
        match path.extension()?.to_ascii_lowercase().to_str()? {
            "gz" => Some(Self::Gzip),
            "zst" | "zstd" => Some(Self::Zstandard),
            _ => None,
        }
    }
}

pub fn open_decompressed(path: &Path) -> io::Result<Box<dyn Read>> {
    let file = File::open(path)?;
    Ok(match Compression::from_path(path) {
        None => Box::new(file),
        Some(Compression::Gzip) => Box::new(flate2::read::MultiGzDecoder::new(file)),
        Some(Compression::Zstandard) => Box::new(zstd::Decoder::new(file)?),
    })
}

/// Decompresses the file, removes a byte order mark, and decodes UTF-16 that has one.
pub fn open_text(path: &Path) -> io::Result<impl Read> {
    Ok(DecodeReaderBytesBuilder::new()
        .utf8_passthru(true)
        .strip_bom(true)
        .build(open_decompressed(path)?))
}
