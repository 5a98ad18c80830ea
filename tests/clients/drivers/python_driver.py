"""The driver for redis-py and valkey-glide. tests/clients/driver.py describes the protocol."""

import json
import sys
from collections.abc import Callable
from typing import Any

import glide_sync
import redis

import glide_once
import tierkv

Modes = dict[str, Callable[[list[list[Any]]], object]]
# The default request_timeout, 250 ms, is shorter than a slow commit.
GLIDE_TIMEOUT_MS = 5000


def create_redis_py_modes(client: Any) -> Modes:
    def send_pipeline(commands: list[list[Any]]) -> object:
        with client.pipeline(transaction=False) as pipeline:
            for command in commands:
                pipeline.execute_command(*command)
            return pipeline.execute()

    return {
        "command": lambda commands: client.execute_command(*commands[0]),
        "pipeline": send_pipeline,
    }


def connect_redis_py(port: int, is_standalone: bool) -> Modes:
    if is_standalone:
        return create_redis_py_modes(redis.Redis("127.0.0.1", port))
    modes = create_redis_py_modes(redis.RedisCluster("127.0.0.1", port))
    wrapper = tierkv.Client.from_url(f"redis://127.0.0.1:{port}")
    return {
        **modes,
        "once": lambda commands: wrapper.execute_once(*commands[0]),
        "batch": wrapper.execute_batch,
        "transaction": wrapper.execute_transaction,
    }


def connect_standalone_glide(port: int) -> Modes:
    configuration = glide_sync.GlideClientConfiguration(
        [glide_sync.NodeAddress("127.0.0.1", port)], request_timeout=GLIDE_TIMEOUT_MS
    )
    client = glide_sync.GlideClient.create(configuration)

    def send_pipeline(commands: list[list[Any]]) -> object:
        batch = glide_sync.Batch(is_atomic=False)
        for command in commands:
            batch.custom_command(command)
        return client.exec(batch, raise_on_error=True)

    return {
        "command": lambda commands: client.custom_command(commands[0]),
        "pipeline": send_pipeline,
    }


def connect_glide(port: int) -> Modes:
    configuration = glide_sync.GlideClusterClientConfiguration(
        [glide_sync.NodeAddress("127.0.0.1", port)], request_timeout=GLIDE_TIMEOUT_MS
    )
    client = glide_sync.GlideClusterClient.create(configuration)
    once_client = glide_once.connect("127.0.0.1", port)

    def send_batch(commands: list[list[Any]], is_atomic: bool) -> object:
        batch = glide_sync.ClusterBatch(is_atomic)
        for command in commands:
            batch.custom_command(command)
        return client.exec(batch, raise_on_error=True)

    return {
        "command": lambda commands: client.custom_command(commands[0]),
        "pipeline": lambda commands: send_batch(commands, is_atomic=False),
        "multi": lambda commands: send_batch(commands, is_atomic=True),
        "once": lambda commands: glide_once.execute_once(once_client, commands[0]),
    }


def convert_reply(reply: object) -> object:
    if isinstance(reply, list | tuple):
        return [convert_reply(item) for item in reply]
    if isinstance(reply, bytes):
        return reply.decode()
    if isinstance(reply, Exception):
        raise reply
    # redis-py turns the reply of SET into True.
    return "OK" if reply is True else reply


def main() -> None:
    library, port = sys.argv[1].removesuffix("/standalone"), int(sys.argv[2])
    is_standalone = library != sys.argv[1]
    if library == "glide":
        # GLIDE logs to standard output, which carries the responses.
        glide_sync.Logger.set_logger_config(glide_sync.LogLevel.OFF)
        modes = connect_standalone_glide(port) if is_standalone else connect_glide(port)
    else:
        assert library == f"redis-py-{redis.VERSION[0]}", f"imported redis-py {redis.__version__}"
        modes = connect_redis_py(port, is_standalone)
    for line in sys.stdin:
        mode, commands = json.loads(line)
        try:
            response = {"reply": convert_reply(modes[mode](commands))}
        except Exception as error:
            response = {"error": f"{type(error).__name__}: {error}"}
        print(json.dumps(response), flush=True)


if __name__ == "__main__":
    main()
