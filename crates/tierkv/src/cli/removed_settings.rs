//! Settings of earlier releases. Ignoring one would silently change what its user relies on.

use anyhow::{Result, bail};

/// Each key with its upgrade step.
pub const REMOVED_SETTINGS: &[(&str, &str)] = &[
    ("read_lease", "delete it; every read is now confirmed"),
    (
        "replica_listen",
        "delete it, turn off the clients' replica reads, and give reads a client of their own",
    ),
    (
        "topology_reload_timeout",
        "delete it, and move cluster clients that write to the endpoint or the shard port",
    ),
];

/// Fails with the upgrade step if `key` names a removed setting.
pub fn refuse_removed_setting(key: &str) -> Result<()> {
    match REMOVED_SETTINGS.iter().find(|(removed_key, _)| *removed_key == key) {
        Some((_, step)) => bail!("the setting {key} was removed; to upgrade, {step}"),
        None => Ok(()),
    }
}
