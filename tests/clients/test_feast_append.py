"""The append mode of unmodified Feast, which keeps each entity's events in a sorted set."""

import signal
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pandas
import redis
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, RepoConfig, ValueType
from feast.online_config import OnlineConfig
from feast.protos.feast.types.Value_pb2 import Map
from feast.types import Int64

from cluster import run_cluster
from tools.launcher import HOST

CARD_COUNT = 300
MAX_LENGTH = 5
TIMESTAMP_BYTES = 8


def create_store(directory: Path, port: int) -> FeatureStore:
    config = RepoConfig(
        project="fraud",
        provider="local",
        registry=str(directory / "registry.db"),
        online_store={
            "type": "redis",
            "connection_string": f"{HOST}:{port}",
            "key_ttl_seconds": 86_400,
        },
        entity_key_serialization_version=3,
    )
    card = Entity(name="card", join_keys=["card_id"], value_type=ValueType.INT64)
    view = FeatureView(
        name="payments",
        entities=[card],
        schema=[Field(name="card_id", dtype=Int64), Field(name="amount", dtype=Int64)],
        source=FileSource(path=str(directory / "unused.parquet"), timestamp_field="event_time"),
        online_config=OnlineConfig(
            mode="sequence", write_mode="append", max_length=MAX_LENGTH, max_age=timedelta(hours=1)
        ),
    )
    store = FeatureStore(repo_path=str(directory), config=config)
    store.apply([card, view])
    return store


def compute_amount(card_id: int, minute: int) -> int:
    return card_id * 1000 + minute


def check_events(client: redis.Redis, minutes: range) -> None:
    """Feast has no call that reads a sequence, so this decodes its members."""
    sequences = [
        [
            Map.FromString(member[TIMESTAMP_BYTES:]).val["amount"].int64_val
            for member in client.execute_command("ZRANGE", key, 0, -1)
        ]
        for key in set(client.scan_iter("seq:*"))
    ]
    assert sorted(sequences) == [
        [compute_amount(card_id, minute) for minute in minutes] for card_id in range(CARD_COUNT)
    ]


def test_appended_events_are_trimmed_and_survive_a_failover(tmp_path: Path) -> None:
    start_time = datetime.now(timezone.utc) - timedelta(minutes=10)

    def append_events(*minutes: int) -> None:
        rows = [
            {
                "card_id": card_id,
                "amount": compute_amount(card_id, minute),
                "event_time": start_time + timedelta(minutes=minute),
            }
            for card_id in range(CARD_COUNT)
            for minute in minutes
        ]
        store.write_to_online_store("payments", pandas.DataFrame(rows))

    with (
        run_cluster(tmp_path) as cluster,
        redis.Redis(HOST, cluster.proxy_ports[-1]) as client,
    ):
        store = create_store(tmp_path, cluster.proxy_ports[-1])
        append_events(-120, 0, 1, 2)
        check_events(client, range(3))

        # The endpoint holds this write until another node has taken over.
        cluster.stop_node(0, signal.SIGKILL)
        append_events(2, 3)
        check_events(client, range(4))
        append_events(4, 5, 6)
        check_events(client, range(7 - MAX_LENGTH, 7))

        store.teardown()
        assert list(client.scan_iter()) == []
