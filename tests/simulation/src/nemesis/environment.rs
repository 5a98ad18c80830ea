//! Faults of the store, the network, the disks and the clocks.

use std::time::Duration;

use tierkv_cache::DiskFaults;
use tierkv_cluster::NetworkFaults;
use tierkv_runtime::Clock;
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{Fault, FaultRule, Method};

use super::{ActiveFaults, FaultKind, Injection};
use crate::parameters::get_peer_address;
use crate::process::LinkFaults;

const HOUR_MS: usize = 3_600_000;

impl Injection {
    /// Applies `change`, and installs the resulting rules and links.
    pub(super) fn change_active_faults(&self, change: impl FnOnce(&mut ActiveFaults, u64)) {
        let (active, world) = (&mut *self.active.lock(), &self.world);
        change(active, self.number);
        let list_rules = |target| {
            let rules = active.store_rules.values().filter(move |(node, _)| *node == target);
            rules.map(|(_, rule)| rule.clone())
        };
        world.backend.set_faults(list_rules(None));
        for (index, machine) in world.machines.iter().enumerate() {
            machine.link.client.set_client_faults(list_rules(Some(index)));
        }
        world.network.heal();
        for &(source, destination) in active.blocked_links.values().flatten() {
            world.network.block_link(get_peer_address(source), get_peer_address(destination));
        }
    }

    fn add_store_rule(&self, node: Option<usize>, rule: FaultRule) {
        tracing::info!(?node, ?rule);
        self.change_active_faults(|active, number| {
            active.store_rules.insert(number, (node, rule));
        });
    }

    fn draw_outage_rule(&mut self) -> FaultRule {
        let delay = Fault::Latency(self.random.draw_duration(200, 2000));
        self.random.choose(&[Fault::Unavailable, Fault::Unavailable, Fault::Timeout, delay]).into()
    }

    pub(super) fn cut_off_store(&mut self, index: usize) {
        let rule = self.draw_outage_rule();
        self.add_store_rule(Some(index), rule);
    }

    pub(super) async fn run_store_fault(&mut self, kind: FaultKind, index: usize) {
        let random = &mut self.random;
        let (delay, is_acknowledged) = (random.draw_duration(10, 3000), random.draw_flag(0.5));
        let requests_per_second = random.draw_size(1, 20) as u32;
        let prefix_depth = random.choose(&[None, Some(0)]);
        let faults: &[Fault] = match kind {
            FaultKind::StoreErrors => &[
                Fault::Unavailable,
                Fault::Timeout,
                Fault::Denied,
                Fault::Conflict,
                Fault::Latency(delay),
                Fault::Throttle { requests_per_second, prefix_depth },
            ],
            FaultKind::AmbiguousWrites => &[Fault::LostAck, Fault::DelayedApply(delay)],
            FaultKind::DamagedUploads => {
                &[Fault::TornWrite { is_acknowledged }, Fault::FlipUpload { is_acknowledged }]
            }
            FaultKind::DamagedDownloads => &[Fault::FlipDownload, Fault::TruncateDownload],
            _ => &[],
        };
        if faults.is_empty() {
            let rule = self.draw_outage_rule();
            self.add_store_rule((kind == FaultKind::StoreCutOff).then_some(index), rule);
        } else {
            let mut rule = FaultRule::new(random.choose(faults))
                .with_key(random.choose(&["", "", "/manifest/", "/manifest/", "/log/", "/table/"]))
                .with_probability(random.choose(&[0.1, 0.3, 0.6, 1.0]));
            if kind == FaultKind::StoreErrors && random.draw_flag(0.5) {
                rule = rule.with_method(random.choose(&[Method::Get, Method::Put, Method::Delete]));
            }
            let node = random.draw_flag(0.3).then_some(index);
            self.add_store_rule(node, rule);
        }
        self.hold_fault(50, 3000).await;
    }

    pub(super) async fn send_wrong_replies(&mut self, fault: Fault, index: usize) {
        self.world.damage_oracle.start_wrong_replies();
        let key_contains = self.random.choose(&["", "/manifest/", "/log/", "/table/"]);
        let rule = FaultRule::new(fault)
            .with_key(key_contains)
            .with_probability(self.random.choose(&[0.3, 0.8, 1.0, 1.0]));
        let node = self.random.draw_flag(0.3).then_some(index);
        self.add_store_rule(node, rule);
        self.hold_fault(200, 3000).await;
    }

    /// Applies to one node, or to all.
    pub(super) async fn degrade_links(&mut self, kind: FaultKind, index: usize) {
        let mut faults = LinkFaults::default();
        if kind == FaultKind::DelayedReplies {
            faults.manifest_reply_delay = self.random.draw_duration(20, 2000);
        } else {
            faults.empty_manifest_probability = self.random.choose(&[0.2, 0.5, 0.9]);
        }
        let world = self.world.clone();
        let machines = match self.random.draw_flag(0.5) {
            true => &world.machines[index..=index],
            false => &world.machines[..],
        };
        machines.iter().for_each(|machine| *machine.link.faults.lock() = faults);
        self.hold_fault(200, 4000).await;
        machines.iter().for_each(|machine| *machine.link.faults.lock() = LinkFaults::default());
    }

