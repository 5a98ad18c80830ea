//! Divides a node's SSD and downloads among its namespaces. The order is: hot rows of owned
//! namespaces, hot rows of standby namespaces, other owned rows, other standby rows.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cache::{COLD_HEAT, DiskUsage, MAX_HEAT, READ_HEAT};
use tierkv_format::NamespaceId;
use tierkv_runtime::MemoryPool;
use tierkv_runtime::define_statistics;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::WarmUpRole;
use crate::context::TreeContext;
use crate::tree::Tree;

/// A row's entries in the position list and the filter.
const ROW_OVERHEAD_BYTES: u64 = 16;
/// Rows that are not hot are loaded only up to this share of the SSD.
const SPARE_LIMIT_SHARE: f64 = 0.85;
/// The share of the SSD that the hot rows of owned namespaces can keep.
const OWNED_LIMIT_SHARE: f64 = 0.9;
/// The share of a namespace that counts as hot at least, which makes room for its newest runs.
const MIN_HOT_SHARE: f64 = 1.0 / 64.0;
/// The share of what hot rows leave of a budget that the newest runs may take.
const RECENT_SHARE: f64 = 0.25;
/// A standby's sweeps download its namespaces at most once in this time, and at most at this rate.
const MIN_SWEEP_CYCLE_SECONDS: f64 = 120.0;
const MAX_SWEEP_BYTES_PER_SECOND: f64 = 32e6;
/// A standby with room for less of the hot rows is partial.
const MAX_PARTIAL_SHARE: f64 = 0.75;
/// The shortest cycle of a partial standby, whose sweeps only exchange some hot rows for others.
const MIN_PARTIAL_SWEEP_CYCLE_SECONDS: f64 = 3600.0;
/// A load takes one permit for each multiple of this size.
const PERMIT_BYTES: u64 = 6 << 20;
pub(super) const URGENT_PERMIT_COUNT: usize = 64;
const DEFERRABLE_PERMIT_COUNT: usize = 24;
/// With few loads at once, they overshoot a limit of space only slightly.
const MIN_DEFERRABLE_LOAD_PERMIT_COUNT: u64 = 4;

const HOT_LEVEL_COUNT: usize = (MAX_HEAT - COLD_HEAT) as usize + 1;

/// The SSD space that one namespace can use.
#[derive(Clone, Copy)]
struct Demand {
    is_standby: bool,
    /// The rows that its summaries name, from [`COLD_HEAT`] up.
    level_bytes: [f64; HOT_LEVEL_COUNT],
    total_bytes: f64,
}

impl Demand {
    fn get_hot_bytes(&self) -> f64 {
        self.level_bytes.iter().sum::<f64>().max(self.total_bytes * MIN_HOT_SHARE)
    }
}

/// A demand counts until its registration is dropped or replaced.
pub(super) struct Registration {
    pub role: WarmUpRole,
    demand: Demand,
    is_complete: AtomicBool,
}

impl Registration {
    pub fn is_complete(&self) -> bool {
        self.is_complete.load(Relaxed)
    }

    pub fn set_complete(&self, is_complete: bool) {
        self.is_complete.store(is_complete, Relaxed);
    }
}

/// Sums over the owned, or over the standby namespaces.
#[derive(Clone, Copy, Default)]
struct DemandTotal {
    hot_bytes: f64,
    total_bytes: f64,
    namespace_count: usize,
    complete_count: usize,
}

/// Which rows of one namespace are loaded.
#[derive(Clone, Copy, Debug)]
pub(super) struct Plan {
    pub includes_all_rows: bool,
    /// `budget_bytes` is much too small for all hot rows.
    pub is_partial: bool,
    pub min_heat: u8,
    pub budget_bytes: u64,
    /// The expected share of a segment's bytes that has at least `min_heat`.
    pub loaded_share: f64,
    /// The size of the newest runs that are loaded whole: their rows may have become hot after the
    /// last summary.
    pub recent_bytes: u64,
    /// How long a standby's sweeps pause after they have downloaded the whole namespace.
    pub sweep_cycle: Duration,
}

