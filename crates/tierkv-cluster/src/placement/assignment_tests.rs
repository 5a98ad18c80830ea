use super::*;

type PlacementFunction = dyn Fn(usize, &[usize], usize) -> Vec<usize>;

fn create_members(node_count: usize, failed_nodes: &[usize]) -> Vec<Arc<Member>> {
    let create_member = |index| Member {
        is_failed: failed_nodes.contains(&index),
        ..Member::for_test(index, ["a", "b", "c"][index % 3])
    };
    (0..node_count).map(create_member).map(Arc::new).collect()
}

fn create_nodes(node_count: usize, failed_nodes: &[usize]) -> PlacementNodes {
    PlacementNodes::new(&create_members(node_count, failed_nodes), true)
}

fn compute_placement(
    node_count: usize,
    failed_nodes: &[usize],
    namespace_count: usize,
) -> Vec<usize> {
    let mut nodes = create_nodes(node_count, failed_nodes);
    let primaries =
        PrimaryAssignment::new(namespace_count).apply_join_order(nodes.get_keys()).to_vec();
    nodes.compute_targets(&primaries).unwrap()
}

fn list_moves(before: &[usize], after: &[usize]) -> Vec<(usize, usize)> {
    before.iter().copied().zip(after.iter().copied()).filter(|(from, to)| from != to).collect()
}

#[test]
fn loads_differ_by_at_most_one_except_on_standbys_of_many_namespaces() {
    for (node_count, namespace_count) in [(1, 5), (3, 9), (7, 3), (40, 120), (41, 120), (40, 999)] {
        for failed_nodes in [&[][..], &[1], &[1, 4, 5]] {
            let targets = compute_placement(node_count, failed_nodes, namespace_count);
            assert!(targets.iter().all(|node| !failed_nodes.contains(node)));
            let loads: Vec<_> = (0..node_count)
                .filter(|node| !failed_nodes.contains(node))
                .map(|node| targets.iter().filter(|&&target| target == node).count())
                .collect();
            let (max_load, share) = (*loads.iter().max().unwrap(), namespace_count / loads.len());
            let min_load = *loads.iter().min().unwrap();
            if failed_nodes.is_empty() || share < 8 {
                assert!(max_load - min_load <= 1, "{loads:?}");
            }
            assert!(max_load <= share + share / 8 + 1, "{loads:?}");
            assert!(min_load >= namespace_count / node_count, "{loads:?}");
        }
    }
}

#[test]
fn join_moves_only_the_share_of_the_new_node() {
    for node_count in 1..60 {
        let moves = list_moves(
            &compute_placement(node_count, &[], 120),
            &compute_placement(node_count + 1, &[], 120),
        );
        assert_eq!(moves.len(), 120 / (node_count + 1));
        assert!(moves.iter().all(|&(_, to)| to == node_count));
    }
}

#[test]
fn failure_moves_only_its_namespaces_to_their_standbys_in_other_zones() {
    let mut nodes = create_nodes(40, &[]);
    let before = nodes.compute_targets(&compute_placement(40, &[], 120)).unwrap();
    let standbys: Vec<_> =
        (0..40).map(|node| nodes.list_standby_namespaces(&before, node)).collect();
    assert_eq!(standbys.iter().map(Vec::len).sum::<usize>(), 120);
    for failed in 0..40 {
        let after = compute_placement(40, &[failed], 120);
        for namespace in 0..120 {
            if before[namespace] == failed {
                assert!(standbys[after[namespace]].contains(&namespace));
                assert_ne!(after[namespace] % 3, failed % 3);
            } else {
                assert_eq!(after[namespace], before[namespace]);
            }
        }
    }
}

#[test]
fn zone_loss_moves_nearly_all_namespaces_to_their_standbys() {
    let before = compute_placement(40, &[], 480);
    for zone in 0..3 {
        let failed_nodes: Vec<_> = (zone..40).step_by(3).collect();
        let after_zone_loss = compute_placement(40, &failed_nodes, 480);
        let count_cold_moves = |&failed: &usize| {
            let after = compute_placement(40, &[failed], 480);
            (0..480)
                .filter(|&index| before[index] == failed && after[index] != after_zone_loss[index])
                .count()
        };
        assert!(failed_nodes.iter().map(count_cold_moves).sum::<usize>() <= 1);
    }
}