    fn block_links(&self, mut is_blocked: impl FnMut(usize, usize) -> bool) {
        record_probe("fault.partition");
        let indexes = 0..self.world.machines.len();
        let pairs = indexes.clone().flat_map(|source| indexes.clone().map(move |to| (source, to)));
        let links: Vec<_> =
            pairs.filter(|&(source, to)| source != to && is_blocked(source, to)).collect();
        tracing::info!(?links, "blocked");
        self.change_active_faults(|active, number| {
            active.blocked_links.insert(number, links);
        });
    }

    /// Cuts node `index` off from its peers, and half of the time from the store too.
    pub(super) fn block_node(&mut self, index: usize) {
        self.block_links(|source, destination| source == index || destination == index);
        if self.random.draw_flag(0.5) {
            self.cut_off_store(index);
        }
    }

    pub(super) async fn isolate_node(&mut self, index: usize) {
        self.block_node(index);
        if let Some(process) = self.world.find_process(index) {
            self.hold_fault_with_reads(process, 200, 4000).await;
        }
    }

    pub(super) async fn partition_network(&mut self) {
        let (mask, has_two_sides) = (self.random.draw_seed(), self.random.draw_flag(0.5));
        self.block_links(|source, destination| match has_two_sides {
            true => (mask >> source ^ mask >> destination) & 1 == 1,
            false => mask >> (source * 8 + destination) & 1 == 1,
        });
        self.hold_fault(200, 4000).await;
    }

    pub(super) async fn degrade_network(&mut self) {
        record_probe("fault.lossy_network");
        self.world.network.set_faults(NetworkFaults {
            latency: Duration::ZERO,
            jitter: self.random.draw_duration(1, 1500),
            loss_probability: self.random.choose(&[0.0, 0.1, 0.5]),
            duplicate_probability: self.random.choose(&[0.0, 0.2, 1.0]),
            bit_flip_probability: self.random.choose(&[0.0, 0.1]),
        });
        self.hold_fault(200, 3000).await;
        self.world.network.set_faults(self.world.get_healthy_network());
    }

    pub(super) async fn degrade_disk(&mut self, index: usize) {
        record_probe("fault.disk_errors");
        let (disk, random) = (self.world.machines[index].disk.lock().clone(), &mut self.random);
        (0..random.draw(0..8)).for_each(|_| disk.corrupt_random_bit());
        disk.set_faults(DiskFaults {
            latency: Duration::from_millis(random.choose(&[0, 0, 5, 300])),
            error_probability: random.choose(&[0.0, 0.1, 1.0]),
            bit_flip_probability: random.choose(&[0.0, 0.3]),
            torn_write_probability: random.choose(&[0.0, 0.3]),
            capacity_bytes: random.draw_flag(0.2).then(|| disk.get_used_bytes()),
            ..DiskFaults::default()
        });
        self.hold_fault(200, 3000).await;
        disk.set_faults(DiskFaults::default());
    }

    pub(super) async fn stall_disk(&mut self, index: usize) {
        record_probe("fault.disk_stall");
        let duration = Duration::from_millis(self.random.choose(&[100, 500, 2000, 12_000]));
        self.world.machines[index].disk.lock().start_stall(duration);
        tokio::time::sleep(duration).await;
    }

    pub(super) async fn disturb_clock(&mut self, kind: FaultKind, index: usize) {
        let clock = self.world.machines[index].clock.clone();
        if kind == FaultKind::ClockFreeze {
            record_probe("fault.clock_freeze");
            let now_ms = clock.get_unix_ms();
            *clock.frozen_ms.lock() = Some(now_ms);
            self.hold_fault(500, 8000).await;
            *clock.frozen_ms.lock() = None;
        } else {
            record_probe("fault.clock_jump");
            let jump_ms = self.random.draw_size(100, HOUR_MS) as i64 * self.random.choose(&[-1, 1]);
            tracing::info!(jump_ms);
            *clock.offset_ms.lock() += jump_ms;
            self.hold_fault(500, 8000).await;
            *clock.offset_ms.lock() -= jump_ms;
        }
    }

    pub(super) fn damage_segment(&mut self) {
        let (world, keys) = (&self.world, self.world.monitor.list_live_keys());
        let key = if keys.is_empty() { return } else { self.random.choose(&keys) };
        let Some(object) = world.backend.read_object(&key) else { return };
        record_probe("fault.damaged_segment");
        tracing::info!(key, "damaged");
        world.monitor.record_damage(&key);
        if self.random.draw_flag(0.3) {
            world.backend.remove_object(&key);
        } else {
            world.backend.corrupt_object(&key, self.random.draw(0..object.bytes.len()));
        }
    }
}