impl Plan {
    fn new(demand: Demand, [owned, standby]: [DemandTotal; 2], usage: &DiskUsage) -> Self {
        let capacity_bytes = usage.capacity_bytes as f64;
        let (space_bytes, competing_bytes, standby_bytes) = match demand.is_standby {
            true => (usage.get_warmup_bytes(false) as f64, standby.hot_bytes, standby.total_bytes),
            false => (capacity_bytes * OWNED_LIMIT_SHARE, owned.hot_bytes, standby.hot_bytes),
        };
        let budget_bytes = space_bytes * demand.get_hot_bytes() / competing_bytes.max(1.0);
        // The level that exhausts the budget is included. A standby then holds some segments whole and
        // others not at all, so it downloads in proportion to what it keeps.
        let exhausts_budget = |heat: &u8| {
            demand.level_bytes[usize::from(heat - COLD_HEAT)..].iter().sum::<f64>() > budget_bytes
        };
        let max_heat = if demand.is_standby { MAX_HEAT } else { READ_HEAT };
        let cycle_seconds = standby.total_bytes / MAX_SWEEP_BYTES_PER_SECOND;
        let is_partial = demand.get_hot_bytes() * MAX_PARTIAL_SHARE > budget_bytes;
        let min_cycle_seconds = match is_partial {
            true => MIN_PARTIAL_SWEEP_CYCLE_SECONDS,
            false => MIN_SWEEP_CYCLE_SECONDS,
        };
        let min_heat = (COLD_HEAT..=max_heat).rev().find(exhausts_budget).unwrap_or(COLD_HEAT);
        let loaded_bytes: f64 =
            demand.level_bytes[usize::from(min_heat - COLD_HEAT)..].iter().sum();
        Self {
            includes_all_rows: owned.total_bytes + standby_bytes
                <= capacity_bytes * SPARE_LIMIT_SHARE,
            is_partial,
            min_heat,
            loaded_share: (loaded_bytes / demand.total_bytes).min(1.0),
            budget_bytes: budget_bytes as u64,
            recent_bytes: ((budget_bytes - demand.get_hot_bytes()) * RECENT_SHARE) as u64,
            sweep_cycle: Duration::from_secs_f64(cycle_seconds.max(min_cycle_seconds)),
        }
    }
}

define_statistics! {
    pub struct WarmUpStatistics {
        /// Owned and incoming namespaces whose hot rows are still being loaded.
        warming_namespaces: usize => Gauge,
        /// Standby namespaces whose hot rows were all on the SSD at their last refresh.
        warm_standby_namespaces: usize => Gauge,
        /// Standby namespaces that lack some of their hot rows.
        partial_standby_namespaces: usize => Gauge,
        /// The estimated size of the hot rows of all standby namespaces.
        standby_hot_set_bytes: u64 => Gauge,
    }
}

/// What the warm-ups of one node share.
pub(crate) struct WarmUpRegistry {
    registrations: Mutex<BTreeMap<NamespaceId, Weak<Registration>>>,
    /// Each running step of an owner or a successor holds a clone.
    urgent_step_token: Arc<()>,
    urgent_permits: Semaphore,
    deferrable_permits: Semaphore,
    /// Counts the bytes of the segments that are being loaded into spare space.
    pub(super) spare_loads: MemoryPool,
    /// Counts the expected bytes of the hot rows that standbys are downloading.
    pub(super) standby_loads: MemoryPool,
}

impl Default for WarmUpRegistry {
    fn default() -> Self {
        Self {
            registrations: Mutex::default(),
            urgent_step_token: Arc::default(),
            urgent_permits: Semaphore::new(URGENT_PERMIT_COUNT),
            deferrable_permits: Semaphore::new(DEFERRABLE_PERMIT_COUNT),
            spare_loads: MemoryPool::new(0),
            standby_loads: MemoryPool::new(0),
        }
    }
}

impl WarmUpRegistry {
    fn sum_demands(&self) -> [DemandTotal; 2] {
        let mut totals = [DemandTotal::default(); 2];
        for registration in self.registrations.lock().values().filter_map(Weak::upgrade) {
            let total = &mut totals[usize::from(registration.demand.is_standby)];
            total.hot_bytes += registration.demand.get_hot_bytes();
            total.total_bytes += registration.demand.total_bytes;
            total.namespace_count += 1;
            total.complete_count += usize::from(registration.is_complete());
        }
        totals
    }

    pub fn count_owned_namespaces(&self) -> usize {
        self.sum_demands()[0].namespace_count
    }

    pub(super) fn start_step(&self, role: WarmUpRole) -> Option<Arc<()>> {
        (role != WarmUpRole::Standby).then(|| self.urgent_step_token.clone())
    }

    pub(super) fn has_urgent_step(&self) -> bool {
        Arc::strong_count(&self.urgent_step_token) > 1
    }

    pub(super) async fn acquire_permit(
        &self,
        is_urgent: bool,
        byte_count: u64,
    ) -> SemaphorePermit<'_> {
        let permits = if is_urgent { &self.urgent_permits } else { &self.deferrable_permits };
        let min_count =
            if is_urgent || byte_count == 0 { 1 } else { MIN_DEFERRABLE_LOAD_PERMIT_COUNT };
        let count =
            byte_count.div_ceil(PERMIT_BYTES).clamp(min_count, DEFERRABLE_PERMIT_COUNT as u64);
        permits.acquire_many(count as u32).await.expect("the semaphore is never closed")
    }
}

