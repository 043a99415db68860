"""Makes an S3 server on this machine answer as a distant one does."""

import contextlib
import multiprocessing
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator
from fcntl import F_SETPIPE_SZ, fcntl

MIB = 2**20
RELAYS = 4


def relay(source: socket.socket, target: socket.socket, before: Callable[[], None]) -> None:
    """The kernel moves the bytes, so Python is no limit."""
    out, into = os.pipe()
    fcntl(into, F_SETPIPE_SZ, MIB)
    with contextlib.suppress(OSError):
        while left := os.splice(source.fileno(), into, MIB):
            before()
            while left:
                left -= os.splice(out, target.fileno(), left)
        target.shutdown(socket.SHUT_WR)
    os.close(out)
    os.close(into)


def converse(client: socket.socket, port: int, latency_s: float) -> None:
    asked = threading.Event()

    def delay() -> None:
        if asked.is_set():
            asked.clear()
            time.sleep(latency_s)

    with client, socket.create_connection(("127.0.0.1", port)) as server:
        for end in (client, server):
            end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        answers = threading.Thread(target=relay, args=(server, client, delay))
        answers.start()
        relay(client, server, asked.set)
        answers.join()


def accept(listener: socket.socket, port: int, latency_s: float) -> None:
    while True:
        threading.Thread(target=converse, args=(listener.accept()[0], port, latency_s)).start()


@contextlib.contextmanager
def distance(latency_s: float) -> Iterator[None]:
    """Puts a delaying relay between this process's AWS settings and their server."""
    port = int(os.environ["AWS_ENDPOINT_URL_S3"].rpartition(":")[2])
    with socket.create_server(("127.0.0.1", 0), backlog=1024) as listener:
        os.environ["AWS_ENDPOINT_URL_S3"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
        fork = multiprocessing.get_context("fork")
        relays = [
            fork.Process(target=accept, args=(listener, port, latency_s)) for _ in range(RELAYS)
        ]
        for process in relays:
            process.start()
        try:
            yield
        finally:
            for process in relays:
                process.kill()
