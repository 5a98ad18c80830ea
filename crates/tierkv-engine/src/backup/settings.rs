//! Gives the backup's cluster record what protects a delete, before that delete is acknowledged (Z12).

use tierkv_format::{ClusterRecord, KeyPrefixes};

use crate::settings::ClusterSettings;

/// Makes `copy`, the record of a backup, block at least the writes that its source's record `own` blocks.
/// Only a pass relaxes it, because `own` may be outdated.
pub(super) fn add_erase_settings(copy: &mut ClusterRecord, own: &ClusterRecord) {
    let source_id = copy.source.as_ref().map(|source| source.id);
    if source_id != own.backup.as_ref().map(|backup| backup.id) {
        return;
    }
    let get_erase_block = |record: &ClusterRecord| {
        ClusterSettings::default().apply_stored(&record.settings).erase_block
    };
    if get_erase_block(own) > get_erase_block(copy) {
        copy.settings.erase_block_ms = own.settings.erase_block_ms;
    }
    let prefix_sets = copy.settings.erase_prefixes.iter().chain(&own.settings.erase_prefixes);
    let join = |left: KeyPrefixes, right: KeyPrefixes| {
        left.prefixes.into_iter().chain(right.prefixes).collect()
    };
    copy.settings.erase_prefixes = prefix_sets.cloned().reduce(join);
    copy.features = copy.features.union(own.features);
}
