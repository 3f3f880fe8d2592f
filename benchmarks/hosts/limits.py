#!/usr/bin/env python3
"""Measures a host's limits: one core's speed, and the link to another host.

usage: limits.py sink PORT          on the other host; it ends after one measurement
       limits.py measure HOST PORT
"""
import socket
import sys
import time
import zlib

PINGS = 300
SEND_SECONDS = 4
BLOCK = bytes(range(256)) * 1024


def busy_seconds():
    with open("/proc/stat") as stat:
        user, nice, system, _, _, irq, softirq = map(int, stat.readline().split()[1:8])
    return (user + nice + system + irq + softirq) / 100


def sink(port):
    link, _ = socket.create_server(("", port)).accept()
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(PINGS):
        link.send(link.recv(1))
    buffer = bytearray(1 << 20)
    while link.recv_into(buffer):
        pass


def round_trips_millis(link):
    for _ in range(PINGS):
        start = time.monotonic()
        link.send(b".")
        link.recv(1)
        yield (time.monotonic() - start) * 1000


def measure(host, port):
    start = time.monotonic()
    for _ in range(400):
        zlib.compress(BLOCK)
    deflate_mb_per_second = 400 * len(BLOCK) / (time.monotonic() - start) / 1e6

    link = socket.create_connection((host, port))
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    trips = sorted(round_trips_millis(link))
    start, busy_before, sent = time.monotonic(), busy_seconds(), 0
    while time.monotonic() - start < SEND_SECONDS:
        link.sendall(BLOCK)
        sent += len(BLOCK)
    seconds = time.monotonic() - start
    print(
        f"deflate {deflate_mb_per_second:.0f} MB/s a core;"
        f" round trip p50 {trips[PINGS // 2]:.1f} ms, p99 {trips[PINGS * 99 // 100]:.1f};"
        f" sent {sent / seconds / 1e6:.0f} MB/s with {(busy_seconds() - busy_before) / seconds:.2f} cores busy"
    )


match sys.argv[1:]:
    case ["sink", port]:
        sink(int(port))
    case ["measure", host, port]:
        measure(host, int(port))
    case _:
        sys.exit(__doc__)
