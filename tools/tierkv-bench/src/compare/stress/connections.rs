//! The memory of a node whose connections all fetch at once.

use super::{Deployment, Figures, StressArgs, create_fetch_traffic, create_loaded_generator};
use crate::options::TrafficOptions;
use crate::topology::{Topology, TopologyWatcher};

/// It leaves room for status requests below the default `max_connections`.
const CONNECTION_COUNT: u32 = 9990;
const MIB: f64 = (1 << 20) as f64;

pub fn run_scenario(deployment: &Deployment, args: &StressArgs) -> anyhow::Result<Figures> {
    let mut generator = create_loaded_generator(deployment, CONNECTION_COUNT)?;
    let topology = generator.topology.get_topology();
    if topology.has_endpoints {
        let first_endpoint = Topology::from_endpoints(vec![topology.nodes[0]]);
        generator.topology = TopologyWatcher::create_fixed(first_endpoint);
    }
    let read_concurrency = Some(CONNECTION_COUNT);
    let traffic = TrafficOptions { read_concurrency, ..create_fetch_traffic(args.duration) };
    let report = generator.run_traffic(&traffic, &mut |_| {})?;
    report.check_answers()?;
    let mut figures = Figures::from([
        ("fetches", report.total.counts.fetches as f64),
        ("failed_fetches", report.total.counts.failed_fetches as f64),
    ]);
    let mut peak_kib = None;
    for pid in deployment.list_server_ids() {
        let status = procfs::process::Process::new(pid.as_raw_pid())?.status()?;
        peak_kib = peak_kib.max(status.vmhwm);
    }
    if let Some(peak_kib) = peak_kib {
        let limit_bytes = args.machine.total_memory.0 as f64 / f64::from(args.machine.nodes);
        figures.insert("memory_limit_mib", limit_bytes / MIB);
        figures.insert("peak_memory_mib", (peak_kib << 10) as f64 / MIB);
    }
    Ok(figures)
}
