//! The objects that passes add to both buckets, so that a copy of the source falls behind it (Z9).
//!
//! Only their names count, so a torn upload or corruption changes nothing.

use std::collections::BTreeSet;

use bytes::Bytes;
use tierkv_format::backup::SourceMarker;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{ListedName, Priority, Store, StoreError};

/// The markers of one backup, and of a bucket that may be its source.
pub struct SourceMarkers<'a> {
    own_store: &'a Store,
    backup_store: &'a Store,
    backup_id: u64,
    own_markers: BTreeSet<SourceMarker>,
    backup_markers: BTreeSet<SourceMarker>,
}

async fn list_markers(store: &Store, backup_id: u64) -> Result<BTreeSet<SourceMarker>, StoreError> {
    let parse_name = |name: &str| {
        SourceMarker::parse_name(name).map_or(ListedName::Malformed, ListedName::Selected)
    };
    store.list_confirmed(&SourceMarker::get_prefix(backup_id), Priority::Commit, parse_name).await
}

fn find_last_pass(markers: &BTreeSet<SourceMarker>) -> u64 {
    markers.iter().filter_map(|marker| marker.get_pass_number()).max().unwrap_or(0)
}

impl<'a> SourceMarkers<'a> {
    /// Lists `backup_store` first, because a pass writes it last.
    pub async fn read_markers(
        own_store: &'a Store,
        backup_store: &'a Store,
        backup_id: u64,
    ) -> Result<Self, StoreError> {
        let backup_markers = list_markers(backup_store, backup_id).await?;
        let own_markers = list_markers(own_store, backup_id).await?;
        Ok(Self { own_store, backup_store, backup_id, own_markers, backup_markers })
    }

    /// Returns whether the backup has had a pass that the own bucket has not.
    pub fn is_own_store_outdated(&self) -> bool {
        find_last_pass(&self.own_markers) < find_last_pass(&self.backup_markers)
            && !is_bug_planted("outdated_copy_is_source")
    }

    pub fn get_last_backup_pass(&self) -> u64 {
        find_last_pass(&self.backup_markers)
    }

    fn get_own_address(&self) -> SourceMarker {
        SourceMarker::for_address(&self.own_store.get_location())
    }

    /// Returns whether a pass has found a request from the own store's address in the source.
    pub(super) fn is_address_confirmed(&self) -> bool {
        self.backup_markers.contains(&self.get_own_address())
    }

    /// Asks the next pass to confirm the own store's address. It never sees a request in a copy.
    pub(super) async fn request_confirmation(&self) -> Result<(), StoreError> {
        match self.own_markers.contains(&self.get_own_address()) {
            true => Ok(()),
            false => self.create_marker(self.own_store, self.get_own_address()).await,
        }
    }

    async fn create_marker(&self, store: &Store, marker: SourceMarker) -> Result<(), StoreError> {
        let key = marker.get_key(self.backup_id);
        match store.create(&key, Bytes::from_static(b"marker"), Priority::Commit).await {
            Err(StoreError::Damaged { .. }) => Ok(()),
            result => result,
        }
    }

    /// Records a pass in both buckets, and confirms the requested addresses. The own store must be the source.
    pub async fn record_pass(self) -> Result<(), StoreError> {
        let number =
            find_last_pass(&self.own_markers).max(find_last_pass(&self.backup_markers)) + 1;
        // With two markers, the loss of one object does not make the source outdated.
        for number in [number, number + 1] {
            self.create_marker(self.own_store, SourceMarker::Pass(number)).await?;
        }
        let addresses = (self.own_markers.difference(&self.backup_markers))
            .filter(|marker| marker.get_pass_number().is_none());
        for marker in addresses.chain([&SourceMarker::Pass(number)]) {
            self.create_marker(self.backup_store, *marker).await?;
        }
        for (store, markers) in
            [(self.own_store, &self.own_markers), (self.backup_store, &self.backup_markers)]
        {
            let passes = markers.iter().filter(|marker| marker.get_pass_number().is_some());
            let keys = Vec::from_iter(passes.map(|marker| marker.get_key(self.backup_id)));
            // The next pass deletes any that remain.
            let _ = store.delete(&keys).await;
        }
        Ok(())
    }
}