/// Prints the table in `journal/zone-loss.md` when run with `--nocapture`.
#[test]
fn standbys_are_no_witnesses_of_their_owners_from_nine_nodes_on() {
    for node_count in (9..=48).chain([120]) {
        let members = create_members(node_count, &[]);
        let mut ring = members.clone();
        ring.sort_by_key(|member| member.key);
        let [former, current] = [false, true].map(|avoids_witnesses| {
            let mut nodes = PlacementNodes::new(&members, avoids_witnesses);
            let targets = nodes.compute_targets(&compute_placement(node_count, &[], 480)).unwrap();
            let (mut witness_count, mut max_load) = (0, 0);
            for (node, member) in members.iter().enumerate() {
                let namespaces = nodes.list_standby_namespaces(&targets, node);
                let is_witness = |namespace: &&usize| {
                    choose_witnesses(&members[targets[**namespace]], &ring, 3).contains(&member)
                };
                witness_count += namespaces.iter().filter(is_witness).count();
                max_load = max_load.max(namespaces.len());
            }
            (witness_count, max_load)
        });
        println!("{node_count} nodes, (witness standbys, highest load): {former:?}, {current:?}");
        assert!(former.0 > 0 && current.0 == 0, "{node_count} nodes: {former:?}, {current:?}");
    }
}

#[test]
fn failure_adds_one_namespace_to_a_node_and_keeps_the_other_standbys() {
    let list_standbys = |failed_nodes: &[usize]| {
        let mut nodes = create_nodes(40, failed_nodes);
        let targets = nodes.compute_targets(&compute_placement(40, &[], 480)).unwrap();
        let mut standbys = vec![usize::MAX; 480];
        for node in 0..40 {
            assert!(targets.iter().filter(|&&target| target == node).count() <= 13);
            for namespace in nodes.list_standby_namespaces(&targets, node) {
                standbys[namespace] = node;
            }
        }
        (targets, standbys)
    };
    let (targets, standbys) = list_standbys(&[]);
    for failed in [0, 7, 38] {
        let (_, new_standbys) = list_standbys(&[failed]);
        for index in (0..480).filter(|&index| ![targets[index], standbys[index]].contains(&failed))
        {
            assert_eq!(new_standbys[index], standbys[index], "namespace {index}");
        }
    }
}

#[test]
fn homes_do_not_depend_on_the_order_in_which_joins_are_learned() {
    let mut primaries = PrimaryAssignment::new(50);
    for nodes in [&[5, 9][..], &[5, 7, 9], &[5, 7, 9, 11, 12], &[1, 5, 7, 9, 11, 12], &[1, 5]] {
        assert_eq!(
            primaries.apply_join_order(nodes),
            PrimaryAssignment::new(50).apply_join_order(nodes)
        );
    }
}

#[test]
fn no_eligible_node_gives_no_targets() {
    assert_eq!(create_nodes(2, &[0, 1]).compute_targets(&[0, 1]), None);
}

/// Prints the table in `journal/placement.md` when run with `--nocapture`.
#[test]
fn homes_move_fewer_namespaces_than_bounded_load_rendezvous_alone() {
    // With every primary on an extra, failed node, all namespaces are placed by score and load.
    let compute_placement_without_homes =
        |node_count: usize, failed_nodes: &[usize], namespace_count| {
            let mut nodes = create_nodes(node_count + 1, &[failed_nodes, &[node_count]].concat());
            nodes.zones.fill(0);
            nodes.compute_targets(&vec![node_count; namespace_count]).unwrap()
        };
    for node_count in [10, 40, 200] {
        let count_moves = |compute_placement: &PlacementFunction| {
            let namespace_count = node_count * 3;
            let before = compute_placement(node_count, &[], namespace_count);
            let count = |after: Vec<usize>| list_moves(&before, &after).len();
            let failure_total: usize = (0..10)
                .map(|failed| count(compute_placement(node_count, &[failed], namespace_count)))
                .sum();
            (
                count(compute_placement(node_count + 1, &[], namespace_count)),
                failure_total as f64 / 10.0,
            )
        };
        let (with_homes, without_homes) =
            (count_moves(&compute_placement), count_moves(&compute_placement_without_homes));
        println!("{node_count} nodes, (join, failure) moves: {with_homes:?}, {without_homes:?}");
        assert!(with_homes.0 < without_homes.0 && with_homes.1 < without_homes.1);
    }
}
