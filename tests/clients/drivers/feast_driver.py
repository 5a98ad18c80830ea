"""The driver for Feast. `SET` writes a feature of the entity that its key names, and `GET` reads it."""

import sys
import tempfile
from datetime import datetime, timezone
from typing import Any

import pandas
from feast import Entity, FeatureStore, FeatureView, Field, FileSource, RepoConfig, ValueType
from feast.types import String
from python_driver import serve_requests


def create_store(directory: str, port: int, is_standalone: bool) -> FeatureStore:
    config = RepoConfig(
        project="fraud",
        provider="local",
        registry=f"{directory}/registry.db",
        online_store={
            "type": "redis",
            "redis_type": "redis" if is_standalone else "redis_cluster",
            "connection_string": f"127.0.0.1:{port}",
        },
        entity_key_serialization_version=3,
    )
    entity = Entity(name="row", join_keys=["key"], value_type=ValueType.STRING)
    view = FeatureView(
        name="rows",
        entities=[entity],
        schema=[Field(name="key", dtype=String), Field(name="value", dtype=String)],
        source=FileSource(path=f"{directory}/unused.parquet", timestamp_field="event_time"),
    )
    store = FeatureStore(repo_path=directory, config=config)
    store.apply([entity, view])
    return store


def main() -> None:
    def write_feature(commands: list[list[Any]]) -> str:
        [[_, key, value]] = commands
        row = {"key": key, "value": value, "event_time": datetime.now(timezone.utc)}
        store.write_to_online_store("rows", pandas.DataFrame([row]))
        return "OK"

    def fetch_features(commands: list[list[Any]]) -> object:
        rows = [{"key": key} for _, key in commands]
        return store.get_online_features(["rows:value"], rows).to_dict()["value"]

    with tempfile.TemporaryDirectory() as directory:
        store = create_store(directory, int(sys.argv[2]), sys.argv[1].endswith("/standalone"))
        serve_requests({"command": write_feature, "fetch": fetch_features})


if __name__ == "__main__":
    main()