impl TreeContext {
    pub(super) fn create_plan(&self, registration: &Registration) -> Plan {
        Plan::new(registration.demand, self.warm_ups.sum_demands(), &self.disk_cache.get_usage())
    }

    /// Returns whether space remains after the hot rows of all owned and standby namespaces.
    pub(super) fn has_spare_space(&self) -> bool {
        let (usage, [_, standby]) = (self.disk_cache.get_usage(), self.warm_ups.sum_demands());
        let standby_bytes =
            usage.standby.file_bytes.saturating_sub(usage.standby.get_garbage_bytes());
        let owned_bytes =
            (usage.owned.file_bytes + self.warm_ups.spare_loads.get_used_bytes()) as f64;
        usage.get_free_bytes() > 0
            && owned_bytes + standby.hot_bytes.max(standby_bytes as f64)
                < usage.capacity_bytes as f64 * SPARE_LIMIT_SHARE
    }

    pub fn get_warm_up_statistics(&self) -> WarmUpStatistics {
        let [owned, standby] = self.warm_ups.sum_demands();
        WarmUpStatistics {
            warming_namespaces: owned.namespace_count - owned.complete_count,
            warm_standby_namespaces: standby.complete_count,
            partial_standby_namespaces: standby.namespace_count - standby.complete_count,
            standby_hot_set_bytes: standby.hot_bytes as u64,
        }
    }
}

impl Tree {
    /// Replaces the namespace's demand by that of this version.
    pub(super) fn register_demand(&self, role: WarmUpRole) -> Arc<Registration> {
        let record_count = self.get_shape().record_count.max(1) as f64;
        let row_bytes = self.get_record_bytes() as f64 / record_count + ROW_OVERHEAD_BYTES as f64;
        let level_bytes = std::array::from_fn(|index| {
            let counts = self.heat.infos.iter().filter_map(|info| info.row_counts.get(index));
            counts.map(|count| *count as f64 * row_bytes).sum()
        });
        let is_standby = role == WarmUpRole::Standby;
        let demand = Demand { is_standby, level_bytes, total_bytes: record_count * row_bytes };
        let mut progress = self.source.warm_up.lock();
        let previous = progress.registration.take();
        if previous.as_ref().is_some_and(|previous| previous.role != role) {
            *progress = Default::default();
        }
        let is_complete = is_standby && previous.is_some_and(|previous| previous.is_complete());
        let registration = Arc::new(Registration { role, demand, is_complete: is_complete.into() });
        let mut registrations = self.source.context.warm_ups.registrations.lock();
        let entry = registrations.entry(self.source.namespace).or_default();
        // A step for another role may outlast the takeover.
        if role == WarmUpRole::Owner
            || entry.upgrade().is_none_or(|old| old.role != WarmUpRole::Owner)
        {
            *entry = Arc::downgrade(&registration);
        }
        progress.registration.insert(registration).clone()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TERABYTE: f64 = 1e12;

    /// The node owns 7.5 TB, of which 2 TB are hot and cached, and is standby for as much.
    fn create_reference_plan(is_standby: bool, capacity_terabytes: f64) -> Plan {
        let (hot_bytes, total_bytes) = (2.0 * TERABYTE, 7.5 * TERABYTE);
        let demand = Demand { is_standby, level_bytes: [hot_bytes / 4.0; 4], total_bytes };
        let total = DemandTotal { hot_bytes, total_bytes, ..DemandTotal::default() };
        let capacity_bytes = (capacity_terabytes * TERABYTE) as usize;
        let mut usage = DiskUsage { capacity_bytes, ..DiskUsage::default() };
        usage.owned.file_bytes = hot_bytes as usize;
        Plan::new(demand, [total; 2], &usage)
    }

    #[test]
    fn space_goes_to_owned_hot_rows_then_standby_hot_rows_then_other_rows() {
        let describe_plans = |capacity_terabytes| {
            [false, true]
                .map(|is_standby| create_reference_plan(is_standby, capacity_terabytes))
                .map(|plan| (plan.min_heat, plan.includes_all_rows))
        };
        assert_eq!(describe_plans(1.0), [(READ_HEAT, false), (MAX_HEAT, false)]);
        assert_eq!(describe_plans(3.0), [(COLD_HEAT, false), (MAX_HEAT - 1, false)]);
        assert_eq!(describe_plans(5.0), [(COLD_HEAT, false); 2]);
        assert_eq!(describe_plans(12.0), [(COLD_HEAT, true), (COLD_HEAT, false)]);
        assert_eq!(describe_plans(18.0), [(COLD_HEAT, true); 2]);
        assert_eq!(create_reference_plan(true, 2.0).budget_bytes, 0);
        assert!(create_reference_plan(true, 5.0).budget_bytes as f64 > 2.0 * TERABYTE);
    }
}
