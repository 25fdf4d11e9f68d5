"""TCP proxies in front of the nodes' peer ports, which can block any direction between two nodes.

Blocked bytes are delayed, not dropped, as TCP does in a partition. They arrive late when the link is restored.
"""

import contextlib
import socket
import threading
from collections.abc import Callable, Iterable

from node_process import find_socket_owner


class Network:
    def __init__(self, get_process_ids: Callable[[], list[int | None]]) -> None:
        self.get_process_ids = get_process_ids
        self.blocked_links: set[tuple[int, int]] = set()
        self.condition = threading.Condition()

    def set_blocked_links(self, links: Iterable[tuple[int, int]]) -> None:
        """Blocks exactly `links`, which are pairs of a sender's and a receiver's index."""
        with self.condition:
            self.blocked_links = set(links)
            self.condition.notify_all()

    def start_proxy(self, node_index: int, proxy_port: int, peer_port: int) -> None:
        listener = socket.create_server(("127.0.0.1", proxy_port))

        def accept_connections() -> None:
            while True:
                arguments = (listener.accept()[0], node_index, peer_port)
                threading.Thread(target=self.serve_connection, args=arguments, daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()

    def serve_connection(self, inbound: socket.socket, node_index: int, peer_port: int) -> None:
        with contextlib.suppress(OSError), inbound, socket.create_connection(("127.0.0.1", peer_port)) as outbound:
            source_index = find_socket_owner(inbound.getpeername()[1], inbound.getsockname()[1], self.get_process_ids())
            if source_index is None:
                return
            arguments = (outbound, inbound, (node_index, source_index))
            reverse_thread = threading.Thread(target=self.forward_bytes, args=arguments, daemon=True)
            reverse_thread.start()
            self.forward_bytes(inbound, outbound, (source_index, node_index))
            reverse_thread.join()

    def forward_bytes(self, source: socket.socket, destination: socket.socket, link: tuple[int, int]) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                self.wait_until_unblocked(link)
                destination.sendall(data)
        self.wait_until_unblocked(link)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def wait_until_unblocked(self, link: tuple[int, int]) -> None:
        if link in self.blocked_links:
            with self.condition:
                self.condition.wait_for(lambda: link not in self.blocked_links)
