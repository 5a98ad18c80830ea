"""The request that records the order of a batch's keys, on which the IDs of its writes depend."""

import hashlib
from collections.abc import Iterator, Sequence
from itertools import count

from redis.crc import key_slot

from tierkv.node_pipelines import Request

# Leaves room for the digest in a key of any length.
_MAX_PREFIX_BYTES = 1024


def create_order_requests(keys: Sequence[bytes], request_id: str) -> Iterator[Request]:
    """Yield equivalent requests, one for each of `keys`, in an order that ignores that of `keys`.

    Each changes no key. It names an absent key with a digest of the order, so the cluster refuses
    its repeat for another order.
    """
    digest = hashlib.sha256(request_id.encode())
    for key in keys:
        digest.update(len(key).to_bytes(8, "big") + key)
    for key in sorted(keys, key=lambda key: (len(key), key)):
        order_key = _extend_key(key, digest.hexdigest()[:32].encode())
        yield order_key, ("ONCE", order_key, request_id, "PERSIST", order_key)


def _extend_key(key: bytes, digest: bytes) -> bytes:
    """Return a key with `digest` that has the slot and the start of `key`."""
    slot, key = key_slot(key), key[:_MAX_PREFIX_BYTES]
    tagged_key = b"%s{%s}%s" % (key, key, digest)
    if b"}" not in key and b"{" not in key and key_slot(tagged_key) == slot:
        return tagged_key
    # With a hash tag in `key`, the first candidate matches.
    candidates = (b"%s%s%d" % (key, digest, number) for number in count())
    return next(candidate for candidate in candidates if key_slot(candidate) == slot)
