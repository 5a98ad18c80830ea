//! The disk roofline: the latency of fetches that consist of nothing but their disk reads.
//!
//! It takes turns with the generator's fetches while the writes continue, so both meet the same
//! interference from the nodes' writes and from the host. See `journal/ssd-fetch-latency.md`.

mod reader;
mod trial;

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::Duration;

use anyhow::ensure;
use rand::{Rng, RngCore};
use rand_distr::Exp1;
use serde::Serialize;

use self::reader::{PAGE_BYTES, PlannedRead, Reader};
use self::trial::ReadCounts;
pub use self::trial::RooflineRatios;
use super::deployment::Deployment;
use super::options::MachineOptions;
use super::scratch_directory::ScratchDirectory;
use crate::options::SizeRange;
use crate::statistics::{Latency, LatencyHistogram};
use crate::time_slots::{SLOT_DURATION, find_roofline_slot, read_monotonic_clock};
use tierkv_testkit::process::pin_current_thread;

const FILE_BYTES: usize = 1 << 20;
const MAX_FILE_COUNT: usize = 512;
/// No read starts this close to either end of a slot, so that the nodes' reads overlap none.
const GUARD_DURATION: Duration = Duration::from_millis(25);

/// The generator's fetches, which the roofline imitates.
pub struct FetchPattern {
    pub rows_per_second: f64,
    pub width: SizeRange,
    pub row_bytes: usize,
}

#[derive(Serialize)]
pub struct RooflineResult {
    pub fetches: usize,
    /// The mean. It follows the rows that the nodes read from their SSDs for a fetch.
    pub disk_reads_per_fetch: f64,
    pub fetch_latency: Latency,
}

pub struct Roofline {
    pattern: FetchPattern,
    files: Vec<File>,
    /// One for each node, with the CPU of its thread.
    readers: Vec<(Reader, usize)>,
    _directory: ScratchDirectory,
}

fn create_data_file(path: &Path) -> io::Result<File> {
    let (mut file, mut bytes) = (File::create(path)?, vec![0; FILE_BYTES]);
    rand::rng().fill_bytes(&mut bytes);
    file.write_all(&bytes)?;
    file.sync_all()?;
    File::options().read(true).custom_flags(libc::O_DIRECT | libc::O_NOATIME).open(path)
}

impl Roofline {
    /// Writes files of `byte_count` in all, up to 512 MiB. Its threads share the generator's CPUs.
    pub fn create(
        machine: &MachineOptions,
        deployment: &Deployment,
        byte_count: usize,
        pattern: FetchPattern,
    ) -> anyhow::Result<Self> {
        let cpus = deployment.cpus.generator.iter().copied().cycle().take(machine.nodes.into());
        ensure!(pattern.row_bytes < FILE_BYTES, "rows have {} bytes on average", pattern.row_bytes);
        let max_page_count = pattern.row_bytes.div_ceil(PAGE_BYTES) + 1;
        let readers = cpus.map(|cpu| Ok((Reader::new(max_page_count)?, cpu)));
        let readers = readers.collect::<io::Result<_>>()?;
        let directory = ScratchDirectory::create(&machine.disk_dir)?;
        let files = (0..(byte_count / FILE_BYTES).clamp(1, MAX_FILE_COUNT))
            .map(|index| create_data_file(&directory.path().join(index.to_string())))
            .collect::<io::Result<_>>()?;
        Ok(Self { pattern, files, readers, _directory: directory })
    }

    /// Reads in each of its slots that ends within `duration`, and returns `None` if there was none.
    fn measure_latency(
        &mut self,
        duration: Duration,
        count_reads: impl Fn() -> ReadCounts,
    ) -> io::Result<Option<RooflineResult>> {
        let (mut counts, start_time) = (count_reads(), read_monotonic_clock());
        let (mut histogram, mut fetch_count, mut read_count) = (LatencyHistogram::default(), 0, 0);
        let mut slot = find_roofline_slot(start_time + SLOT_DURATION);
        while slot.end <= start_time + duration {
            std::thread::sleep(slot.start.saturating_sub(read_monotonic_clock()) + GUARD_DURATION);
            // Only the preceding slot counts, because the share falls while the RAM caches warm.
            let earlier_counts = std::mem::replace(&mut counts, count_reads());
            let hit_share = counts.compute_disk_share(earlier_counts);
            let times = read_monotonic_clock() + GUARD_DURATION..slot.end - GUARD_DURATION;
            let (planned_count, plans) = self.plan_reads(times, hit_share);
            for latency in self.run_reads(planned_count, &plans)? {
                histogram.record_latency(latency.as_nanos() as u64);
            }
            fetch_count += planned_count;
            read_count += plans.iter().map(Vec::len).sum::<usize>();
            slot = find_roofline_slot(slot.end);
        }
        Ok((read_count > 0).then(|| RooflineResult {
            fetches: fetch_count,
            disk_reads_per_fetch: read_count as f64 / fetch_count as f64,
            fetch_latency: histogram.summarize(),
        }))
    }

    /// Returns the number of Poisson arrivals in `times`, and each node's reads for them. A row starts
    /// at any byte, and its read covers whole pages.
    fn plan_reads(&self, times: Range<Duration>, hit_share: f64) -> (usize, Vec<Vec<PlannedRead>>) {
        let FetchPattern { rows_per_second, width, row_bytes } = self.pattern;
        let (mut random, mut plans) = (rand::rng(), vec![Vec::new(); self.readers.len()]);
        let (mut start_time, mut fetch_index) = (times.start, 0);
        loop {
            let gap_s = random.sample::<f64, _>(Exp1) * width.get_mean() / rows_per_second;
            start_time += Duration::from_secs_f64(gap_s);
            if start_time >= times.end {
                return (fetch_index, plans);
            }
            for _ in 0..random.random_range(width.min..=width.max) {
                if random.random::<f64>() < hit_share {
                    let offset = random.random_range(0..FILE_BYTES - row_bytes);
                    plans[random.random_range(0..self.readers.len())].push(PlannedRead {
                        fetch_index,
                        start_time,
                        file_index: random.random_range(0..self.files.len()),
                        pages: offset / PAGE_BYTES..(offset + row_bytes).div_ceil(PAGE_BYTES),
                    });
                }
            }
            fetch_index += 1;
        }
    }

    /// Returns the time from each fetch's intended start to the completion of its last read.
    fn run_reads(
        &mut self,
        fetch_count: usize,
        plans: &[Vec<PlannedRead>],
    ) -> io::Result<Vec<Duration>> {
        let (files, mut fetch_latencies) = (&self.files, vec![Duration::ZERO; fetch_count]);
        std::thread::scope(|scope| {
            let threads = self.readers.iter_mut().zip(plans).map(|((reader, cpu), reads)| {
                scope.spawn(move || {
                    pin_current_thread(&[*cpu])?;
                    reader.run_reads(files, reads)
                })
            });
            for (thread, reads) in Vec::from_iter(threads).into_iter().zip(plans) {
                let latencies = thread.join().expect("a roofline thread panicked")?;
                for (read, latency) in reads.iter().zip(latencies) {
                    let fetch_latency = &mut fetch_latencies[read.fetch_index];
                    *fetch_latency = latency.max(*fetch_latency);
                }
            }
            Ok(fetch_latencies)
        })
    }
}
