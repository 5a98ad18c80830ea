//! Moves the filters and indexes of segments between the store, the SSD and RAM.
//!
//! The SSD holds all filter pages. RAM holds Bloom filters that are built from them, when a segment
//! is written, during warm-up, or after a lookup had to read a page.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use tierkv_cache::{FilterDemand, FilterSlot, PositionCounts};
use tierkv_format::segment::{
    DamageFilter, Family, FilterCopy, FilterInfo, FilterPage, OLDEST_FILTER_BITS, Partition,
    are_frames_intact,
};
use tierkv_format::{FormatError, Position, SegmentId, SegmentInfo};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{TaskClass, yield_if_due};

use crate::compaction::choose_filter_bits;
use crate::context::TreeContext;
use crate::error::{ReadError, catch_damage};
use crate::run::ListedSegment;
use crate::source::{Access, Source};
use crate::tree::Tree;

/// Adding a page to a Bloom filter takes as long as copying this many times its size.
const PAGE_COST_FACTOR: usize = 8;

/// Installs a Bloom filter of `pages` in `slot`, if the slot needs one.
async fn build_bloom_filter(
    slot: &FilterSlot,
    id: SegmentId,
    family: Family,
    filter: &FilterInfo,
    pages: &Bytes,
) -> Result<(), FormatError> {
    let Some(mut planned) = slot.plan_filter(family, filter, pages) else { return Ok(()) };
    let code_space = filter.get_code_space(pages);
    for page_index in 0..filter.page_count as usize {
        FilterPage::decode_from_pages(id, filter, page_index, pages)?
            .visit_codes(code_space, |code| planned.filter.add_code(code));
        yield_if_due(PAGE_COST_FACTOR * filter.page_bytes as usize).await;
    }
    slot.install_filter(planned);
    Ok(())
}

/// Verified bytes of a segment.
struct Frames {
    offset: u64,
    bytes: Bytes,
}

impl Frames {
    fn slice_range(&self, range: Range<u64>) -> Option<Bytes> {
        let range =
            range.start.checked_sub(self.offset)? as usize..(range.end - self.offset) as usize;
        Some(self.bytes.slice_ref(self.bytes.get(range)?))
    }

    /// Returns each included partition and filter of `segment`, with its offset.
    fn list_metadata(&self, segment: &SegmentInfo) -> Vec<(u64, Bytes)> {
        let partitions =
            (0..segment.partitions.len()).map(|index| segment.get_metadata_range(index));
        let ranges = partitions.chain(segment.list_filters().map(|(_, filter)| filter.get_range()));
        ranges.filter_map(|range| Some((range.start, self.slice_range(range)?))).collect()
    }
}

impl Tree {
    /// Counts this version's positions when filter memory is divided.
    pub(crate) fn update_filter_demand(&self) {
        let mut counts = [PositionCounts::default(); 2];
        let mut older_bytes = self.get_record_bytes();
        for group in self.list_run_groups() {
            let record_bytes = group.iter().map(|run| run.get_record_bytes()).sum();
            older_bytes -= record_bytes;
            let rank =
                usize::from(choose_filter_bits(record_bytes, older_bytes) - OLDEST_FILTER_BITS);
            for run in group {
                let request_count = run.estimate_total(|part| part.summary.request_count);
                let record_count = run.estimate_total(|part| part.summary.record_count);
                counts[Family::Key as usize][rank] += record_count.saturating_sub(request_count);
                counts[Family::Request as usize][rank] += request_count;
            }
        }
        let pool = self.source.context.metadata_cache.get_filter_pool();
        let demand =
            self.source.filter_demand.get_or_init(|| FilterDemand::new(pool.clone()).into());
        demand.lock().set_counts(counts);
    }

    /// Call this before any filter of the tree is loaded into RAM.
    #[inline]
    pub(crate) fn register_filter_demand(&self) {
        if self.source.filter_demand.get().is_none() {
            self.update_filter_demand();
        }
    }
}

impl Source {
    pub fn get_filter_slot(&self, id: SegmentId) -> Arc<FilterSlot> {
        self.context.metadata_cache.get_filter_pool().get_slot(self.namespace, id)
    }

    /// Puts the metadata of a new, verified segment in both caches.
    pub async fn cache_new_metadata(
        &self,
        segment: &SegmentInfo,
        bytes: &Bytes,
    ) -> Result<(), ReadError> {
        let slot =
            self.context.metadata_cache.get_filter_pool().create_slot(self.namespace, segment.id);
        self.cache_frames(segment, &Frames { offset: 0, bytes: bytes.clone() }, &slot).await
    }

    /// Puts the partitions and filters in `frames` in both caches, without waiting for the SSD.
    async fn cache_frames(
        &self,
        segment: &SegmentInfo,
        frames: &Frames,
        slot: &FilterSlot,
    ) -> Result<(), ReadError> {
        for (offset, block) in frames.list_metadata(segment) {
            self.cache_metadata(segment.id, offset, &block);
        }
        self.fill_ram(segment, frames, slot).await
    }

