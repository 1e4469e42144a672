#!/usr/bin/env python3
"""A silence whose request has timed out must not take effect more than 10 s after it was made.

A proxy holds the PUT of `plimsoll silences add` until 12 s after the command has failed, and then forwards it.
Expected: no silence. CONTROL=1 discards the request.
"""

import socket
import threading
import time

from connector_harness import BASE_PORT, IS_CONTROL, Environment, Webhook, require_setup, run_reproducer, wait_until

PROXY_PORT = BASE_PORT + 60


def serve_connection(downstream: socket.socket, held_requests: list[bytes]) -> None:
    """Forward each request to n0, except a PUT, which is appended to held_requests."""
    upstream = socket.create_connection(("127.0.0.1", BASE_PORT))

    def copy_replies() -> None:
        while reply := upstream.recv(65536):
            downstream.sendall(reply)

    threading.Thread(target=copy_replies, daemon=True).start()
    while data := downstream.recv(65536):
        if held_requests or data.startswith(b"PUT "):
            held_requests.append(data)
        else:
            upstream.sendall(data)


def accept_connections(listener: socket.socket, held_requests: list[bytes]) -> None:
    while True:
        threading.Thread(target=serve_connection, args=(listener.accept()[0], held_requests), daemon=True).start()


def check_promise(environment: Environment) -> bool:
    pager = Webhook()
    held_requests: list[bytes] = []
    threading.Thread(target=accept_connections, args=(socket.create_server(("127.0.0.1", PROXY_PORT)), held_requests), daemon=True).start()
    environment.start_cell()
    environment.apply_config({"receivers": [pager.build_receiver()]})
    environment.commit_bodies({"put_node": {"name": "node-a", "capacity": {"cpu": 1}}})
    start_time = time.monotonic()
    exit_code, output = environment.run_cli(
        "silences", "add", "--node", "node-a", "--for", "2h", "--comment", "upgrade", "--server", f"127.0.0.1:{PROXY_PORT}")
    print(f"silences add exited with {exit_code} after {time.monotonic() - start_time:.0f} s: {output}")
    require_setup(exit_code != 0 and held_requests, "the proxy holds no request")
    time.sleep(12)
    if not IS_CONTROL:
        with socket.create_connection(("127.0.0.1", BASE_PORT), timeout=15) as upstream:
            upstream.sendall(b"".join(held_requests))
            print(f"reply after {time.monotonic() - start_time:.0f} s:", upstream.recv(65536).splitlines()[0].decode())
    environment.commit_bodies({"bind": {"pod": "pod", "namespace": "web", "node": "node-a", "requests": {"cpu": 2}}})
    print("a later over-commit pages:", wait_until(lambda: pager.list_ids(":opened"), 5))
    return not environment.read_records("/v1/silences")


run_reproducer(check_promise)
