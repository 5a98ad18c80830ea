//! The replica's part: caches the reported rows, and measures its misses with the sampled reads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_cache::Lookup;
use tierkv_format::checksum::compute_crc64;
use tierkv_format::{Key, NamespaceId, Position, RecordRef};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Reservation, TaskClass};
use tokio::time::sleep;

use super::message::{NewlyReadRow, ReadReport, SampledKey};
use crate::engine::Engine;
use crate::replica::Replica;

/// A row of a new segment waits for the SSD to admit that segment, for this many checks.
const ADMISSION_CHECK_COUNT: usize = 20;
const ADMISSION_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A miss counts unless the owner reports within this time that it has fetched the row too.
const OWNER_FETCH_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct ReportReceiver {
    engine: Arc<Engine>,
    namespace: NamespaceId,
    /// The number of samples at each position that are being looked up, or whose miss is not counted yet.
    unanswered_counts: Mutex<BTreeMap<Position, usize>>,
}

impl ReportReceiver {
    pub fn new(engine: Arc<Engine>, namespace: NamespaceId) -> Arc<Self> {
        Arc::new(Self { engine, namespace, unanswered_counts: Mutex::default() })
    }

    /// The memory of the feed, of which `reservation` is a part, bounds the tasks that it starts.
    pub fn handle_reads(
        self: &Arc<Self>,
        replica: &Arc<Replica>,
        ReadReport { samples, rows }: ReadReport,
        reservation: Reservation,
    ) {
        let (pin, memory) = (replica.pin_loads(), &self.engine.replicas.memory);
        if replica.get_tree().is_none()
            || memory.get_used_bytes() > memory.get_limit_bytes() / 4 * 3
        {
            return;
        }
        let positions = Vec::from_iter(samples.iter().map(|sample| sample.position));
        let mut unanswered = self.unanswered_counts.lock();
        positions.iter().for_each(|position| *unanswered.entry(*position).or_default() += 1);
        for record in rows.iter().filter(|row| row.is_fetched).filter_map(parse_record) {
            unanswered.remove(&record.get_position());
        }
        drop(unanswered);
        let (receiver, replica) = (self.clone(), replica.clone());
        self.engine.env.spawn_detached(TaskClass::Control, async move {
            // The samples precede the rows that their reads have made hot.
            let hits =
                join_all(samples.into_iter().map(|key| receiver.look_up_sample(&replica, key)))
                    .await;
            if replica.get_tree().is_some_and(|tree| tree.has_room_for_copy()) {
                receiver.cache_rows(rows).await;
            } else {
                drop(rows);
            }
            drop((pin, reservation, replica));
            receiver.count_misses(positions, hits).await;
        });
    }

    /// Returns whether the caches answer the sample.
    async fn look_up_sample(
        &self,
        replica: &Replica,
        SampledKey { position, bytes }: SampledKey,
    ) -> bool {
        let key = Key { position, bytes: &bytes };
        let is_in_ram = replica.get_rows().is_some_and(|rows| {
            let guard = self.engine.row_cache.pin();
            !matches!(rows.get_index().read(&guard).get_uncounted(key), Lookup::Missing)
        });
        let is_hit =
            is_in_ram || async { replica.get_tree()?.load_cached(key).await }.await.is_some();
        if is_hit {
            self.remove_sample(position);
        }
        is_hit
    }

    /// Returns false if the owner has fetched the row since the sample.
    fn remove_sample(&self, position: Position) -> bool {
        let mut counts = self.unanswered_counts.lock();
        let Some(count) = counts.remove(&position) else { return false };
        counts.extend((count > 1).then_some((position, count - 1)));
        true
    }

    async fn cache_rows(&self, mut rows: Vec<NewlyReadRow>) {
        let (disk_cache, namespace) = (&self.engine.tree_context.disk_cache, self.namespace);
        for _ in 0..ADMISSION_CHECK_COUNT {
            for row in rows.extract_if(.., |row| !disk_cache.is_removed(namespace, row.segment)) {
                if let Some(record) = parse_record(&row) {
                    record_probe("engine.standby_row_cached");
                    disk_cache.insert_standby_row(namespace, row.segment, record);
                }
            }
            if rows.is_empty() {
                return;
            }
            sleep(ADMISSION_CHECK_INTERVAL).await;
        }
    }

    async fn count_misses(&self, positions: Vec<Position>, hits: Vec<bool>) {
        if hits.contains(&false) {
            sleep(OWNER_FETCH_TIMEOUT).await;
        }
        let counters = &self.engine.counters;
        counters.standby_sampled_reads_total.inc_by(positions.len() as u64);
        let samples = positions.into_iter().zip(hits);
        let miss_count =
            samples.filter(|(position, is_hit)| !is_hit && self.remove_sample(*position)).count();
        counters.standby_sampled_misses_total.inc_by(miss_count as u64);
    }
}

fn parse_record(row: &NewlyReadRow) -> Option<RecordRef<'_>> {
    let (record, _) = RecordRef::parse(&row.record).ok()?;
    (compute_crc64(&row.record) == row.checksum).then_some(record)
}
