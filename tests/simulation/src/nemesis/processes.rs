//! Crashes, pauses, replacements and shutdowns.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tierkv_cluster::ExitPolicy;
use tierkv_runtime::instrument::record_probe;
use tierkv_store::Method;
use tokio::time::timeout;

use super::{FaultKind, Injection};
use crate::process::Process;

const BREAKPOINT_TIMEOUT: Duration = Duration::from_millis(500);
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(2);
const BREAKPOINT_REQUESTS: [(Method, &str); 8] = [
    (Method::Put, "/manifest/"),
    (Method::Put, "/manifest/"),
    (Method::Put, "/log/"),
    (Method::Put, "/table/"),
    (Method::Get, "/manifest/"),
    (Method::Get, "/table/"),
    (Method::List, "/log/"),
    (Method::Delete, ""),
];

impl Injection {
    pub(super) async fn run_process_fault(&mut self, kind: FaultKind, index: usize) {
        let Some(process) = self.world.find_process(index) else { return };
        if !self.active.lock().busy_nodes.insert(index) {
            return;
        }
        if kind == FaultKind::ShutDown {
            record_probe("fault.shutdown");
            self.stop.run_until_cancelled(self.world.shut_down_node(index)).await;
        } else {
            self.pause_at_random_point(&process).await;
        }
        match kind {
            FaultKind::Pause | FaultKind::PauseAndIsolate => {
                record_probe("fault.pause");
                if kind == FaultKind::PauseAndIsolate {
                    self.block_node(index);
                }
                self.hold_fault(50, 4000).await;
                process.resume();
                self.hold_fault_with_reads(process, 10, 1000).await;
            }
            FaultKind::Replace => self.replace_process(process).await,
            FaultKind::Forget => {
                self.world.kill_node(index);
                self.world.replace_disk(index);
                self.hold_fault(10, 1000).await;
                // Its challenge outlasts the faults of most runs, so their end does not cancel it.
                if self.world.forget_node(index, ExitPolicy::Presume).await {
                    record_probe("fault.forget");
                }
                self.hold_fault(500, 8000).await;
                self.world.start_node(index);
            }
            _ => {
                record_probe("fault.crash");
                self.world.kill_node(index);
                self.change_disk(index, kind == FaultKind::CrashWithDiskLoss);
                self.hold_fault(5, 3000).await;
                self.world.start_node(index);
            }
        }
        self.active.lock().busy_nodes.remove(&index);
    }

    /// Pauses `process` now, or at an await point shortly after a store request.
    async fn pause_at_random_point(&mut self, process: &Process) {
        if self.random.draw_flag(0.7) {
            let (method, key_contains) = self.random.choose(&BREAKPOINT_REQUESTS);
            let poll_count = self.random.draw_size(1, 40) as u32 - 1;
            let pause = process.set_breakpoint(method, key_contains, poll_count);
            if let Ok(Ok(())) = timeout(BREAKPOINT_TIMEOUT, pause).await {
                record_probe("fault.breakpoint");
            }
        }
        process.pause();
    }

    /// Keeps a copy of the disk of the dead node `index`. If `is_lost`, an earlier copy or an empty
    /// disk takes its place.
    fn change_disk(&mut self, index: usize, is_lost: bool) {
        let disk = self.world.machines[index].disk.lock().clone();
        let old_disk = self.active.lock().old_disks.insert(index, disk.take_snapshot());
        match old_disk.filter(|_| self.random.draw_flag(0.7)) {
            _ if !is_lost => {}
            Some(snapshot) => {
                record_probe("fault.old_disk");
                disk.restore_snapshot(snapshot);
            }
            None => {
                record_probe("fault.disk_loss");
                self.world.replace_disk(index);
            }
        }
    }

    pub(super) async fn interrupt_takeover(&mut self, index: usize) {
        let Some(owner) = self.world.find_process(index) else { return };
        if !self.active.lock().busy_nodes.insert(index) {
            return;
        }
        owner.pause();
        self.block_node(index);
        let poll_count = self.random.draw_size(1, 60) as u32 - 1;
        let (world, mut pauses) = (self.world.clone(), FuturesUnordered::new());
        for process in (0..world.machines.len()).filter_map(|index| world.find_process(index)) {
            if !self.active.lock().busy_nodes.contains(&process.node_index) {
                let pause = process.set_breakpoint(Method::Put, "/manifest/", poll_count);
                pauses.push(pause.map(|result| result.ok().map(|()| process)));
            }
        }
        let first_pause = self.stop.run_until_cancelled(timeout(TAKEOVER_TIMEOUT, pauses.next()));
        let claimant = first_pause.await.and_then(Result::ok).flatten().flatten();
        // Dropping a receiver disarms its breakpoint, unless that has just paused its process.
        while let Some(Some(process)) = pauses.next().now_or_never() {
            process.inspect(|process| process.resume());
        }
        drop(pauses);
        if let Some(claimant) = claimant {
            let claimant_index = claimant.node_index;
            if self.active.lock().busy_nodes.insert(claimant_index) {
                record_probe("fault.interrupted_takeover");
                let is_crash = self.random.draw_flag(0.5);
                if is_crash {
                    world.kill_node(claimant_index);
                }
                self.hold_fault(300, 3000).await;
                if is_crash {
                    world.start_node(claimant_index);
                }
                self.active.lock().busy_nodes.remove(&claimant_index);
            }
            claimant.resume();
            self.hold_fault_with_reads(claimant, 10, 500).await;
        }
        owner.resume();
        self.change_active_faults(|active, number| drop(active.blocked_links.remove(&number)));
        self.hold_fault_with_reads(owner, 10, 1000).await;
        self.active.lock().busy_nodes.remove(&index);
    }

    pub(super) async fn crash_all_nodes(&mut self) {
        let indexes: Vec<_> = (0..self.world.machines.len())
            .filter(|index| self.active.lock().busy_nodes.insert(*index))
            .collect();
        record_probe("fault.crash_all");
        let is_disk_lost = self.random.draw_flag(0.5);
        for &index in &indexes {
            self.world.kill_node(index);
            self.change_disk(index, is_disk_lost);
        }
        for index in indexes {
            self.hold_fault(1, 500).await;
            self.world.start_node(index);
            self.active.lock().busy_nodes.remove(&index);
        }
    }

    /// Starts a successor of the paused `process` on a new machine, and resumes `process` later.
    async fn replace_process(&mut self, process: Arc<Process>) {
        let (world, index) = (self.world.clone(), process.node_index);
        let _guard = world.machines[index].replacement_lock.lock().await;
        if process.get_node().is_none() {
            return process.resume();
        }
        record_probe("fault.replacement");
        world.has_replaced_machine.store(true, Ordering::Relaxed);
        world.replace_disk(index);
        world.start_node(index);
        self.hold_fault(200, 3000).await;
        if self.random.draw_flag(0.5) {
            self.cut_off_store(index);
        }
        process.resume();
        self.hold_fault_with_reads(process.clone(), 100, 2000).await;
        process.kill();
    }

    pub(super) async fn stall_tasks(&mut self) {
        record_probe("fault.task_stalls");
        self.world.scheduler.set_stall_probability(self.random.choose(&[0.003, 0.01, 0.05]));
        self.hold_fault(200, 3000).await;
        self.world.scheduler.set_stall_probability(0.0);
    }
}
