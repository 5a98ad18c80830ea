"""Estimates the IPv4 packets and bytes that this machine sends to some hosts. Needs CAP_NET_RAW."""

import ctypes
import socket
import struct
import time
from collections.abc import Sequence
from contextlib import suppress

SAMPLING_PERIOD = 64
IP_HEADER_BYTES = 20
# From linux/filter.h, linux/if_ether.h and asm/socket.h.
LOAD_WORD, JUMP_IF_EQUAL, JUMP_IF_ANY_BIT, RETURN = 0x20, 0x15, 0x45, 0x06
PACKET_TYPE_OFFSET, RANDOM_OFFSET, DESTINATION_OFFSET = 0xFFFFF004, 0xFFFFF038, 0xFFF00010
ETH_P_ALL, SO_ATTACH_FILTER = 3, 26


def compile_filter(hosts: Sequence[str]) -> bytes:
    """Returns a classic BPF program that passes the IP header of a sample of the packets to `hosts`."""
    drop, accept = (RETURN, 0, 0, 0), (RETURN, 0, 0, IP_HEADER_BYTES)
    instructions = [(LOAD_WORD, 0, 0, RANDOM_OFFSET), (JUMP_IF_ANY_BIT, 0, 1, SAMPLING_PERIOD - 1)]
    instructions += [drop, (LOAD_WORD, 0, 0, PACKET_TYPE_OFFSET)]
    instructions += [(JUMP_IF_EQUAL, 1, 0, socket.PACKET_OUTGOING), drop]
    instructions += [(LOAD_WORD, 0, 0, DESTINATION_OFFSET)]
    for host in hosts:
        address = int.from_bytes(socket.inet_aton(socket.gethostbyname(host)), "big")
        instructions += [(JUMP_IF_EQUAL, 0, 1, address), accept]
    return b"".join(struct.pack("HBBI", *instruction) for instruction in [*instructions, drop])


def sample_sent_packets(interface: str, hosts: Sequence[str], duration_s: float) -> tuple[int, int]:
    """Returns the estimated packet count and byte count of the next `duration_s` seconds."""
    program = compile_filter(hosts)
    buffer = ctypes.create_string_buffer(program)
    lengths = []
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as sampler:
        descriptor = struct.pack("HP", len(program) // 8, ctypes.addressof(buffer))
        sampler.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, descriptor)
        sampler.bind((interface, ETH_P_ALL))
        deadline = time.monotonic() + duration_s
        while (timeout_s := deadline - time.monotonic()) > 0:
            sampler.settimeout(timeout_s)
            with suppress(TimeoutError):
                lengths.append(int.from_bytes(sampler.recv(IP_HEADER_BYTES)[2:4], "big"))
    return len(lengths) * SAMPLING_PERIOD, sum(lengths) * SAMPLING_PERIOD
