use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tierkv_format::SegmentId;
use tierkv_format::segment::{Family, FilterInfo};
use tierkv_runtime::Env;

use super::*;

#[tokio::test(start_paused = true)]
async fn metadata_cache_returns_typed_values_and_purges_segments() {
    let cache = MetadataCache::new(&Env::for_test(1), 1 << 20);
    let create_key = |namespace, random| MetadataKey {
        namespace,
        segment: SegmentId { epoch: 1, random },
        offset: 64,
    };
    let keys = [create_key(0, 1), create_key(0, 2), create_key(0, 3), create_key(1, 1)];
    let value = Arc::new(7u32);
    keys.iter().for_each(|key| cache.insert(*key, value.clone(), 100));
    assert_eq!(cache.get::<u32>(&cache.pin(), keys[0]), Some(&7));
    assert_eq!(cache.get::<u64>(&cache.pin(), keys[0]), None);
    assert_eq!(cache.get_shared::<u32>(MetadataKey { offset: 0, ..keys[0] }), None);

    cache.remove_segments(0, &[keys[0].segment]);
    cache.retain_segments(0, &BTreeSet::from([keys[2].segment]));
    assert_eq!(keys.map(|key| cache.get_shared::<u32>(key).is_some()), [false, false, true, true]);
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(Arc::strong_count(&value), 3);
}

#[tokio::test(start_paused = true)]
async fn filter_handle_never_probes_a_replaced_filter() {
    let cache = MetadataCache::new(&Env::for_test(1), 1 << 20);
    let pool = cache.get_filter_pool();
    let handle = FilterHandle::new(pool.get_slot(0, SegmentId::default()));
    let info =
        FilterInfo { offset: 0, page_count: 1, page_bytes: 2048, position_count: 1, size_rank: 0 };
    let (pages, position) = ([0; 2048], 2);
    let probe = || {
        let guard = cache.pin();
        handle.start_probe(pool.pin_filters(&guard), position).map(BloomProbe::is_positive)
    };
    assert_eq!(probe(), None);
    let [empty, mut filled] =
        [(); 2].map(|()| handle.get_slot().plan_filter(Family::Key, &info, &pages).unwrap());
    filled.filter.add_code(info.get_code_space(&pages).compute_code(position));
    handle.get_slot().install_filter(empty);
    assert_eq!([probe(), probe()], [Some(false); 2]);
    handle.get_slot().install_filter(filled);
    assert_eq!(probe(), Some(true));
}
