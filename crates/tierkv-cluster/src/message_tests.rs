use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;
use crate::config::{MAX_ADDRESS_BYTES, MAX_NAME_BYTES};
use crate::member::Member;
use crate::view::BUCKET_COUNT;

fn create_codec() -> Codec {
    Codec::new(&[7; 32])
}

fn wrap_body(body: Body) -> Message {
    Message { sender: u64::MAX, stream: u64::MAX, number: u64::MAX, body: Some(body) }
}

fn append_tag(mut content: Vec<u8>) -> Vec<u8> {
    content.extend(create_codec().compute_tag(&content).to_le_bytes());
    content
}

fn generate_body() -> impl Strategy<Value = Body> {
    let entry = any::<(u32, u64, u64, u64)>().prop_map(|(namespace, epoch, clock_ms, sequence)| {
        ConfirmEntry { namespace, epoch, clock_ms, sequence }
    });
    prop_oneof![
        (prop::collection::vec(entry, 0..8), any::<u64>())
            .prop_map(|(entries, lease_ms)| Body::Confirm(Confirm { entries, lease_ms })),
        prop::collection::vec(0..3u8, 0..8).prop_map(Body::Verdicts),
        Just(Body::Ping(())),
        any::<bool>().prop_map(Body::Outcome),
        any::<u32>().prop_map(Body::Handover),
        any::<(u32, u64)>()
            .prop_map(|(namespace, epoch)| Body::Revoke(Revoke { namespace, epoch })),
        (0..1000usize).prop_map(|index| Body::Update(Update {
            members: vec![Member::for_test(index, "a").to_record()],
            owners: vec![OwnerRecord { namespace: 1, sequence: 2, owner: 3 }],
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
        let datagram = create_codec().encode(&message);
        prop_assert_eq!(create_codec().decode(&datagram), Ok(message));
        prop_assert!(create_codec().decode(&datagram[..index % datagram.len()]).is_err());
        prop_assert_eq!(Codec::new(&[8; 32]).decode(&datagram), Err(DecodeError::Unauthenticated));
        let mut damaged = datagram.clone();
        damaged[index / 8 % datagram.len()] ^= 1 << (index % 8);
        prop_assert_eq!(create_codec().decode(&damaged), Err(DecodeError::Unauthenticated));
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
        match create_codec().decode(&append_tag([vec![VERSION], encoded].concat())) {
            Ok(message) => {
                prop_assert_eq!(create_codec().decode(&create_codec().encode(&message)), Ok(message));
            }
            Err(error) => prop_assert_eq!(error, DecodeError::Malformed),
        }
    }
}

#[test]
fn later_version_is_refused() {
    assert_eq!(create_codec().decode(&append_tag(vec![2])), Err(DecodeError::UnknownVersion(2)));
}

#[test]
fn largest_messages_fit_one_datagram() {
    let maximum = u64::MAX;
    let entry = ConfirmEntry {
        namespace: u16::MAX.into(),
        epoch: maximum,
        clock_ms: maximum,
        sequence: maximum,
    };
    let member = MemberRecord {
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
    };
    for body in [
        Body::Confirm(Confirm { entries: vec![entry; MAX_ROUND_NAMESPACES], lease_ms: maximum }),
        Body::Sync(SyncRequest { digests: vec![1; BUCKET_COUNT], members: vec![member; 2] }),
    ] {
        assert!(create_codec().encode(&wrap_body(body)).len() <= MAX_DATAGRAM_BYTES);
    }
}
