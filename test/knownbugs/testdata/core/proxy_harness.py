"""A cell whose peers connect through TCP proxies on BASE_PORT+20 and above."""
import queue
import socket
import threading

from harness import *


def start_thread(function: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments, daemon=True).start()


class ProxiedCell(Cell):
    """The links of the nodes in `remote` delay their bytes by `delay_seconds`, and those of `isolated` hold them back."""

    delay_seconds = 0.0
    remote: frozenset[int] = frozenset(range(5))
    isolated: frozenset[int] = frozenset()
    # A connection of an isolated node stops at its first chunk of at least min_held_bytes.
    min_held_bytes = 0

    def get_peer_port(self, source: int, target: int) -> int:
        return BASE_PORT + (10 + target if source == target or not {source, target} & self.remote else 20 + 8 * source + target)

    def start_all(self) -> None:
        for source in self.indexes:
            for target in set(self.indexes if source in self.remote else self.remote) - {source}:
                start_thread(self.run_proxy, socket.create_server(("127.0.0.1", self.get_peer_port(source, target))), source, target)
        super().start_all()

    def run_proxy(self, listener: socket.socket, source: int, target: int) -> None:
        while True:
            accepted, _ = listener.accept()
            try:
                dialed = socket.create_connection(("127.0.0.1", BASE_PORT + 10 + target))
            except OSError:
                accepted.close()
                continue
            for reader, writer in ((accepted, dialed), (dialed, accepted)):
                writer.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                start_thread(self.copy_bytes, reader, writer, {source, target})

    def copy_bytes(self, reader: socket.socket, writer: socket.socket, endpoints: set[int]) -> None:
        chunks: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()

        def write_chunks() -> None:
            try:
                while True:
                    due, data = chunks.get()
                    time.sleep(max(0, due - time.monotonic()))
                    while endpoints & self.isolated and len(data) >= self.min_held_bytes:
                        time.sleep(0.02)
                    if not data:
                        return writer.shutdown(socket.SHUT_RDWR)
                    writer.sendall(data)
            except OSError:
                pass
        start_thread(write_chunks)
        chunk = None
        while chunk != b"":
            try:
                chunk = reader.recv(65536)
            except OSError:
                chunk = b""
            chunks.put((time.monotonic() + self.delay_seconds, chunk))