    /// Puts in RAM what lookups need of the partitions and filters in `frames`.
    async fn fill_ram(
        &self,
        segment: &SegmentInfo,
        frames: &Frames,
        slot: &FilterSlot,
    ) -> Result<(), ReadError> {
        // Only a GET needs a partition that has no filter, and an SSD read adds little to a GET.
        let keeps_partitions = !(segment.has_paged_filters() && self.context.has_disk_cache());
        for index in 0..segment.partitions.len() {
            if keeps_partitions
                && let Some(frame) = frames.slice_range(segment.get_metadata_range(index))
            {
                self.decode_partition(segment, index, &frame, true)?;
                yield_if_due(frame.len()).await;
            }
        }
        for (family, filter) in segment.list_filters() {
            let Some(pages) = frames.slice_range(filter.get_range()) else { continue };
            (build_bloom_filter(slot, segment.id, family, filter, &pages).await)
                .map_err(|error| self.convert_error(segment.id, error))?;
        }
        Ok(())
    }

    async fn fetch_frames(
        &self,
        id: SegmentId,
        range: Range<u64>,
        access: Access,
    ) -> Result<Frames, ReadError> {
        let offset = range.start;
        let verify = |bytes: &[u8]| are_frames_intact(id, offset, bytes);
        Ok(Frames { offset, bytes: self.fetch(id, range, access, verify).await? })
    }

    /// Reads one page from the SSD.
    async fn read_page(
        &self,
        id: SegmentId,
        filter: &FilterInfo,
        page_index: usize,
    ) -> Option<FilterPage> {
        let (disk_cache, range) = (&self.context.disk_cache, filter.get_page_range(page_index));
        let frame = disk_cache.get_metadata_range(self.namespace, id, filter.offset, range).await?;
        FilterPage::decode(id, filter, page_index, &frame).ok()
    }

    /// Builds a Bloom filter from the pages on the SSD. Returns whether they were there and intact.
    async fn load_bloom_filter(
        &self,
        slot: &FilterSlot,
        id: SegmentId,
        family: Family,
        filter: &FilterInfo,
    ) -> bool {
        let pages = self.context.disk_cache.get_metadata(self.namespace, id, filter.offset).await;
        let Some(pages) = pages else { return false };
        build_bloom_filter(slot, id, family, filter, &pages).await.is_ok()
    }

    /// Starts [`Self::load_bloom_filter`], unless too many loads are running. It reads only the SSD,
    /// because nothing keeps the segment in the store meanwhile.
    pub fn request_bloom_filter(
        self: &Arc<Self>,
        slot: &Arc<FilterSlot>,
        id: SegmentId,
        family: Family,
        filter: FilterInfo,
    ) {
        if self.context.has_disk_cache()
            && let Ok(permit) = self.context.filter_load_permits.clone().try_acquire_owned()
            && slot.needs_filter(family, &filter)
        {
            let (source, slot) = (self.clone(), slot.clone());
            self.context.env.spawn_detached(TaskClass::Background, async move {
                source.load_bloom_filter(&slot, id, family, &filter).await;
                drop(permit);
            });
        }
    }

    /// Returns whether the page of `filter` on the SSD lists `position`, or `None` if it is not there.
    pub async fn probe_page(
        &self,
        id: SegmentId,
        filter: &FilterInfo,
        position: Position,
    ) -> Option<bool> {
        let page = self.read_page(id, filter, filter.find_page(position)).await?;
        self.context.counters.filter_page_reads_total.inc();
        Some(page.may_contain(position))
    }

    /// Loads a filter that the caches lack with one GET, which for keys includes the partitions.
    /// Returns false if it excludes `position`. Where that GET is useless, the block must decide.
    pub async fn probe_stored_filter(
        self: &Arc<Self>,
        segment: &ListedSegment,
        position: Position,
        access: Access,
    ) -> Result<bool, ReadError> {
        let (info, slot) = (&segment.info, segment.filters.get_slot());
        let family = Family::from_position(position);
        let Some(filter) = info.get_filter(family) else { return Ok(false) };
        let is_cacheable = self.context.has_disk_cache() || slot.needs_filter(family, filter);
        if !is_cacheable || !slot.get_backoff(family).lock().is_fetch_due() {
            return Ok(true);
        }
        let start = if family == Family::Key { info.data_length } else { filter.offset };
        let frames = self.fetch_frames(info.id, start..filter.get_range().end, access).await;
        let (frames, is_first) =
            (catch_damage(frames)?, slot.get_backoff(family).lock().record_fetch());
        let Some(frames) = frames else { return Ok(true) };
        let pages = frames.bytes.slice((filter.offset - start) as usize..);
        // Concurrent lookups share the GET. The first fills the caches, even if it is cancelled.
        if is_first {
            record_probe("tree.filter_fetched");
            self.context.counters.metadata_fetches_total.inc();
            self.count_non_read_fetch(access);
            let (source, info, slot) = (self.clone(), info.clone(), slot.clone());
            let (sender, receiver) = tokio::sync::oneshot::channel();
            self.context.env.spawn_detached(TaskClass::Current, async move {
                let TreeContext { disk_cache, compaction_memory, .. } = &*source.context;
                if !disk_cache.has_insert_backlog() {
                    return drop(sender.send(source.cache_frames(&info, &frames, &slot).await));
                }
                let _ = sender.send(source.fill_ram(&info, &frames, &slot).await);
                // Without memory, the pages are left to warm-up or a later lookup.
                if let Some(_memory) = compaction_memory.try_reserve(2 * frames.bytes.len()) {
                    disk_cache
                        .write_metadata(source.namespace, info.id, &frames.list_metadata(&info))
                        .await;
                }
            });
            receiver.await.unwrap_or(Ok(()))?;
        }
        let page =
            FilterPage::decode_from_pages(info.id, filter, filter.find_page(position), &pages);
        Ok(page.map_err(|error| self.convert_error(info.id, error))?.may_contain(position))
    }

