"""Forwards TCP connections on loopback with a delay. Usage: delay_proxy.py LISTEN_PORT TARGET_PORT ONE_WAY_DELAY_MS

A line "PROCESS_ID DELAY_MS" on the standard input sets the delay of what that process sends on its open connections.
"""

import contextlib
import queue
import socket
import sys
import threading
import time

from node_process import find_socket_owner

# The delay of the bytes that arrive on each open socket.
delay_seconds: dict[socket.socket, float] = {}


def forward_bytes(source: socket.socket, destination: socket.socket) -> None:
    """Copies one direction until it ends. Threads sleep with microsecond resolution, which asyncio does not."""
    chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

    def send_chunks() -> None:
        with contextlib.suppress(OSError):
            for due_time, chunk in iter(chunks.get, (0.0, b"")):
                time.sleep(max(0.0, due_time - time.monotonic()))
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_RDWR)

    destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    threading.Thread(target=send_chunks).start()
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 16):
            chunks.put((time.monotonic() + delay_seconds[source], chunk))
    del delay_seconds[source]
    chunks.put((0.0, b""))


def read_delay_changes() -> None:
    for process_id, delay_ms in map(str.split, sys.stdin):
        for source in list(delay_seconds):
            with contextlib.suppress(OSError):
                if find_socket_owner(source.getpeername()[1], source.getsockname()[1], [int(process_id)]) is not None:
                    delay_seconds[source] = float(delay_ms) / 1000


def main() -> None:
    listen_port, target_port, delay_ms = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
    listener = socket.create_server(("127.0.0.1", listen_port))
    threading.Thread(target=read_delay_changes, daemon=True).start()
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except ConnectionRefusedError:
            client.close()
            continue
        for source, destination in ((client, server), (server, client)):
            delay_seconds[source] = delay_ms / 1000
            threading.Thread(target=forward_bytes, args=(source, destination)).start()


if __name__ == "__main__":
    main()
