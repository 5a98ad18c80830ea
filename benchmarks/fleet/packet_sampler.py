"""Estimates the IPv4 packets and bytes that this machine sends to some hosts. Needs CAP_NET_RAW."""

import ctypes
import socket
import struct
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import suppress

SAMPLING_PERIOD = 64
IP_HEADER_BYTES = 20
# From linux/filter.h, linux/if_ether.h and asm/socket.h.
LOAD_WORD, JUMP_IF_EQUAL, JUMP_IF_ANY_BIT, RETURN = 0x20, 0x15, 0x45, 0x06
PACKET_TYPE_OFFSET, RANDOM_OFFSET, DESTINATION_OFFSET = 0xFFFFF004, 0xFFFFF038, 0xFFF00010
ETH_P_ALL, SO_ATTACH_FILTER = 3, 26


def compile_filter(addresses: Iterable[bytes]) -> bytes:
    """Returns a classic BPF program that passes the IP header of a sample of the packets to `addresses`."""
    drop, accept = (RETURN, 0, 0, 0), (RETURN, 0, 0, IP_HEADER_BYTES)
    instructions = [(LOAD_WORD, 0, 0, RANDOM_OFFSET), (JUMP_IF_ANY_BIT, 0, 1, SAMPLING_PERIOD - 1)]
    instructions += [drop, (LOAD_WORD, 0, 0, PACKET_TYPE_OFFSET)]
    instructions += [(JUMP_IF_EQUAL, 1, 0, socket.PACKET_OUTGOING), drop]
    instructions += [(LOAD_WORD, 0, 0, DESTINATION_OFFSET)]
    for address in addresses:
        instructions += [(JUMP_IF_EQUAL, 0, 1, int.from_bytes(address, "big")), accept]
    return b"".join(struct.pack("HBBI", *instruction) for instruction in [*instructions, drop])


def sample_sent_packets(
    interface: str, hosts: Sequence[str], duration_s: float
) -> tuple[Counter[str], Counter[str]]:
    """Returns the estimated packet and byte counts of the next `duration_s` seconds, by host."""
    hosts_by_address = {socket.inet_aton(socket.gethostbyname(host)): host for host in hosts}
    program = compile_filter(hosts_by_address)
    buffer = ctypes.create_string_buffer(program)
    packet_counts, byte_counts = Counter[str](), Counter[str]()
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as sampler:
        descriptor = struct.pack("HP", len(program) // 8, ctypes.addressof(buffer))
        sampler.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, descriptor)
        sampler.bind((interface, ETH_P_ALL))
        deadline = time.monotonic() + duration_s
        while (timeout_s := deadline - time.monotonic()) > 0:
            sampler.settimeout(timeout_s)
            with suppress(TimeoutError):
                header = sampler.recv(IP_HEADER_BYTES)
                host = hosts_by_address[header[16:]]
                packet_counts[host] += SAMPLING_PERIOD
                byte_counts[host] += SAMPLING_PERIOD * int.from_bytes(header[2:4], "big")
    return packet_counts, byte_counts
