"""Unmodified Feast with its Redis online store, on the endpoint and the shard port."""

import signal
from collections.abc import Sequence
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pandas
import pytest
import redis
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, RepoConfig, ValueType
from feast.infra.key_encoding_utils import serialize_entity_key
from feast.protos.feast.types.EntityKey_pb2 import EntityKey
from feast.protos.feast.types.Value_pb2 import Value
from feast.types import Float64, Int64, String

from cluster import PASSWORD, Cluster, run_cluster
from tools.launcher import HOST

ROW_COUNT = 20_000
ABSENT_ROW_COUNT = 100
START_TIME = datetime(2026, 1, 1, tzinfo=timezone.utc)


def create_features(version: int) -> dict[str, list[object]]:
    card_ids = range(ROW_COUNT)
    return {
        "payment_count": [card_id * 3 + version for card_id in card_ids],
        "mean_amount": [card_id / 8 + version for card_id in card_ids],
        "country": [f"country-{card_id % 200}-{version}" for card_id in card_ids],
    }


def create_store(
    cluster: Cluster, directory: Path, redis_type: str, options: str = ""
) -> FeatureStore:
    port = cluster.balancer_port if redis_type == "redis_cluster" else cluster.proxy_ports[-1]
    online_store = {
        "type": "redis",
        "redis_type": redis_type,
        "connection_string": f"{HOST}:{port}{options}",
        "key_ttl_seconds": 86_400,
    }
    config = RepoConfig(
        project="fraud",
        provider="local",
        registry=str(directory / "registry.db"),
        online_store=online_store,
        entity_key_serialization_version=3,
    )
    frames = [
        pandas.DataFrame(create_features(version)).assign(
            card_id=range(ROW_COUNT), event_time=START_TIME + timedelta(days=version, hours=1)
        )
        for version in range(2)
    ]
    pandas.concat(frames, ignore_index=True).to_parquet(directory / "cards.parquet")
    card = Entity(name="card", join_keys=["card_id"], value_type=ValueType.INT64)
    view = FeatureView(
        name="card_profile",
        entities=[card],
        schema=[
            Field(name="payment_count", dtype=Int64),
            Field(name="mean_amount", dtype=Float64),
            Field(name="country", dtype=String),
        ],
        source=FileSource(path=str(directory / "cards.parquet"), timestamp_field="event_time"),
    )
    store = FeatureStore(repo_path=str(directory), config=config)
    store.apply([card, view])
    return store


def materialize_version(store: FeatureStore, version: int) -> None:
    start_time = START_TIME + timedelta(days=version)
    store.materialize(start_time, start_time + timedelta(days=1))


def check_online_features(
    store: FeatureStore, version: int, erased_ids: Sequence[int] = ()
) -> None:
    expected = create_features(version)
    actual = store.get_online_features(
        features=[f"card_profile:{name}" for name in expected],
        entity_rows={"card_id": list(range(ROW_COUNT + ABSENT_ROW_COUNT))},
    ).to_dict()
    for name, values in expected.items():
        for card_id in erased_ids:
            values[card_id] = None
        assert actual[name] == values + [None] * ABSENT_ROW_COUNT


def count_keys(cluster: Cluster) -> int:
    with redis.RedisCluster(HOST, cluster.balancer_port, password=cluster.password) as client:
        return len(list(client.scan_iter()))


@pytest.mark.parametrize(
    ("object_store", "redis_type"),
    [("s3sim", "redis_cluster"), ("minio", "redis_cluster"), ("s3sim", "redis")],
)
def test_features_survive_a_failover_until_teardown(
    tmp_path: Path, object_store: str, redis_type: str
) -> None:
    with run_cluster(tmp_path, object_store) as cluster:
        store = create_store(cluster, tmp_path, redis_type)
        materialize_version(store, 0)
        check_online_features(store, 0)
        assert count_keys(cluster) == ROW_COUNT

        cluster.stop_node(0, signal.SIGKILL)
        cluster.wait_until_converged()
        check_online_features(store, 0)
        materialize_version(store, 1)
        check_online_features(store, 1)

        store.teardown()
        assert count_keys(cluster) == 0
        cluster.stop_node(1, signal.SIGKILL)
        cluster.wait_until_converged()
        assert count_keys(cluster) == 0


@pytest.mark.parametrize("redis_type", ["redis", "redis_cluster"])
def test_a_materialization_omits_erased_entities(tmp_path: Path, redis_type: str) -> None:
    erased_ids = [0, 777, ROW_COUNT - 1]
    with Cluster(tmp_path, ()) as cluster:
        cluster.define_user("feast", "drop_erased_writes")
        cluster.start_cluster()
        options = f",password={PASSWORD}"
        store = create_store(cluster, tmp_path, redis_type, f",username=feast{options}")
        materialize_version(store, 0)
        with cluster.connect_client() as client:
            for card_id in erased_ids:
                key = EntityKey(join_keys=["card_id"], entity_values=[Value(int64_val=card_id)])
                client.erase(serialize_entity_key(key, 3) + b"fraud")
        with pytest.raises(Exception, match="ERASED"):
            materialize_version(create_store(cluster, tmp_path, redis_type, options), 0)
        materialize_version(store, 1)
        check_online_features(store, 1, erased_ids)
        assert count_keys(cluster) == ROW_COUNT - len(erased_ids)
