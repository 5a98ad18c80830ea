//! What the text formats share.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;

pub const MAX_ROW_BYTES: usize = 64 << 20;
pub const BUFFER_BYTES: usize = 1 << 16;
pub const NOT_UTF_8: &str = "the text is not UTF-8; save the file as UTF-8";

/// Returns whether a reader of the text would overlook `character` at the end of a key.
pub fn is_invisible(character: char) -> bool {
    character.is_control()
        || character.is_whitespace()
        || matches!(character, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
}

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

/// Fails if the file is malformed UTF-16, in which [`open_text`] would substitute characters.
pub fn verify_utf_16(path: &Path) -> Result<()> {
    let mut reader = BufReader::with_capacity(BUFFER_BYTES, open_decompressed(path)?);
    let mut read_unit = || -> io::Result<Option<[u8; 2]>> {
        let mut unit = [0; 2];
        if reader.fill_buf()?.is_empty() {
            Ok(None)
        } else {
            reader.read_exact(&mut unit).map(|()| Some(unit))
        }
    };
    let decode_unit = match read_unit() {
        Ok(Some([0xff, 0xfe])) => u16::from_le_bytes,
        Ok(Some([0xfe, 0xff])) => u16::from_be_bytes,
        _ => return Ok(()),
    };
    let mut follows_high_surrogate = false;
    loop {
        let unit = read_unit().context("its UTF-16 text is truncated")?.map(decode_unit);
        ensure!(
            matches!(unit, Some(0xdc00..=0xdfff)) == follows_high_surrogate,
            "its UTF-16 text has an unpaired surrogate"
        );
        let Some(unit) = unit else { return Ok(()) };
        follows_high_surrogate = matches!(unit, 0xd800..=0xdbff);
    }
}
