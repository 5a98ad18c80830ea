use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::config::{MAX_ADDRESS_BYTES, MAX_NAME_BYTES};
use crate::membership::BUCKET_COUNT;
use crate::membership::Member;

const VERSION: MessageVersion = MessageVersion::PeerSecret;

fn create_codec_with(peer_secret: Option<[u8; 32]>) -> Codec {
    Codec::new(&ClusterRecord { peer_secret, ..ClusterRecord::default() })
}

fn create_codec() -> Codec {
    create_codec_with(Some([7; 32]))
}

fn encode_message(message: &Message) -> Vec<u8> {
    create_codec().encode(VERSION, message).unwrap()
}

fn wrap_body(body: Body) -> Message {
    let [sender, stream, number, sender_process, recipient_process, sequence] = [u64::MAX; 6];
    Message {
        sender,
        stream,
        number,
        sender_process,
        recipient_process,
        sequence,
        body: Some(body),
    }
}

fn append_tag(mut content: Vec<u8>) -> Vec<u8> {
    content.extend(compute_tag(create_codec().get_key(VERSION).unwrap(), &content).to_le_bytes());
    content
}

fn generate_body() -> impl Strategy<Value = Body> {
    let entry = any::<(u32, u64, u64, u64)>().prop_map(|(namespace, epoch, clock_ms, sequence)| {
        ConfirmEntry { namespace, epoch, clock_ms, sequence, ..ConfirmEntry::default() }
    });
    prop_oneof![
        (prop::collection::vec(entry, 0..8), any::<bool>()).prop_map(
            |(entries, is_owner_registered)| {
                Body::Confirm(Confirm { entries, is_owner_registered })
            }
        ),
        (prop::collection::vec(0..3u8, 0..8), any::<Option<u64>>()).prop_map(
            |(verdicts, revocation_count)| Body::Votes(Votes { verdicts, revocation_count })
        ),
        Just(Body::Ping(())),
        any::<bool>().prop_map(Body::Outcome),
        any::<u32>().prop_map(Body::Handover),
        any::<(u32, u64)>().prop_map(|(namespace, epoch)| Body::Revoke(Revoke {
            ended_term: 0,
            namespace,
            epoch
        })),
        (0..1000usize).prop_map(|index| Body::Update(Update {
            is_relayed: index % 2 == 0,
            members: vec![Member::for_test(index, "a").to_record()],
            owners: vec![OwnerRecord { namespace: 1, sequence: 2, owner: 3, replica: None }],
        })),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000,
        rng_seed: RngSeed::Fixed(1),
        ..ProptestConfig::default()
    })]

    #[test]
    fn message_round_trips_and_any_damage_is_rejected(body in generate_body(), index: usize) {
        let message = wrap_body(body);
        let datagram = encode_message(&message);
        prop_assert_eq!(create_codec().decode(&datagram), Ok((VERSION, message)));
        prop_assert!(create_codec().decode(&datagram[..index % datagram.len()]).is_err());
        prop_assert_eq!(create_codec_with(Some([8; 32])).decode(&datagram), Err(DecodeError::Unauthenticated));
        let mut damaged = datagram.clone();
        damaged[index / 8 % datagram.len()] ^= 1 << (index % 8);
        let expected = match damaged[0] {
            2..=3 => DecodeError::Unauthenticated,
            version => DecodeError::UnknownVersion(version),
        };
        prop_assert_eq!(create_codec().decode(&damaged), Err(expected));
    }

    #[test]
    fn authenticated_mutation_is_malformed_or_decodes_to_a_stable_message(
        body in generate_body(),
        mutations in prop::collection::vec(any::<(usize, u8)>(), 1..4),
    ) {
        let mut encoded = wrap_body(body).encode_to_vec();
        for (index, byte) in mutations {
            let length = encoded.len();
            encoded[index % length] = byte;
        }
        match create_codec().decode(&append_tag([vec![VERSION as u8], encoded].concat())) {
            Ok((_, message)) => {
                prop_assert_eq!(create_codec().decode(&encode_message(&message)), Ok((VERSION, message)));
            }
            Err(error) => prop_assert_eq!(error, DecodeError::Malformed),
        }
    }
}

#[test]
fn version_without_a_key_is_refused() {
    assert_eq!(
        create_codec_with(None).decode(&append_tag(vec![3])),
        Err(DecodeError::UnknownVersion(3))
    );
    assert_eq!(create_codec().decode(&append_tag(vec![4])), Err(DecodeError::UnknownVersion(4)));
}

#[test]
fn largest_messages_fit_one_datagram() {
    let maximum = u64::MAX;
    let entry = ConfirmEntry {
        namespace: u16::MAX.into(),
        epoch: maximum,
        clock_ms: maximum,
        sequence: maximum,
        ..ConfirmEntry::default()
    };
    // A count of swaps or rounds stays below this for a thousand years.
    let (count, time_ms) = (1 << 41, 1 << 48);
    let mark = ConfirmEntry {
        epoch: count,
        clock_ms: time_ms,
        sequence: 0,
        term: count,
        batch: count,
        horizon_version: count,
        horizon_ms: time_ms,
        ..entry
    };
    let member = MemberRecord {
        is_entry_only: true,
        supported_feature_bits: u64::MAX,
        node_id: "n".repeat(MAX_NAME_BYTES),
        zone: "z".repeat(MAX_NAME_BYTES),
        address: "a".repeat(MAX_ADDRESS_BYTES),
        peer_address: "[1111:2222:3333:4444:5555:6666:7777:8888%4294967295]:65535".into(),
        process_id: maximum,
        disk_id: maximum,
        joined_ms: maximum,
        generation: maximum,
        incarnation: maximum,
        state: 5,
        is_failed: true,
        cache_location: maximum,
        has_abandoned_cache: true,
        lost_cache_location: 0,
        message_version: VERSION.into(),
        details: None,
    };
    let commit = KnownCommit {
        namespace: u16::MAX.into(),
        sequence: maximum,
        epoch: maximum,
        time_ms: maximum,
        batch: maximum,
        branch_id: maximum,
        ledger_start_ms: maximum,
        drop_number: maximum,
        newest_job_id: Some(maximum),
        oldest_job_id: Some(maximum),
        is_missing: true,
        drop_job_id: Some(maximum),
    };
    let report = NamespaceReport {
        sequence: maximum,
        latest_commit_sequence: maximum,
        latest_commit_ms: maximum,
        known_commit: Some(commit),
        ..NamespaceReport::default()
    };
    for body in [
        Body::Reports(ReportList { reports: vec![report; MAX_COMMIT_COUNT] }),
        Body::Confirm(Confirm {
            entries: vec![entry; MAX_ROUND_NAMESPACES],
            is_owner_registered: true,
        }),
        Body::Confirm(Confirm { entries: vec![mark; MAX_MARK_COUNT], is_owner_registered: true }),
        Body::Sync(SyncRequest { digests: vec![1; BUCKET_COUNT], members: vec![member; 2] }),
    ] {
        assert!(encode_message(&wrap_body(body)).len() <= MAX_DATAGRAM_BYTES);
    }
}
