"""Batch features of each card, defined in Feast and served from tierkv."""

import random
from datetime import datetime, timedelta, timezone
from pathlib import Path

import pandas
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, RepoConfig, ValueType
from feast.infra.key_encoding_utils import serialize_entity_key
from feast.protos.feast.types.EntityKey_pb2 import EntityKey
from feast.protos.feast.types.Value_pb2 import Value
from feast.types import Float64, String

PROJECT = "fraud_example"
KEY_SERIALIZATION_VERSION = 3
FEATURES = ["card_profile:mean_amount", "card_profile:home_country"]
COUNTRIES = ["NZ", "DE", "BR", "JP"]


def materialize_profiles(address: str, directory: Path, card_count: int) -> FeatureStore:
    """Generate synthetic profiles in `directory`, and load them through the endpoint at `address`."""
    now = datetime.now(timezone.utc)
    generator = random.Random(0)
    profiles = {
        "card_id": range(card_count),
        "mean_amount": [round(generator.uniform(20, 80), 2) for _ in range(card_count)],
        "home_country": [COUNTRIES[card_id % len(COUNTRIES)] for card_id in range(card_count)],
        "event_time": now,
    }
    path = directory / "profiles.parquet"
    pandas.DataFrame(profiles).to_parquet(path)

    card = Entity(name="card", join_keys=["card_id"], value_type=ValueType.INT64)
    view = FeatureView(
        name="card_profile",
        entities=[card],
        schema=[Field(name="mean_amount", dtype=Float64), Field(name="home_country", dtype=String)],
        source=FileSource(path=str(path), timestamp_field="event_time"),
    )
    config = RepoConfig(
        project=PROJECT,
        provider="local",
        registry=str(directory / "registry.db"),
        online_store={"type": "redis", "connection_string": address},
        entity_key_serialization_version=KEY_SERIALIZATION_VERSION,
    )
    store = FeatureStore(repo_path=str(directory), config=config)
    store.apply([card, view])
    store.materialize(now - timedelta(minutes=1), now + timedelta(minutes=1))
    return store


def get_profile_key(card_id: int) -> bytes:
    """Return the key of the hash in which Feast keeps all features of `card_id`."""
    entity_key = EntityKey(join_keys=["card_id"], entity_values=[Value(int64_val=card_id)])
    return serialize_entity_key(entity_key, KEY_SERIALIZATION_VERSION) + PROJECT.encode()
