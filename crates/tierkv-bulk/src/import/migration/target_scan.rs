//! Listing the keys of a tierkv cluster.
//!
//! A cursor is a position in the keyspace, and only the current owner of its slot answers. So a scan
//! continues through moves and failovers, and lists each key once.

use std::ops::Range;

use anyhow::{Context, Result};
use tierkv_commands::scan_cursor::{decode_cursor, encode_cursor};
use tierkv_format::key::{get_position_slot, get_slot_positions};
use tierkv_format::{Position, SLOT_COUNT, get_slot};

use super::server::{Keys, PIPELINE_KEY_COUNT, fetch_scan_page, run_with_retries};
use crate::Connection;
use crate::slot_owners::{OwnerMap, is_transient};

pub struct TargetScan<'a> {
    owners: &'a OwnerMap<'a>,
    prefix: &'a str,
    slots: Range<u16>,
    /// `None` once the scan has finished.
    position: Option<Position>,
    /// The address of the last page's owner, and the connection to it.
    connection: Option<(String, Connection)>,
}

impl<'a> TargetScan<'a> {
    /// Returns `scan_count` scans of disjoint slots, which together cover the cluster.
    pub fn split_slots(owners: &'a OwnerMap<'a>, prefix: &'a str, scan_count: usize) -> Vec<Self> {
        let get_first_slot = |index: usize| (index * SLOT_COUNT / scan_count) as u16;
        let create_scan = |index| {
            let slots = get_first_slot(index)..get_first_slot(index + 1);
            let position = Some(*get_slot_positions(slots.start..=slots.start).start());
            Self { owners, prefix, slots, position, connection: None }
        };
        (0..scan_count).map(create_scan).collect()
    }

    pub fn is_finished(&self) -> bool {
        self.position.is_none()
    }

    /// Returns the matches among about `count` further keys, which may be none.
    pub fn take_keys(&mut self, count: usize) -> Result<Keys> {
        let mut keys = Keys::new();
        for _ in 0..count.div_ceil(PIPELINE_KEY_COUNT) {
            let Some(position) = self.position.filter(|_| keys.len() < count) else { break };
            let (cursor, page) = run_with_retries(|| {
                let result = self.fetch_page(position);
                if result.as_ref().is_err_and(is_transient) {
                    self.owners.reload_after_failure(get_position_slot(position));
                }
                result
            })
            .context("cannot scan the cluster")?;
            let next = decode_cursor(cursor).context("SCAN returned an invalid cursor")?;
            self.position =
                (cursor != 0 && self.slots.contains(&get_position_slot(next))).then_some(next);
            keys.extend(page.into_iter().filter(|key| self.slots.contains(&get_slot(key))));
        }
        Ok(keys)
    }

    /// An error closes the connection.
    fn fetch_page(&mut self, position: Position) -> Result<(u64, Vec<Vec<u8>>)> {
        let slot = get_position_slot(position);
        let owner = self.owners.get_owner(slot);
        let mut connection = match self.connection.take() {
            Some((address, connection)) if address == owner => connection,
            _ => {
                let mut connection = self.owners.connect_to_owner(slot)?;
                // Release 0.2.0 refuses this. Its SCAN would list only the keys of one node.
                (redis::cmd("CLIENT").arg(&["ROUTING", "DIRECT"]).exec(&mut connection))
                    .with_context(|| format!("{owner} must be running release 0.3.0 or later"))?;
                connection
            }
        };
        let page = fetch_scan_page(&mut connection, encode_cursor(position), self.prefix)?;
        self.connection = Some((owner, connection));
        Ok(page)
    }
}
