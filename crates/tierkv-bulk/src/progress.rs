//! The progress of one phase of a long job, on standard error.

use indicatif::{ProgressBar, ProgressStyle};

/// Without a terminal, it prints a line for each tenth.
pub struct Progress {
    phase: &'static str,
    bar: ProgressBar,
    total: u64,
}

impl Progress {
    pub fn new(phase: &'static str, total: u64) -> Self {
        let style = ProgressStyle::with_template("{msg} {wide_bar} {percent}% ETA {eta}");
        let bar = ProgressBar::new(total).with_style(style.expect("the template is valid"));
        Self { phase, bar: bar.with_message(phase), total }
    }

    pub fn get_bar(&self) -> &ProgressBar {
        &self.bar
    }

    pub fn set_position(&self, position: u64) {
        self.advance_position(position.saturating_sub(self.bar.position()));
    }

    pub fn advance_position(&self, amount: u64) {
        let old_position = self.bar.position();
        self.bar.inc(amount);
        let [old_tenths, tenths] =
            [old_position, old_position + amount].map(|position| position * 10 / self.total.max(1));
        if self.bar.is_hidden() && tenths > old_tenths {
            eprintln!("{}: {tenths}0%", self.phase);
        }
    }
}

impl Drop for Progress {
    fn drop(&mut self) {
        self.bar.finish_and_clear();
    }
}
