//! Request IDs and the records that store their outcomes. See `crates/tierkv-format/formats/record.md`.

use bytes::{Buf, BufMut};

use crate::error::FormatError;
use crate::features::{Feature, FeatureSet};
use crate::key::{Key, Position, make_position};
use crate::record::{Expiry, Record, RecordKind, Retention};

type Digest = [u8; 16];

/// The start of 2016, when the format was defined. An ID with an earlier time is a zero-padded name.
const EARLIEST_ULID_MS: u64 = 1_451_606_400_000;

/// Only this many first bytes of an argument digest depend on the rights of the request's scripts.
const RIGHTS_TAG_BYTES: usize = 4;

/// How a request differs from the first one with its ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestMatch {
    Equal,
    OtherRights,
    OtherArguments,
}

/// The keyed digests of a client's request ID and of the request's arguments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RequestId {
    position: Position,
    id_digest: Digest,
    /// The digest that a new record stores.
    pub argument_digest: Digest,
    /// The digest of the same request in the other of the two forms that [`Self::add_rights`] creates.
    equivalent_digest: Digest,
    /// The Unix time in a UUIDv7 or ULID. Records of other IDs are kept forever.
    pub id_time_ms: Option<u64>,
}

impl RequestId {
    /// Digests `id` and `arguments` with the cluster's `secret`. An ID is scoped to its `slot`.
    pub fn new<'a>(
        secret: &[u8; 32],
        slot: u16,
        id: &[u8],
        arguments: impl IntoIterator<Item = &'a [u8]>,
    ) -> Self {
        let id_digest = compute_digest(secret, b"request id", [id]);
        let hash = (&id_digest[..]).get_u64_le();
        let argument_digest = compute_digest(secret, &id_digest, arguments);
        Self {
            position: make_position(slot, hash, true),
            id_digest,
            argument_digest,
            equivalent_digest: argument_digest,
            id_time_ms: str::from_utf8(id).ok().and_then(parse_id_time_ms),
        }
    }

    /// Makes the digest depend on the `rights` of the request's scripts, which were empty in its arguments.
    /// `arguments` include them, for the form that is stored without [`Feature::SeparateRights`].
    pub fn add_rights<'a>(
        &mut self,
        secret: &[u8; 32],
        features: FeatureSet,
        rights: impl IntoIterator<Item = &'a [u8]>,
        arguments: impl IntoIterator<Item = &'a [u8]>,
    ) {
        let rights_digest = compute_digest(secret, b"rights", rights);
        for (byte, tag) in self.argument_digest.iter_mut().zip(&rights_digest[..RIGHTS_TAG_BYTES]) {
            *byte ^= tag;
        }
        self.equivalent_digest = compute_digest(secret, &self.id_digest, arguments);
        if !features.contains(Feature::SeparateRights) {
            std::mem::swap(&mut self.argument_digest, &mut self.equivalent_digest);
        }
    }

    /// Compares this request with the one whose record has `stored_digest`.
    pub fn compare_digest(&self, stored_digest: &Digest) -> RequestMatch {
        let digests = [self.argument_digest, self.equivalent_digest];
        let has_same_arguments =
            |digest: &Digest| digest[RIGHTS_TAG_BYTES..] == stored_digest[RIGHTS_TAG_BYTES..];
        if digests.contains(stored_digest) {
            RequestMatch::Equal
        } else if digests.iter().any(has_same_arguments) {
            RequestMatch::OtherRights
        } else {
            RequestMatch::OtherArguments
        }
    }

    /// Returns the key of this ID's record.
    pub fn get_key(&self) -> Key<'_> {
        Key { position: self.position, bytes: &self.id_digest }
    }
}

pub(crate) fn compute_digest<'a>(
    secret: &[u8; 32],
    domain: &[u8],
    parts: impl IntoIterator<Item = &'a [u8]>,
) -> Digest {
    let mut hasher = blake3::Hasher::new_keyed(secret);
    write_digest_input(domain, parts, |bytes| _ = hasher.update(bytes));
    let mut digest = Digest::default();
    hasher.finalize_xof().fill(&mut digest);
    digest
}

