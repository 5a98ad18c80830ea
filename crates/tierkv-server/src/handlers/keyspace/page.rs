//! Reads one page of a namespace as its owner.

use tierkv_cluster::NamespaceGuard;
use tierkv_commands::scan_cursor::round_position;
use tierkv_engine::{ReadError, ScanResult};
use tierkv_format::{Position, Record};
use tierkv_runtime::{Reservation, TaskClass};
use tokio::time::timeout;

use crate::failure::Failure;
use crate::server::Server;
use crate::worker::Worker;

#[derive(Clone, Copy)]
pub(super) struct PageRequest {
    pub start: Position,
    pub byte_limit: usize,
}

/// A summary of the page's records, and the start of the namespace's next page.
pub(super) type Page<T> = (T, Option<Position>);

/// Also reduces `request.byte_limit`, so that the reservation is at most half of the client buffers.
async fn reserve_memory(
    server: &Server,
    request: &mut PageRequest,
) -> Result<Reservation, Failure> {
    const MEMORY_PER_PAGE_BYTE: usize = 4;
    let max_bytes = server.client_memory.get_limit_bytes() / (2 * MEMORY_PER_PAGE_BYTE);
    request.byte_limit = request.byte_limit.min(max_bytes.max(1));
    let reserve = server.client_memory.reserve(MEMORY_PER_PAGE_BYTE * request.byte_limit);
    timeout(server.config.read_timeout.get(), reserve).await.map_err(|_| Failure::ClientBuffersFull)
}

/// Reads from `start` with `read`, and ends the result at a position that a cursor can hold.
async fn read_to_boundary<F: Future<Output = Result<ScanResult, ReadError>>>(
    start: Position,
    read: impl Fn(Position) -> F,
) -> Result<ScanResult, ReadError> {
    let mut page = read(start).await?;
    while let Some(next) = page.next.filter(|next| round_position(*next) <= start) {
        let rest = read(next).await?;
        page.records.extend(rest.records);
        page.required_clock_ms = page.required_clock_ms.max(rest.required_clock_ms);
        page.next = rest.next;
    }
    page.next = page.next.map(round_position);
    page.records.retain(|record| page.next.is_none_or(|next| record.get_position() < next));
    Ok(page)
}

/// Reads and confirms one page. Decoding runs in a background task, behind point reads. The
/// error is a redirect if this node has lost the namespace.
pub(super) async fn read_owned_page<T: Send + 'static>(
    worker: &Worker,
    guard: &NamespaceGuard,
    mut request: PageRequest,
    summarize: impl FnOnce(&[Record]) -> T + Send + 'static,
) -> Result<Page<T>, Failure> {
    let _reservation = reserve_memory(&worker.server, &mut request).await?;
    let namespace = guard.get_namespace().clone();
    let scan = worker.server.env.spawn(TaskClass::Background, async move {
        let read = |start| namespace.scan(start, request.byte_limit);
        let page = read_to_boundary(request.start, read).await?;
        Ok((summarize(&page.records), page.next, page.required_clock_ms))
    });
    let (summary, next, required_clock_ms) = match scan.await {
        Ok(page) => page,
        Err(error) => return Err(worker.convert_read_error(guard, error).await),
    };
    worker.confirm_ownership(guard, required_clock_ms).await?;
    Ok((summary, next))
}

#[cfg(test)]
mod tests {
    use tierkv_format::Key;

    use super::*;

    /// A slot with billions of keys has many positions between two cursor values.
    #[tokio::test]
    async fn pages_list_each_record_once_when_positions_are_denser_than_cursors() {
        let positions: Vec<Position> = (0..200).map(|index| index * index * 40_002).collect();
        let read = |start| {
            let rest = &positions[positions.partition_point(|position| *position < start)..];
            let create_record = |&position| Record::new_tombstone(Key { position, bytes: b"key" });
            let records = rest.iter().take(7).map(create_record).collect();
            let next = rest.get(7).copied();
            std::future::ready(Ok(ScanResult { records, next, required_clock_ms: 0 }))
        };
        let (mut listed_positions, mut next) = (Vec::new(), Some(0));
        while let Some(start) = next {
            let page = read_to_boundary(round_position(start), read).await.unwrap();
            listed_positions.extend(page.records.iter().map(Record::get_position));
            assert!(page.next.is_none_or(|next| next > start));
            next = page.next;
        }
        assert_eq!(listed_positions, positions);
    }
}
