"""Forwards TCP connections on loopback with a delay. Usage: delay_proxy.py LISTEN_PORT TARGET_PORT ONE_WAY_DELAY_MS"""

import contextlib
import queue
import socket
import sys
import threading
import time


def forward_bytes(source: socket.socket, destination: socket.socket, delay_seconds: float) -> None:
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
            chunks.put((time.monotonic() + delay_seconds, chunk))
    chunks.put((0.0, b""))


def main() -> None:
    listen_port, target_port, delay_seconds = int(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3]) / 1000
    listener = socket.create_server(("127.0.0.1", listen_port))
    while True:
        client, _ = listener.accept()
        try:
            server = socket.create_connection(("127.0.0.1", target_port))
        except ConnectionRefusedError:
            client.close()
            continue
        for source, destination in ((client, server), (server, client)):
            threading.Thread(target=forward_bytes, args=(source, destination, delay_seconds)).start()


if __name__ == "__main__":
    main()
