"""The driver for redis-py and valkey-glide. tests/clients/driver.py describes the protocol."""

import json
import sys
import threading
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
    watching_pipelines: list[Any] = []

    def send_pipeline(pipeline: Any, commands: list[list[Any]]) -> object:
        with pipeline:
            for command in commands:
                pipeline.execute_command(*command)
            return pipeline.execute()

    def watch_key(commands: list[list[Any]]) -> object:
        watching_pipelines.append(pipeline := client.pipeline(transaction=True))
        pipeline.watch(commands[0][1])
        return pipeline.execute_command(*commands[0])

    def send_transaction(commands: list[list[Any]]) -> object:
        pipeline = (
            watching_pipelines.pop() if watching_pipelines else client.pipeline(transaction=True)
        )
        pipeline.multi()
        return send_pipeline(pipeline, commands)

    return {
        "watch": watch_key,
        "multi": send_transaction,
        "command": lambda commands: client.execute_command(*commands[0]),
        "pipeline": lambda commands: send_pipeline(client.pipeline(transaction=False), commands),
        "scan": lambda commands: list(client.scan_iter(commands[0][0])),
    }


def connect_redis_py(port: int, options: list[str], client_name: str | None) -> Modes:
    client_class = redis.Redis if "standalone" in options else redis.RedisCluster
    interval_s = int("health-check" in options)
    modes = create_redis_py_modes(
        client_class("127.0.0.1", port, client_name=client_name, health_check_interval=interval_s)
    )
    wrapper = tierkv.Client.from_url(f"redis://127.0.0.1:{port}")
    return {
        **modes,
        "once": lambda commands: wrapper.execute_once(*commands[0]),
        "batch": wrapper.execute_batch,
        "transaction": wrapper.execute_transaction,
    }


def connect_standalone_glide(port: int, timeout_ms: int | None, client_name: str | None) -> Modes:
    configuration = glide_sync.GlideClientConfiguration(
        [glide_sync.NodeAddress("127.0.0.1", port)],
        request_timeout=timeout_ms,
        client_name=client_name,
    )
    client = glide_sync.GlideClient.create(configuration)

    def send_batch(commands: list[list[Any]], is_atomic: bool) -> object:
        batch = glide_sync.Batch(is_atomic)
        for command in commands:
            batch.custom_command(command)
        return client.exec(batch, raise_on_error=True)

    def scan_keys(commands: list[list[Any]]) -> object:
        pages: list[Any] = [client.scan("0", commands[0][0])]
        while pages[-1][0] != b"0":
            pages.append(client.scan(pages[-1][0], commands[0][0]))
        return [key for _, keys in pages for key in keys]

    return {
        "command": lambda commands: client.custom_command(commands[0]),
        "pipeline": lambda commands: send_batch(commands, is_atomic=False),
        "multi": lambda commands: send_batch(commands, is_atomic=True),
        "scan": scan_keys,
    }


def connect_glide(port: int, timeout_ms: int | None, client_name: str | None) -> Modes:
    configuration = glide_sync.GlideClusterClientConfiguration(
        [glide_sync.NodeAddress("127.0.0.1", port)],
        request_timeout=timeout_ms,
        client_name=client_name,
    )
    client = glide_sync.GlideClusterClient.create(configuration)
    once_client = glide_once.connect("127.0.0.1", port)

    def send_batch(commands: list[list[Any]], is_atomic: bool) -> object:
        batch = glide_sync.ClusterBatch(is_atomic)
        for command in commands:
            batch.custom_command(command)
        return client.exec(batch, raise_on_error=True)

    def scan_keys(commands: list[list[Any]]) -> object:
        pages: list[Any] = [(glide_sync.ClusterScanCursor(), [])]
        while not pages[-1][0].is_finished():
            pages.append(client.scan(pages[-1][0], commands[0][0]))
        return [key for _, keys in pages for key in keys]

    return {
        "command": lambda commands: client.custom_command(commands[0]),
        "scan": scan_keys,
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


def serve_requests(modes: Modes) -> None:
    for line in sys.stdin:
        mode, commands = json.loads(line)
        try:
            response = {"reply": convert_reply(modes[mode](commands))}
        except Exception as error:
            response = {"error": f"{type(error).__name__}: {error}"}
        print(json.dumps(response), flush=True)


def main() -> None:
    (library, *options), port = sys.argv[1].split("/"), int(sys.argv[2])
    client_name = "tierkv-watch-driver" if "declared" in options else None
    if library == "glide":
        # GLIDE logs to standard output, which carries the responses.
        glide_sync.Logger.set_logger_config(glide_sync.LogLevel.OFF)
        timeout_ms = None if "default-timeout" in options else GLIDE_TIMEOUT_MS
        if "standalone" in options:
            modes = connect_standalone_glide(port, timeout_ms, client_name)
        else:
            modes = connect_glide(port, timeout_ms, client_name)
    else:
        assert library == f"redis-py-{redis.VERSION[0]}", f"imported redis-py {redis.__version__}"
        modes = connect_redis_py(port, options, client_name)

    def start_command(commands: list[list[Any]]) -> None:
        threading.Thread(target=modes["command"], args=[commands]).start()

    def watch_key(commands: list[list[Any]]) -> object:
        modes["command"]([["WATCH", commands[0][1]]])
        return modes["command"](commands)

    serve_requests(
        {"watch": watch_key, **modes, "fetch": modes["pipeline"], "background": start_command}
    )


if __name__ == "__main__":
    main()
