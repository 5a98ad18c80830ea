//! Where the pages of a cache file are: on the disk, or in RAM until they are written.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::RwLock;
use tierkv_runtime::yield_if_due;

use super::device::{CHUNK_BYTES, CHUNK_PAGE_COUNT, Device, ReadClass};
use crate::disk::{DiskFile, PAGE_BYTES, PageBuffer};

#[derive(Clone)]
pub(super) enum Pages {
    Disk(Arc<dyn DiskFile>),
    /// Chunks without overlap, by their first page.
    Memory(Arc<RwLock<BTreeMap<u64, PageBuffer>>>),
}

pub(super) fn copy_pages(
    chunks: &BTreeMap<u64, PageBuffer>,
    first_page: u64,
    page_count: usize,
) -> PageBuffer {
    let mut output = PageBuffer::with_capacity(page_count);
    loop {
        let page = first_page + (output.len() / PAGE_BYTES) as u64;
        let chunk = chunks.range(..=page).next_back();
        let tail =
            chunk.and_then(|(start, chunk)| chunk.get((page - start) as usize * PAGE_BYTES..));
        let tail = tail.unwrap_or_default();
        match tail.len().min(page_count * PAGE_BYTES - output.len()) {
            0 => return output,
            length => output.extend_from_slice(&tail[..length]),
        }
    }
}

impl Pages {
    #[inline]
    pub async fn read(
        self,
        device: &Device,
        first_page: u64,
        page_count: usize,
        class: ReadClass,
    ) -> io::Result<PageBuffer> {
        match self {
            Self::Disk(file) => device.read_pages(file, first_page, page_count, class).await,
            Self::Memory(chunks) => Ok(copy_pages(&chunks.read(), first_page, page_count)),
        }
    }

    pub async fn write(
        &self,
        device: &Device,
        first_page: u64,
        pages: PageBuffer,
    ) -> io::Result<()> {
        match self {
            Self::Disk(file) => device.write_pages(&**file, first_page, pages).await?,
            Self::Memory(chunks) => drop(chunks.write().insert(first_page, pages)),
        }
        Ok(())
    }

    /// Writes `bytes` in chunks, padded to whole pages.
    pub async fn write_bytes(
        &self,
        device: &Device,
        first_page: u64,
        bytes: &[u8],
    ) -> io::Result<()> {
        for (page, chunk) in (first_page..).step_by(CHUNK_PAGE_COUNT).zip(bytes.chunks(CHUNK_BYTES))
        {
            self.write(device, page, PageBuffer::from_padded(chunk)).await?;
            yield_if_due(chunk.len()).await;
        }
        Ok(())
    }
}