/// Equals [`compute_digest`]. It copies `parts`, which is faster if they are short.
pub(crate) fn compute_short_digest<'a>(
    secret: &[u8; 32],
    domain: &[u8],
    parts: impl IntoIterator<Item = &'a [u8]>,
) -> Digest {
    let mut input = smallvec::SmallVec::<[u8; 128]>::new();
    write_digest_input(domain, parts, |bytes| input.extend_from_slice(bytes));
    *blake3::keyed_hash(secret, &input).as_bytes().first_chunk().expect("a digest has 16 bytes")
}

#[inline]
fn write_digest_input<'a>(
    domain: &[u8],
    parts: impl IntoIterator<Item = &'a [u8]>,
    mut write: impl FnMut(&[u8]),
) {
    write(&[domain.len() as u8]);
    write(domain);
    for part in parts {
        write(&(part.len() as u64).to_le_bytes());
        write(part);
    }
}

/// Returns the time in a ULID or a hyphenated UUIDv7. Without hyphens, one random hexadecimal ID in
/// 64 would pass for a UUIDv7 with an arbitrary time.
fn parse_id_time_ms(id: &str) -> Option<u64> {
    match id.len() {
        // The decoder discards the two excess bits of the first digit; hexadecimal IDs are not ULIDs.
        26 if id.starts_with('0') && !id.bytes().all(|byte| byte.is_ascii_hexdigit()) => {
            let time_ms = ulid::Ulid::from_string(id).ok()?.timestamp_ms();
            (time_ms >= EARLIEST_ULID_MS).then_some(time_ms)
        }
        36 => {
            let uuid = uuid::Uuid::try_parse(id).ok()?;
            let is_version_7 =
                uuid.get_version_num() == 7 && uuid.get_variant() == uuid::Variant::RFC4122;
            is_version_7.then(|| (uuid.as_u128() >> 80) as u64)
        }
        _ => None,
    }
}

/// The value of a [`RecordKind::Request`] record.
#[derive(Clone, Copy)]
pub struct RequestRecord<'a> {
    pub id_time_ms: Option<u64>,
    /// The namespace clock when the request ran.
    pub recorded_at_ms: u64,
    /// The request deleted data while the cluster had a backup, so a repeat waits for that too (Z4).
    pub is_journaled: bool,
    /// The argument digest and the reply, until erasure removes them.
    pub outcome: Option<(&'a Digest, &'a [u8])>,
}

/// The stored `id_time_ms` of an ID that carries no time.
const NO_ID_TIME: u64 = u64::MAX;
/// In the stored `recorded_at_ms`.
const JOURNALED_BIT: u64 = 1 << 63;
/// Release 0.3.0 recorded this reply, although the request did not run. No script can store it.
const RECORDED_REFUSAL: &[u8] =
    b"-OOM the client buffer limit is reached; the command was not applied\r\n";

impl<'a> RequestRecord<'a> {
    pub fn parse(mut value: &'a [u8]) -> Result<Self, FormatError> {
        const TRUNCATED: FormatError = FormatError::Truncated("request record");
        let id_time_ms = value.try_get_u64_le().map_err(|_| TRUNCATED)?;
        let recorded_at_ms = value.try_get_u64_le().map_err(|_| TRUNCATED)?;
        let outcome =
            if value.is_empty() { None } else { Some(value.split_first_chunk().ok_or(TRUNCATED)?) };
        Ok(Self {
            id_time_ms: (id_time_ms != NO_ID_TIME).then_some(id_time_ms),
            recorded_at_ms: recorded_at_ms & !JOURNALED_BIT,
            is_journaled: recorded_at_ms & JOURNALED_BIT != 0,
            outcome,
        })
    }

    pub fn to_record(self, key: Key<'_>) -> Record {
        let mut value = Vec::with_capacity(64);
        value.put_u64_le(self.id_time_ms.unwrap_or(NO_ID_TIME));
        value.put_u64_le(self.recorded_at_ms | if self.is_journaled { JOURNALED_BIT } else { 0 });
        if let Some((argument_digest, reply)) = self.outcome {
            value.put_slice(argument_digest);
            value.put_slice(reply);
        }
        Record::new(key, RecordKind::Request, Expiry::NEVER, &value)
    }

    /// Returns whether the request was refused before it ran, so that the record counts as absent.
    pub fn is_refusal(self) -> bool {
        self.outcome.is_some_and(|(_, reply)| reply == RECORDED_REFUSAL)
    }

