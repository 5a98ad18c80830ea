"""Scores payments with Feast features and a sliding window, limits PIN attempts, then erases one card."""

import argparse
import asyncio
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

import redis
from feast import FeatureStore

import tierkv
from card_profiles import FEATURES, get_profile_key, materialize_profiles

CARD_COUNT = 10_000
VELOCITY_WINDOW_SECONDS = 600
MAX_PAYMENTS_PER_WINDOW = 3
DECLINE_SCORE = 2
FETCH_TIMEOUT_SECONDS = 2
MAX_PIN_ATTEMPTS = 3

# Checks and counts in one step, so concurrent attempts cannot exceed the limit.
ADMIT_ATTEMPT = tierkv.Script("""
local now, id, window, limit = ARGV[1], ARGV[2], ARGV[3], tonumber(ARGV[4])
redis.call('ZREMRANGEBYSCORE', KEYS[1], '-inf', now - window)
if redis.call('ZCARD', KEYS[1]) >= limit then return 0 end
redis.call('ZADD', KEYS[1], now, id)
return redis.call('EXPIRE', KEYS[1], window)
""")


@dataclass(frozen=True)
class Payment:
    card_id: int
    amount: float
    country: str
    # Created with the payment, so that a redelivery carries the same ID and time.
    request_id: str = field(default_factory=tierkv.create_request_id)
    unix_time: float = field(default_factory=time.time)


def get_velocity_key(card_id: int) -> str:
    return f"fraud_example:velocity:{card_id}"


def get_attempt_key(card_id: int) -> str:
    return f"fraud_example:pin_attempts:{card_id}"


def list_card_keys(card_id: int) -> list[bytes | str]:
    return [get_profile_key(card_id), get_velocity_key(card_id), get_attempt_key(card_id)]


async def count_payments(client: tierkv.AsyncClient, payment: Payment) -> int:
    """Return the number of the card's payments in the window that ends with `payment`."""
    start_time = payment.unix_time - VELOCITY_WINDOW_SECONDS
    # The exclusive end omits an earlier delivery of this payment.
    command = ("ZCOUNT", get_velocity_key(payment.card_id), start_time, f"({payment.unix_time}")
    [earlier_count] = await client.fetch([command], timeout=FETCH_TIMEOUT_SECONDS)
    if isinstance(earlier_count, Exception):
        raise earlier_count
    return int(earlier_count) + 1


async def record_payment(writer: tierkv.Writer, payment: Payment) -> None:
    """Add `payment` to its card's window, without waiting for the commit."""
    key = get_velocity_key(payment.card_id)
    await writer.submit(
        ("ZADD", key, payment.unix_time, payment.request_id),
        ("ZREMRANGEBYSCORE", key, "-inf", f"({payment.unix_time - VELOCITY_WINDOW_SECONDS}"),
        ("EXPIRE", key, VELOCITY_WINDOW_SECONDS),
        request_id=payment.request_id,
    )


def score_payment(store: FeatureStore, payment: Payment, payment_count: int) -> str:
    profile = store.get_online_features(FEATURES, [{"card_id": payment.card_id}]).to_dict()
    mean_amount, home_country = profile["mean_amount"][0], profile["home_country"][0]
    has_profile = mean_amount is not None
    signals = {
        "no profile": not has_profile,
        "large amount": has_profile and payment.amount > 5 * mean_amount,
        "abroad": has_profile and payment.country != home_country,
        "high velocity": payment_count > MAX_PAYMENTS_PER_WINDOW,
    }
    reasons = [name for name, is_raised in signals.items() if is_raised]
    decision = "decline" if len(reasons) >= DECLINE_SCORE else "approve"
    return f"card {payment.card_id}, payment {payment_count}: {decision} {reasons}"


async def process_payments(address: str, store: FeatureStore, payments: list[Payment]) -> None:
    async with tierkv.AsyncClient(f"redis://{address}") as client, client.create_writer() as writer:
        for payment in payments:
            print(score_payment(store, payment, await count_payments(client, payment)))
            await record_payment(writer, payment)
            # The decision has not waited for this commit. Only the next count needs it.
            await writer.flush()
        if writer.erased_count:
            print(f"payments of erased cards that are not recorded: {writer.erased_count}")


async def admit_pin_attempt(client: tierkv.AsyncClient, card_id: int) -> bool:
    """Enforce a hard limit. Unlike `count_payments`, this waits for a commit."""
    attempt_id = tierkv.create_request_id()
    arguments = (time.time(), attempt_id, VELOCITY_WINDOW_SECONDS, MAX_PIN_ATTEMPTS)
    command = ADMIT_ATTEMPT.create_write([get_attempt_key(card_id)], *arguments)
    return bool(await client.write(command, request_id=attempt_id))


async def process_pin_attempts(address: str, card_id: int, attempt_count: int) -> None:
    async with tierkv.AsyncClient(f"redis://{address}") as client:
        attempts = [admit_pin_attempt(client, card_id) for _ in range(attempt_count)]
        admitted_count = sum(await asyncio.gather(*attempts))
    print(f"card {card_id}: {admitted_count} of {attempt_count} concurrent PIN attempts admitted")


def erase_card(client: tierkv.Client, card_id: int, wait_seconds: float) -> str:
    """Delete the card's keys, and wait up to `wait_seconds` for their physical erasure."""
    receipts = {key: client.erase(key) for key in list_card_keys(card_id)}
    deadline = time.monotonic() + wait_seconds
    while not all(client.is_erased(key, receipt) for key, receipt in receipts.items()):
        if time.monotonic() >= deadline:
            return "pending"
        time.sleep(0.5)
    return "complete"


def unblock_card(address: str, card_id: int) -> None:
    """Admit writes of a card that an earlier run has erased. This needs the admin role."""
    with redis.Redis.from_url(f"redis://{address}") as admin:
        for key in list_card_keys(card_id):
            admin.execute_command("TIERKV", "UNBLOCK", key)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--address", default="127.0.0.1:10000", help="HOST:PORT of the endpoint")
    parser.add_argument(
        "--erasure-wait", type=float, default=0, help="seconds to wait for the physical erasure"
    )
    arguments = parser.parse_args()

    with (
        tierkv.Client.from_url(f"redis://{arguments.address}") as client,
        tempfile.TemporaryDirectory() as directory,
    ):
        unblock_card(arguments.address, 5)
        store = materialize_profiles(arguments.address, Path(directory), CARD_COUNT)
        # An earlier run leaves payments and attempts.
        old_keys = [*map(get_velocity_key, (4, 5, 6)), get_attempt_key(6)]
        client.execute_batch([("DEL", key) for key in old_keys])

        redelivered = Payment(4, 35.0, "NZ")
        burst = [Payment(5, 9.99, "BR") for _ in range(4)]
        payments = [redelivered, redelivered, *burst, Payment(6, 2500.0, "JP")]
        asyncio.run(process_payments(arguments.address, store, payments))
        asyncio.run(process_pin_attempts(arguments.address, 6, 10))

        print(f"card 5 is deleted; erasure is {erase_card(client, 5, arguments.erasure_wait)}")
        asyncio.run(process_payments(arguments.address, store, [Payment(5, 9.99, "BR")]))


if __name__ == "__main__":
    main()
