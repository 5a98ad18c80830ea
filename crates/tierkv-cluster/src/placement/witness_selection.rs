//! The monitors and witnesses of a node: successors on a hash ring, spread over zones.
//!
//! A node's monitors follow it directly. In a large cluster with several zones, its witnesses follow its
//! *cell*, so that an entry node can confirm the reads of several owners with one datagram.

use std::sync::Arc;

use crate::config::MAX_WITNESS_COUNT;
use crate::hash::NodeKey;
use crate::membership::Member;

/// Bounds the search for further zones, and so the number of nodes that any node witnesses.
const SEARCH_LENGTH: usize = 32;
/// Bounds the load of a witness in any cluster.
const MAX_CELL_SIZE: usize = 10;
/// A smaller cluster has no cells.
const MIN_CELL_RING_SIZE: usize = 16;

/// Returns the number of witnesses that confirm a read.
pub(crate) fn get_read_quorum(witness_count: usize) -> usize {
    witness_count.div_ceil(2)
}

/// Returns the number of witnesses that a successor must revoke, so that every read quorum has one.
pub(crate) fn get_revocation_quorum(witness_count: usize) -> usize {
    witness_count - get_read_quorum(witness_count) + 1
}

/// Returns the successors of `owner` on `ring`: the eligible members in the order of their keys.
pub(super) fn list_candidates<'a>(
    owner: &Member,
    ring: &'a [Arc<Member>],
) -> impl Iterator<Item = &'a Arc<Member>> {
    list_successors(owner, owner.key, ring)
}

/// Returns the members after `key`, without `owner`.
fn list_successors<'a>(
    owner: &Member,
    key: NodeKey,
    ring: &'a [Arc<Member>],
) -> impl Iterator<Item = &'a Arc<Member>> {
    let (before, after) = ring.split_at(ring.partition_point(|member| member.key <= key));
    after.iter().chain(before).filter(|member| member.key != owner.key).take(SEARCH_LENGTH)
}

/// Returns the last key of the cell of `key`. Cells result from halving the key range until each part
/// is small enough, so a join or a failure changes only the cells next to it.
fn find_cell_end(key: NodeKey, ring: &[Arc<Member>]) -> NodeKey {
    if ring.len() < MIN_CELL_RING_SIZE || ring.iter().all(|member| member.zone == ring[0].zone) {
        return key;
    }
    let count_members = |mask: u64| {
        ring.partition_point(|member| member.key <= key | mask)
            - ring.partition_point(|member| member.key < key & !mask)
    };
    let mut masks = (0..u64::BITS).map(|prefix_length| u64::MAX >> prefix_length);
    key | masks.find(|mask| count_members(*mask) <= MAX_CELL_SIZE.min(ring.len() / 4)).unwrap_or(0)
}

pub(super) fn choose_monitors<'a>(owner: &Member, ring: &'a [Arc<Member>]) -> Vec<&'a Arc<Member>> {
    spread_over_zones(owner, list_candidates(owner, ring), MAX_WITNESS_COUNT)
}

/// Chooses up to `count` witnesses, which is 2 or 3.
///
/// With two or more zones, a failover is possible after the owner's zone is lost. With three or more,
/// reads are also confirmed after any other zone is lost. Fewer are chosen where that requires it.
pub(super) fn choose_witnesses<'a>(
    owner: &Member,
    ring: &'a [Arc<Member>],
    count: usize,
) -> Vec<&'a Arc<Member>> {
    spread_over_zones(owner, list_successors(owner, find_cell_end(owner.key, ring), ring), count)
}

fn spread_over_zones<'a>(
    owner: &Member,
    candidates: impl Iterator<Item = &'a Arc<Member>>,
    count: usize,
) -> Vec<&'a Arc<Member>> {
    let (same_zone, other_zones): (Vec<_>, Vec<_>) =
        candidates.partition(|member| member.zone == owner.zone);
    if other_zones.is_empty() {
        return same_zone.into_iter().take(count).collect();
    }
    let mut witnesses: Vec<&Arc<Member>> = Vec::new();
    for &member in &other_zones {
        if witnesses.iter().all(|witness| witness.zone != member.zone) {
            witnesses.push(member);
        }
    }
    if witnesses.len() == 1 {
        witnesses.extend(other_zones.get(1));
    }
    // One of three witnesses can be lost with the owner; one of two cannot.
    if let (2, 3, Some(member)) = (witnesses.len(), count, same_zone.first()) {
        witnesses.insert(0, member);
    }
    witnesses.truncate(count);
    witnesses
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    fn create_ring(node_count: usize, zone_count: usize) -> Vec<Arc<Member>> {
        let create_member = |index| Member::for_test(index, &format!("z{}", index % zone_count));
        let mut ring: Vec<_> = (0..node_count).map(create_member).map(Arc::new).collect();
        ring.sort_by_key(|member| member.key);
        ring
    }

    #[test]
    fn one_zone_gives_every_node_up_to_three_other_nodes() {
        for node_count in 1..8 {
            let ring = create_ring(node_count, 1);
            for owner in &ring {
                let witnesses = choose_witnesses(owner, &ring, 3);
                assert_eq!(witnesses.len(), 3.min(node_count - 1));
                assert!(!witnesses.contains(&owner));
            }
        }
    }

    #[test]
    fn cells_are_bounded_and_share_their_witnesses() {
        for node_count in [16, 40, 200, 1000] {
            let ring = create_ring(node_count, 3);
            let mut cells = BTreeMap::<_, Vec<BTreeSet<_>>>::new();
            let (mut witnessed_counts, mut monitored_counts) = (BTreeMap::new(), BTreeMap::new());
            for owner in &ring {
                let witnesses = choose_witnesses(owner, &ring, 3);
                let keys = witnesses.iter().map(|witness| witness.key);
                keys.clone().for_each(|key| *witnessed_counts.entry(key).or_insert(0) += 1);
                for monitor in choose_monitors(owner, &ring) {
                    *monitored_counts.entry(monitor.key).or_insert(0) += 1;
                }
                cells.entry(find_cell_end(owner.key, &ring)).or_default().push(keys.collect());
            }
            for sets in cells.values() {
                assert!(sets.len() <= MAX_CELL_SIZE.min(node_count / 4));
                assert!(sets.iter().all(|set| set.len() == 3 && *set == sets[0]));
            }
            let [witness_load, monitor_load] = [&witnessed_counts, &monitored_counts]
                .map(|counts| (counts.len(), counts.values().copied().max().unwrap()));
            println!(
                "{node_count} nodes in {} cells; (nodes, highest load) of witnesses \
                 {witness_load:?} and of monitors {monitor_load:?}",
                cells.len()
            );
            assert!(witness_load.1 <= 3 * MAX_CELL_SIZE);
        }
    }

    #[test]
    fn losing_a_zone_leaves_takeover_and_reads_possible() {
        for (zone_count, count) in (2..=4).flat_map(|zone_count| [(zone_count, 2), (zone_count, 3)])
        {
            for node_count in (zone_count..=12).chain([40, 1000]) {
                let ring = create_ring(node_count, zone_count);
                for owner in &ring {
                    let witnesses = choose_witnesses(owner, &ring, count);
                    for zone in (0..zone_count).map(|index| format!("z{index}")) {
                        let survivor_count =
                            witnesses.iter().filter(|witness| witness.zone != zone).count();
                        if zone == owner.zone {
                            assert!(survivor_count >= get_revocation_quorum(witnesses.len()));
                        } else if zone_count >= 3 {
                            assert!(survivor_count >= get_read_quorum(witnesses.len()));
                        }
                    }
                }
            }
        }
    }
}
