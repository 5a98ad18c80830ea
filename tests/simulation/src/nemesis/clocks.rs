//! Clock errors that several nodes share, and errors of the store's clock.

use tierkv_runtime::instrument::record_probe;

use super::Injection;

const YEAR_MS: usize = 365 * 86_400_000;

impl Injection {
    fn draw_jump_ms(&mut self) -> i64 {
        let jump_ms = self.random.draw_size(100, YEAR_MS) as i64 * self.random.choose(&[-1, 1]);
        tracing::info!(jump_ms);
        jump_ms
    }

    pub(super) async fn shift_many_clocks(&mut self) {
        record_probe("fault.correlated_clock_jump");
        let (world, jump_ms) = (self.world.clone(), self.draw_jump_ms());
        let machines: Vec<_> =
            world.machines.iter().filter(|_| self.random.draw_flag(0.8)).collect();
        machines.iter().for_each(|machine| *machine.clock.offset_ms.lock() += jump_ms);
        if self.random.draw_flag(0.3) {
            self.crash_all_nodes().await;
        }
        self.hold_fault(500, 8000).await;
        machines.iter().for_each(|machine| *machine.clock.offset_ms.lock() -= jump_ms);
    }

    pub(super) async fn shift_store_clock(&mut self) {
        record_probe("fault.store_clock_jump");
        let jump_ms = self.draw_jump_ms();
        self.world.backend.set_clock_offset_ms(jump_ms);
        self.hold_fault(500, 8000).await;
        self.world.backend.set_clock_offset_ms(0);
    }
}
