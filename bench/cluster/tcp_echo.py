#!/usr/bin/env python3
"""Measures the round trip of a bare TCP echo, which is the part of a request's latency that the machines add."""

import argparse
import itertools
import socket
import socketserver
import time

MESSAGE = bytes(64)
INTERVAL_SECONDS = 0.02


class EchoHandler(socketserver.StreamRequestHandler):
    disable_nagle_algorithm = True

    def handle(self) -> None:
        while message := self.rfile.read(len(MESSAGE)):
            self.wfile.write(message)


class EchoServer(socketserver.ThreadingTCPServer):
    allow_reuse_address = True
    daemon_threads = True
    request_queue_size = 128


def parse_address(text: str) -> tuple[str, int]:
    host, _, port = text.rpartition(":")
    return host, int(port)


def print_round_trips(addresses: list[tuple[str, int]]) -> None:
    """Prints the Unix time and the milliseconds of each round trip, to the addresses in turn."""
    connections = [socket.create_connection(address) for address in addresses]
    for connection in connections:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for address, connection in itertools.cycle(zip(addresses, connections)):
        start_seconds = time.perf_counter()
        connection.sendall(MESSAGE)
        if connection.recv(len(MESSAGE), socket.MSG_WAITALL) != MESSAGE:
            raise ConnectionError(f"the echo server {address} closed the connection")
        print(f"{time.time():.1f} {(time.perf_counter() - start_seconds) * 1e3:.2f}", flush=True)
        time.sleep(INTERVAL_SECONDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    mode = parser.add_mutually_exclusive_group(required=True)
    mode.add_argument("--listen", type=parse_address, metavar="HOST:PORT")
    mode.add_argument("--connect", type=parse_address, metavar="HOST:PORT", nargs="+")
    arguments = parser.parse_args()
    if arguments.listen:
        EchoServer(arguments.listen, EchoHandler).serve_forever()
    else:
        print_round_trips(arguments.connect)


if __name__ == "__main__":
    main()