    /// Returns whether the caches hold the metadata of `segment`, after copying it from the SSD to
    /// RAM if there is a `slot` and memory allows.
    async fn load_cached_metadata(&self, segment: &SegmentInfo, slot: Option<&FilterSlot>) -> bool {
        let (context, id) = (&self.context, segment.id);
        let mut is_cached = true;
        for (family, filter) in segment.list_filters() {
            is_cached &= match slot.filter(|slot| slot.needs_filter(family, filter)) {
                Some(slot) => self.load_bloom_filter(slot, id, family, filter).await,
                None => !context.has_disk_cache() || self.read_page(id, filter, 0).await.is_some(),
            };
        }
        // The SSD stores all partitions or none, so the last one stands for all.
        let count = segment.partitions.len();
        let fills_ram = slot.is_some()
            && !segment.has_paged_filters()
            && context.metadata_cache.has_free_space();
        for index in if fills_ram { 0 } else { count - 1 }..count {
            let key = self.get_partition_key(segment, index);
            if slot.is_some() && context.metadata_cache.get_shared::<Partition>(key).is_some() {
                continue;
            }
            is_cached &= self.load_cached_partition(segment, index, fills_ram).await;
        }
        is_cached
    }

    /// Returns whether the SSD holds partition `index`, and copies it to RAM if `fills_ram`.
    pub async fn load_cached_partition(
        &self,
        segment: &SegmentInfo,
        index: usize,
        fills_ram: bool,
    ) -> bool {
        let offset = segment.get_metadata_range(index).start;
        let frame = self.context.disk_cache.get_metadata(self.namespace, segment.id, offset).await;
        frame.is_some_and(|frame| self.decode_partition(segment, index, &frame, fills_ram).is_ok())
    }

    /// Loads all filters and indexes of `segment` with at most one GET: onto the SSD, and into RAM
    /// if `fills_ram`.
    pub async fn warm_metadata(
        &self,
        segment: &SegmentInfo,
        fills_ram: bool,
    ) -> Result<(), ReadError> {
        let (context, slot) = (&self.context, fills_ram.then(|| self.get_filter_slot(segment.id)));
        if self.load_cached_metadata(segment, slot.as_deref()).await
            || (!fills_ram && context.disk_cache.get_warmup_bytes(self.namespace) == 0)
        {
            return Ok(());
        }
        let range = segment.data_length..segment.get_metadata_end();
        let _memory = context.reserve_memory(2 * (range.end - range.start) as usize).await;
        let frames = self.fetch_frames(segment.id, range, Access::WARM_UP).await?;
        context.counters.warm_up_fetched_bytes_total.inc_by(frames.bytes.len() as u64);
        if let Some(slot) = &slot {
            self.fill_ram(segment, &frames, slot).await?;
        }
        let (disk_cache, blocks) = (&context.disk_cache, frames.list_metadata(segment));
        match self.is_replica.load(std::sync::atomic::Ordering::Relaxed) {
            true => disk_cache.write_standby_metadata(self.namespace, segment.id, &blocks).await,
            false => disk_cache.write_metadata(self.namespace, segment.id, &blocks).await,
        }
        Ok(())
    }

    /// Returns what limits the damage of `segment` within `partition`, if it is still readable.
    pub async fn load_damage_filter(
        &self,
        segment: &SegmentInfo,
        partition: Option<&Partition>,
        access: Access,
    ) -> Result<Option<DamageFilter>, ReadError> {
        if !segment.has_paged_filters() {
            return Ok(partition.map(|partition| partition.get_filter().clone().into()));
        }
        let mut pages = [Bytes::new(), Bytes::new()];
        for (family, filter) in segment.list_filters() {
            let verify = |bytes: &[u8]| {
                bytes.len() == filter.get_length()
                    && are_frames_intact(segment.id, filter.offset, bytes)
            };
            let result = self.load_metadata(segment.id, filter.get_range(), access, verify).await;
            pages[family as usize] = catch_damage(result)?.unwrap_or_default();
        }
        let is_readable = pages.iter().any(|pages| !pages.is_empty());
        Ok(is_readable.then(|| FilterCopy::new(segment, pages).into()))
    }
}