    pub(crate) fn apply_retention(self, key: Key<'_>, retention: Retention) -> Option<Record> {
        if self.id_time_ms.is_some_and(|time_ms| time_ms < retention.request_floor_ms) {
            return Some(Record::new_tombstone(key));
        }
        let remove_reply = || match self.is_refusal() {
            true => Record::new_tombstone(key),
            false => Self { outcome: None, ..self }.to_record(key),
        };
        (self.outcome.is_some() && self.recorded_at_ms < retention.reply_cutoff_ms)
            .then(remove_reply)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_uuid_version_7_and_ulid_carry_a_time() {
        assert_eq!(
            parse_id_time_ms("017F22E2-79B0-7CC3-98C4-DC0C0C07398F"),
            Some(1_645_557_742_000)
        );
        assert_eq!(parse_id_time_ms("01ARYZ6S41TSV4RRFFQ69G5FAV"), Some(1_469_918_176_385));
        for id in [
            "017f22e2-79b0-4cc3-98c4-dc0c0c07398f",
            "00000000000000000000000042",
            "payment-42",
            "0000000000000000000PAY1234",
        ] {
            assert_eq!(parse_id_time_ms(id), None);
        }
    }

    #[test]
    fn argument_boundaries_change_the_digest() {
        let create_id = |arguments: [&[u8]; 2]| RequestId::new(&[1; 32], 5, b"id", arguments);
        let (first, second) = (create_id([b"ab", b"c"]), create_id([b"a", b"bc"]));
        assert!(first.get_key() == second.get_key() && first.get_key().get_slot() == 5);
        assert_ne!(first.argument_digest, second.argument_digest);
    }

    #[test]
    fn both_forms_of_a_digest_match_and_only_the_new_one_separates_the_rights() {
        let create_id = |text: &[u8], rights: &[u8], features| {
            let mut id = RequestId::new(&[1; 32], 5, b"id", [text, b""]);
            id.add_rights(&[1; 32], features, [rights], [text, rights]);
            id
        };
        let released = RequestId::new(&[1; 32], 5, b"id", [&b"text"[..], b"a"]).argument_digest;
        assert_eq!(create_id(b"text", b"a", FeatureSet::EMPTY).argument_digest, released);
        let separate = create_id(b"text", b"a", FeatureSet::STABLE).argument_digest;
        for features in [FeatureSet::EMPTY, FeatureSet::STABLE] {
            let compare =
                |text, rights, digest| create_id(text, rights, features).compare_digest(digest);
            assert_eq!(compare(b"text", b"a", &released), RequestMatch::Equal);
            assert_eq!(compare(b"text", b"a", &separate), RequestMatch::Equal);
            assert_eq!(compare(b"text", b"b", &separate), RequestMatch::OtherRights);
            assert_eq!(compare(b"other", b"a", &separate), RequestMatch::OtherArguments);
        }
    }

    #[test]
    fn retention_drops_a_recorded_refusal_with_its_reply() {
        let key = Key { position: 1, bytes: b"digest" };
        let outcome = Some((&[7; 16], RECORDED_REFUSAL));
        let record =
            RequestRecord { id_time_ms: None, recorded_at_ms: 200, is_journaled: false, outcome };
        let retention = Retention { reply_cutoff_ms: 201, ..Retention::default() };
        assert_eq!(record.apply_retention(key, retention), Some(Record::new_tombstone(key)));
    }

    #[test]
    fn retention_strips_the_reply_and_then_drops_a_timed_record() {
        let key = Key { position: 1, bytes: b"digest" };
        let outcome = Some((&[7; 16], &b":1\r\n"[..]));
        let record = RequestRecord {
            id_time_ms: Some(100),
            recorded_at_ms: 200,
            is_journaled: true,
            outcome,
        }
        .to_record(key);
        let retain = |request_floor_ms, reply_cutoff_ms| {
            record
                .view()
                .apply_retention(Retention {
                    request_floor_ms,
                    reply_cutoff_ms,
                    ..Retention::default()
                })
                .unwrap()
        };
        assert_eq!(retain(100, 200), None);
        assert!(
            RequestRecord::parse(retain(100, 201).unwrap().get_value()).unwrap().outcome.is_none()
        );
        assert_eq!(retain(101, 0), Some(Record::new_tombstone(key)));
    }
}
