//! Log-normal request latency.

use std::time::Duration;

use rand::Rng;
use rand_distr::StandardNormal;

use crate::request::RequestClass;

/// The distribution of the time before a request takes effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum LatencyProfile {
    /// No added latency
    None,
    /// S3 Standard: median/p99 of 30/150 ms for PUT and 20/100 ms for other requests
    S3,
    /// S3 Express One Zone: 7/20 ms and 4/12 ms
    Express,
    /// A slow S3 Standard: 100/500 ms and 60/300 ms
    Slow,
}

impl LatencyProfile {
    pub(crate) fn draw_latency(self, class: RequestClass, random: &mut impl Rng) -> Duration {
        const STANDARD_NORMAL_P99: f64 = 2.326_348;
        let (median_ms, p99_ms): (f64, f64) = match (self, class == RequestClass::Put) {
            (Self::None, _) => return Duration::ZERO,
            (Self::S3, true) => (30.0, 150.0),
            (Self::S3, false) => (20.0, 100.0),
            (Self::Express, true) => (7.0, 20.0),
            (Self::Express, false) => (4.0, 12.0),
            (Self::Slow, true) => (100.0, 500.0),
            (Self::Slow, false) => (60.0, 300.0),
        };
        let deviation: f64 = random.sample(StandardNormal);
        let latency_ms = median_ms * (p99_ms / median_ms).powf(deviation / STANDARD_NORMAL_P99);
        Duration::from_secs_f64(latency_ms / 1000.0)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn s3_profile_has_the_documented_percentiles() {
        let mut random = StdRng::seed_from_u64(1);
        for (class, median_ms, p99_ms) in
            [(RequestClass::Put, 30.0, 150.0), (RequestClass::Get, 20.0, 100.0)]
        {
            let mut samples: Vec<Duration> =
                (0..100_000).map(|_| LatencyProfile::S3.draw_latency(class, &mut random)).collect();
            samples.sort();
            for (index, expected_ms) in [(50_000, median_ms), (99_000, p99_ms)] {
                let ratio = samples[index].as_secs_f64() * 1000.0 / expected_ms;
                assert!((0.97..1.03).contains(&ratio), "{class:?} sample {index}: ratio {ratio}");
            }
        }
    }
}
