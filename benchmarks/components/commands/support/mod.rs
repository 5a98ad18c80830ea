//! The inputs and the timer that the benchmarks share.

use rand::Rng;
use rand::rngs::StdRng;
use rustix::time::{ClockId, clock_gettime};

/// The number of distinct requests: too many for the branch predictor to memorize.
pub const REQUEST_COUNT: usize = 4096;

/// Returns distinct 4-byte fields, as Feast generates them.
pub fn generate_fields(count: usize) -> Vec<Vec<u8>> {
    (1..=count as u32).map(|index| index.wrapping_mul(0x9e37_79b1).to_le_bytes().to_vec()).collect()
}

pub fn generate_value(random: &mut StdRng) -> Vec<u8> {
    (0..random.random_range(5..=24)).map(|_| random.random()).collect()
}

fn get_cpu_time_ns() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}

/// Prints the CPU time per operation in seven samples. One call of `run` is [`REQUEST_COUNT`] operations.
pub fn report_cpu_time(name: &str, mut run: impl FnMut()) {
    let mut samples = [(); 7].map(|()| {
        let (start_ns, mut call_count) = (get_cpu_time_ns(), 0);
        while get_cpu_time_ns() - start_ns < 5e7 {
            run();
            call_count += 1;
        }
        (get_cpu_time_ns() - start_ns) / (call_count * REQUEST_COUNT) as f64
    });
    samples.sort_by(f64::total_cmp);
    println!("{name:<52}{:>10.1} ns median ({:.1} to {:.1})", samples[3], samples[0], samples[6]);
}
