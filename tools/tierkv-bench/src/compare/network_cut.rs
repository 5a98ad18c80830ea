//! Cuts a process off from its peers with nftables.

use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{Context, ensure};
use procfs::process::{FDTarget, Process};
use rustix::process::Pid;

/// Drops the loopback packets of the sockets that a process had at the start, until it is dropped.
pub struct NetworkCut {
    table_name: String,
}

fn run_nft(script: &str) -> anyhow::Result<()> {
    let output = Command::new("nft").arg(script).output().context("cannot run nft")?;
    ensure!(output.status.success(), "nft failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}

impl NetworkCut {
    /// The connections of process `id` to `store_url` stay usable.
    pub fn start(id: Pid, store_url: &str) -> anyhow::Result<Self> {
        let files = Process::new(id.as_raw_pid())?.fd()?.flatten();
        let inodes = BTreeSet::from_iter(files.filter_map(|file| match file.target {
            FDTarget::Socket(inode) => Some(inode),
            _ => None,
        }));
        let tcp_sockets = procfs::net::tcp()?
            .into_iter()
            .filter(|socket| !store_url.ends_with(&socket.remote_address.to_string()))
            .map(|socket| ("tcp", socket.inode, socket.local_address.port()));
        let udp_sockets = procfs::net::udp()?
            .into_iter()
            .map(|socket| ("udp", socket.inode, socket.local_address.port()));
        let sockets = tcp_sockets.chain(udp_sockets).filter(|socket| inodes.contains(&socket.1));
        let ports = sockets.map(|(protocol, _, port)| format!("{protocol} . {port}"));
        let ports = Vec::from_iter(BTreeSet::from_iter(ports)).join(", ");
        let table_name = format!("tierkv_bench_{}", id.as_raw_pid());
        // In the input hook, the sender gets no error.
        run_nft(&format!(
            "table ip {table_name} {{ chain input {{ type filter hook input priority 0; \
             iif lo meta l4proto . th sport {{ {ports} }} drop; \
             iif lo meta l4proto . th dport {{ {ports} }} drop; }}; }}"
        ))?;
        Ok(Self { table_name })
    }
}

impl Drop for NetworkCut {
    fn drop(&mut self) {
        if let Err(error) = run_nft(&format!("delete table ip {}", self.table_name)) {
            eprintln!("cannot delete the nftables table {}: {error}", self.table_name);
        }
    }
}
