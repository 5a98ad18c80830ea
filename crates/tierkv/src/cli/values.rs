//! Parsers for option values.

use std::net::SocketAddr;
use std::time::Duration;

use bytesize::ByteSize;

const MAX_SIZE: ByteSize = ByteSize::pib(1);
const MAX_DURATION: Duration = Duration::from_secs(100 * 365 * 24 * 60 * 60);

pub fn parse_size(text: &str) -> Result<usize, String> {
    match text.trim().parse::<ByteSize>() {
        Ok(size) if size <= MAX_SIZE => Ok(size.as_u64() as usize),
        Ok(_) => Err(format!("the limit is {MAX_SIZE}")),
        Err(_) => Err("expected a size such as 512MiB or 2GB".into()),
    }
}

/// Refuses sizes so small that their unit was probably omitted.
pub fn parse_buffer_size(text: &str) -> Result<usize, String> {
    const MIN_BYTES: usize = 4096;
    let byte_count = parse_size(text)?;
    (byte_count >= MIN_BYTES).then_some(byte_count).ok_or("the minimum is 4KiB".into())
}

/// Like [`parse_buffer_size`], but 0 disables the cache.
pub fn parse_cache_size(text: &str) -> Result<usize, String> {
    if parse_size(text)? == 0 { Ok(0) } else { parse_buffer_size(text) }
}

pub fn parse_duration(text: &str) -> Result<Duration, String> {
    match humantime::parse_duration(text.trim()) {
        Ok(duration) if duration <= MAX_DURATION => Ok(duration),
        Ok(_) => Err("the limit is 100 years".into()),
        Err(_) => Err("expected a duration such as 50ms, 3s or 14d".into()),
    }
}

pub fn parse_positive_duration(text: &str) -> Result<Duration, String> {
    let duration = parse_duration(text)?;
    (duration >= Duration::from_millis(1)).then_some(duration).ok_or("the minimum is 1ms".into())
}

pub fn parse_count(text: &str, max_count: usize) -> Result<usize, String> {
    let count = text.trim().parse().ok().filter(|count| (1..=max_count).contains(count));
    count.ok_or(format!("expected an integer from 1 to {max_count}"))
}

/// Resolves `HOST:PORT`, preferring IPv4 so that `localhost` means the same on every machine.
pub fn resolve_address(text: &str) -> Result<SocketAddr, String> {
    tierkv_testkit::client::resolve_address(text).map_err(|error| format!("{error:#}"))
}
