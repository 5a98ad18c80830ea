#!/usr/bin/env python3
"""Starts and stops one machine's processes in a multi-machine benchmark. README.md has the procedure.

Options that this script does not know are passed to tierkv. Set TIERKV_PASSWORD on every machine.
"""

import argparse
import os
import resource
import select
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from inventory import ROUTER_PORT, STORE_PORT, Inventory

VALKEY_PORT_OFFSET, VALKEY_BUS_PORT_OFFSET = 100, 101
VALKEY_JOIN_TIMEOUT_S = 120
SLOT_COUNT = 16384
START_TIME_FIELD = 19


class Host:
    """The processes of one machine. They outlive this script, and are identified by PID and start time."""

    def __init__(self, inventory: Inventory, name: str, tierkv_options: list[str]) -> None:
        self.inventory, self.name, self.tierkv_options = inventory, name, tierkv_options
        self.nodes = [node for node in inventory.list_nodes() if node.host == name]
        self.directory = Path(inventory.directory) / name
        self.directory.mkdir(parents=True, exist_ok=True)
        _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))

    def find_process(self, name: str) -> int | None:
        with suppress(OSError):
            pid, start_time = (self.directory / f"{name}.pid").read_text().split()
            fields = read_process_fields(int(pid))
            if fields[START_TIME_FIELD] == start_time and fields[0] != "Z":
                return int(pid)
        return None

    def start_process(self, name: str, *command: str) -> None:
        if self.find_process(name):
            return
        environment = create_environment(name)
        with (self.directory / f"{name}.log").open("a") as log:
            pid = subprocess.Popen(
                command, stdout=log, stderr=log, env=environment, start_new_session=True
            ).pid
        start_time = read_process_fields(pid)[START_TIME_FIELD]
        (self.directory / f"{name}.pid").write_text(f"{pid} {start_time}")

    def stop_process(self, name: str) -> None:
        if pid := self.find_process(name):
            descriptor = os.pidfd_open(pid)
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
            select.select([descriptor], [], [])
            os.close(descriptor)

    def stop_all_processes(self) -> None:
        for pid_file in self.directory.glob("*.pid"):
            self.stop_process(pid_file.stem)

    def start_store(self) -> None:
        self.start_process(
            "store",
            *(self.inventory.binary, "s3sim", f"--listen={self.name}:{STORE_PORT}"),
            *(f"--dir={self.directory}/store", "--latency=s3", "--opaque-etags"),
        )

    def connect_store(self) -> list[str]:
        """Starts a local router if the store has several machines. Returns the store's options."""
        shards = [f"{host}:{STORE_PORT}" for host in self.inventory.store_hosts]
        address = shards[0] if len(shards) == 1 else f"{self.name}:{ROUTER_PORT}"
        if len(shards) > 1:
            options = (f"--listen={address}", f"--shards={','.join(shards)}")
            self.start_process("router", self.inventory.binary, "s3sim-router", *options)
        return [f"--store={self.inventory.store}", f"--endpoint=http://{address}"]

    def initialize_cluster(self) -> None:
        command = [self.inventory.binary, "init", *self.connect_store(), *self.tierkv_options]
        subprocess.run(command, env=create_environment("init"), check=True)

    def start_nodes(self) -> None:
        for node in self.nodes:
            self.start_process(
                node.name,
                *(self.inventory.binary, "serve", *self.connect_store()),
                *(f"--node-id={node.name}", f"--zone={node.zone}"),
                *(f"--listen={node.host}:{node.port}", f"--cache-dir={self.directory / node.name}"),
                *self.inventory.serve_options,
                *self.tierkv_options,
            )

    def list_node_pids(self) -> list[int]:
        return [pid for node in self.nodes if (pid := self.find_process(node.name))]

    def kill_nodes(self) -> None:
        for node in self.nodes:
            self.stop_process(node.name)

    def freeze_nodes(self) -> None:
        for pid in self.list_node_pids():
            os.kill(pid, signal.SIGSTOP)

    def remove_caches(self) -> None:
        for node in self.nodes:
            shutil.rmtree(self.directory / node.name, ignore_errors=True)

    def start_valkey(self) -> None:
        """Starts a primary without replicas or persistence. Needs valkey-server and valkey-cli on PATH."""
        address = socket.gethostbyname(self.name)
        settings = {
            "bind": address,
            "bind-source-addr": address,
            "cluster-announce-ip": address,
            "port": self.inventory.first_port + VALKEY_PORT_OFFSET,
            "cluster-enabled": "yes",
            "cluster-port": self.inventory.first_port + VALKEY_BUS_PORT_OFFSET,
            "requirepass": os.environ["TIERKV_PASSWORD"],
            "dir": self.directory,
            "save": "",
        }
        settings_file = self.directory / "valkey.conf"
        settings_file.write_text("".join(f'{name} "{value}"\n' for name, value in settings.items()))
        (self.directory / "nodes.conf").unlink(missing_ok=True)
        self.start_process("valkey", "valkey-server", str(settings_file))

    def join_valkey(self) -> None:
        hosts, first_port = self.inventory.list_hosts(), self.inventory.first_port
        ports = first_port + VALKEY_PORT_OFFSET, first_port + VALKEY_BUS_PORT_OFFSET

        def execute_command(*arguments: object) -> str:
            command = ["valkey-cli", "-e", "-h", self.name, "-p", ports[0], "CLUSTER", *arguments]
            environment = {**os.environ, "REDISCLI_AUTH": os.environ["TIERKV_PASSWORD"]}
            return subprocess.check_output(list(map(str, command)), env=environment, text=True)

        index = hosts.index(self.name)
        first_slot, end_slot = (SLOT_COUNT * bound // len(hosts) for bound in (index, index + 1))
        execute_command("ADDSLOTSRANGE", first_slot, end_slot - 1)
        for address in map(socket.gethostbyname, hosts[:index]):
            execute_command("MEET", address, *ports)
        deadline = time.monotonic() + VALKEY_JOIN_TIMEOUT_S
        while "cluster_state:ok" not in execute_command("INFO"):
            if time.monotonic() > deadline:
                raise SystemExit(f"the Valkey cluster did not form in {VALKEY_JOIN_TIMEOUT_S} s")
            time.sleep(1)


def read_process_fields(pid: int) -> list[str]:
    """Returns the fields of /proc/PID/stat that follow the command name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def create_environment(process_name: str) -> dict[str, str]:
    """The stand-in tells nodes apart by their access key IDs."""
    return {
        **os.environ,
        "AWS_ACCESS_KEY_ID": process_name,
        "AWS_SECRET_ACCESS_KEY": "benchmark",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_REGION": "us-east-1",
    }


def main() -> None:
    commands: dict[str, Callable[[Host], None]] = {
        "start-store": Host.start_store,
        "init": Host.initialize_cluster,
        "start": Host.start_nodes,
        "kill": Host.kill_nodes,
        "remove-caches": Host.remove_caches,
        "start-valkey": Host.start_valkey,
        "join-valkey": Host.join_valkey,
        "stop-all": Host.stop_all_processes,
    }
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("inventory", type=Inventory.read_file)
    parser.add_argument("host", help="this machine's name in the inventory")
    parser.add_argument("commands", nargs="+", choices=commands)
    options, tierkv_options = parser.parse_known_args()
    host = Host(options.inventory, options.host, tierkv_options)
    for command in options.commands:
        commands[command](host)


if __name__ == "__main__":
    main()
