"""Cells, sources and receivers on loopback, for the reproducers in this directory.

Environment: PLIMSOLL (the binary), BASE_PORT (100 ports are
used from it) and CONTROL (1 omits the trigger).
Exit codes of a reproducer: 1 while the bug exists, 0 if the promise holds, 2 if the set-up failed.
"""

from __future__ import annotations

import base64
import http.client
import http.server
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NoReturn

JsonObject = dict[str, Any]

BASE_PORT = int(os.environ.get("BASE_PORT", "30600"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
CLUSTER = "eu-1"
RECEIVER_PORT, ALERTMANAGER_PORT = BASE_PORT + 80, BASE_PORT + 90


class SetupError(Exception):
    """A step that precedes the checked behaviour failed."""


def require_setup(is_satisfied: object, description: str) -> None:
    if not is_satisfied:
        raise SetupError(description)


def wait_until(condition: Callable[[], object], timeout_seconds: float) -> bool:
    """Return whether condition held within timeout_seconds."""
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        if condition():
            return True
        time.sleep(0.1)
    return False


def send_plain_request(port: int, method: str, path: str, body: str | None = None, timeout_seconds: float = 5) -> tuple[int, str]:
    """Return the status code and the body. The status code is 0 after a transport error."""
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout_seconds)
    try:
        connection.request(method, path, body, {"Content-Type": "application/json"})
        response = connection.getresponse()
        return response.status, response.read().decode()
    except (OSError, http.client.HTTPException) as error:
        return 0, str(error)
    finally:
        connection.close()


class Webhook:
    """An HTTP server that records each POST, and replies after delay_seconds with status_code and headers."""

    def __init__(self, index: int = 0) -> None:
        self.url = f"http://127.0.0.1:{RECEIVER_PORT + index}/"
        self.requests: list[JsonObject] = []
        self.status_code = 200
        self.delay_seconds = 0.0
        self.headers: dict[str, str] = {}
        webhook = self

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_POST(self) -> None:
                body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                webhook.requests.append({"id": self.headers.get("webhook-id"), "body": body, "time": time.monotonic()})
                time.sleep(webhook.delay_seconds)
                self.send_response(webhook.status_code)
                for name, value in {"Content-Length": "0", **webhook.headers}.items():
                    self.send_header(name, value)
                self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 1024

            def handle_error(self, *_: object) -> None:
                pass

        threading.Thread(target=Server(("127.0.0.1", RECEIVER_PORT + index), Handler).serve_forever, daemon=True).start()

    def build_receiver(self, name: str = "pager", mode: str = "incidents", **fields: object) -> JsonObject:
        return {"name": name, "webhook": {"url": self.url, "signing_secret": "key", "mode": mode}, **fields}

    def list_ids(self, suffix: str = "") -> list[str]:
        return [request["id"] for request in list(self.requests) if request["id"].endswith(suffix)]


class Environment:
    """Owns every process and file of one run."""

    def __init__(self) -> None:
        self.binary = os.environ["PLIMSOLL"]
        self.directory = Path(tempfile.mkdtemp(prefix="plimsoll-pages-"))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        (self.directory / "secrets").mkdir(mode=0o700)
        (self.directory / "secrets/key").write_text("whsec_" + base64.b64encode(secrets.token_bytes(32)).decode())

    def close(self) -> None:
        for name in list(self.processes):
            self.stop_process(name)
        shutil.rmtree(self.directory)

    def start_process(self, name: str, command: Sequence[object]) -> None:
        with (self.directory / f"{name}.log").open("ab") as output:
            self.processes[name] = subprocess.Popen(list(map(str, command)), stdin=subprocess.DEVNULL, stdout=output, stderr=output)

    def stop_process(self, name: str, signal_number: int = signal.SIGKILL) -> int:
        self.processes[name].send_signal(signal_number)
        exit_code = self.processes[name].wait(60)
        del self.processes[name]
        return exit_code

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    def write_json(self, name: str, document: object) -> Path:
        path = self.directory / name
        path.write_text(json.dumps(document))
        return path

    def run_cli(self, *arguments: object) -> tuple[int, str]:
        result = subprocess.run([self.binary, *map(str, arguments)], capture_output=True, text=True, timeout=120, check=False)
        return result.returncode, (result.stdout + result.stderr).strip()

    def start_alertmanager(self) -> str:
        """Start an Alertmanager without peers, and return its URL."""
        binary = os.environ.get("ALERTMANAGER") or shutil.which("prometheus-alertmanager") or shutil.which("alertmanager")
        require_setup(binary, "no Alertmanager binary")
        config_path = self.write_json("alertmanager.json", {"route": {"receiver": "none"}, "receivers": [{"name": "none"}]})
        self.start_process("alertmanager", [
            binary, f"--config.file={config_path}", f"--storage.path={self.directory}/alertmanager",
            f"--web.listen-address=127.0.0.1:{ALERTMANAGER_PORT}", "--cluster.listen-address="])
        require_setup(wait_until(lambda: send_plain_request(ALERTMANAGER_PORT, "GET", "/-/ready")[0] == 200, 20), "Alertmanager is not ready")
        return f"http://127.0.0.1:{ALERTMANAGER_PORT}"

    def list_firing_incidents(self) -> list[JsonObject]:
        code, body = send_plain_request(ALERTMANAGER_PORT, "GET", "/api/v2/alerts")
        require_setup(code == 200, f"Alertmanager returned {code}")
        return [alert["labels"] for alert in json.loads(body) if alert["labels"]["alertname"] == "PlimsollIncident"]

    def write_cell_map(self, *cells: Cell) -> Path:
        """Return a cell map whose first cell has the directory and every new cluster."""
        listed = [{"name": cell.name, "default": cell is cells[0], "servers": cell.format_servers().split(",")} for cell in cells]
        return self.write_json(f"cells-{secrets.token_hex(4)}.json", {"cells": listed})

    def start_fleet(self, *cells: Cell) -> None:
        path = self.write_cell_map(*cells)
        for cell in cells:
            cell.flags = ["--cell", cell.name, "--cell-map", path]
            cell.start_nodes()
        for cell in cells:
            cell.wait_until_ready()
        cells[0].run_command("cells", "init")


class Cell:
    """The nodes of one cell. index selects its ports and its data directories."""

    def __init__(self, environment: Environment, name: str = "a", index: int = 0, node_count: int = 1) -> None:
        self.environment, self.name, self.index = environment, name, index
        self.ports = [BASE_PORT + 10 * index + offset for offset in range(node_count)]
        self.flags: list[object] = []

    def get_data_directory(self, node_index: int = 0) -> Path:
        return self.environment.directory / f"cell{self.index}-n{node_index}"

    def start_node(self, node_index: int = 0) -> None:
        peers = ",".join(f"n{peer}=127.0.0.1:{port + 5}" for peer, port in enumerate(self.ports))
        directory = self.get_data_directory(node_index)
        self.environment.start_process(directory.name, [
            self.environment.binary, "serve", "--name", f"n{node_index}", "--data-dir", directory, "--peers", peers,
            "--runtime-dir", f"{directory}-run", "--listen", f"127.0.0.1:{self.ports[node_index]}",
            "--secrets-dir", self.environment.directory / "secrets", *self.flags])

    def stop_node(self, node_index: int = 0, signal_number: int = signal.SIGKILL) -> None:
        self.environment.stop_process(self.get_data_directory(node_index).name, signal_number)

    def start_nodes(self) -> None:
        for node_index in range(len(self.ports)):
            self.start_node(node_index)

    def wait_until_ready(self) -> None:
        is_ready = wait_until(lambda: all(send_plain_request(port, "GET", "/readyz")[0] == 200 for port in self.ports), 60)
        require_setup(is_ready, f"cell {self.name} is not ready after 60 s")

    def restore_backup(self, path: Path) -> None:
        for node_index in range(len(self.ports)):
            directory = self.get_data_directory(node_index)
            shutil.rmtree(directory, ignore_errors=True)
            shutil.rmtree(f"{directory}-run", ignore_errors=True)
            exit_code, output = self.environment.run_cli("restore", "--replace", "standalone", "--data-dir", directory, path)
            require_setup(exit_code == 0, f"restore exited with {exit_code}: {output}")

    def format_servers(self) -> str:
        return ",".join(f"http://127.0.0.1:{port}" for port in self.ports)

    def run_command(self, *arguments: object) -> str:
        exit_code, output = self.environment.run_cli(*arguments, "--server", self.format_servers())
        require_setup(exit_code == 0, f"{arguments} exited with {exit_code}: {output}")
        return output

    def apply_config(self, config: JsonObject, *flags: str) -> None:
        self.run_command("config", "apply", *flags, self.environment.write_json("config.json", config))

    def read_records(self, path: str) -> list[JsonObject]:
        """Return the JSON lines of the first node that answers path with 200."""
        reply = (0, "")
        for port in self.ports * 30:
            reply = send_plain_request(port, "GET", path)
            if reply[0] == 200:
                return [json.loads(line) for line in reply[1].splitlines() if line.strip()]
            time.sleep(0.1)
        raise SetupError(f"GET {path} returned {reply}")

    def list_incident_ids(self) -> list[str]:
        return [incident["id"] for incident in self.read_records("/v1/incidents")]


def start_cell(environment: Environment, node_count: int = 1) -> Cell:
    cell = Cell(environment, node_count=node_count)
    cell.start_nodes()
    cell.wait_until_ready()
    return cell


class Source:
    """Sends the actions and heartbeats of cluster to cell, which the caller replaces after a move."""

    def __init__(self, cell: Cell, cluster: str = CLUSTER) -> None:
        self.cell, self.cluster, self.version = cell, cluster, 0
        threading.Thread(target=self.send_heartbeats, daemon=True).start()

    def post_actions(self, actions: Sequence[JsonObject]) -> bool:
        body = "".join(json.dumps({"cluster": self.cluster, **action}) + "\n" for action in actions)
        for port in self.cell.ports:
            code, reply = send_plain_request(port, "POST", "/v1/actions", body, timeout_seconds=2)
            require_setup(code != 400, f"POST /v1/actions returned {reply}")
            if code == 200:
                return True
        return False

    def is_checked(self) -> bool:
        clusters = self.cell.read_records("/v1/status")[0].get("clusters") or []
        return any(found["cluster"] == self.cluster and found["state"] == "current" and found["checked_version"] >= self.version for found in clusters)

    def commit_bodies(self, *bodies: JsonObject) -> None:
        """Send bodies at the next versions and wait for their verdicts."""
        actions = [{"version": self.version + 1 + offset, **body} for offset, body in enumerate(bodies)]
        require_setup(wait_until(lambda: self.post_actions(actions), 20), "no acknowledgement in 20 s")
        self.version = actions[-1]["version"]
        require_setup(wait_until(self.is_checked, 30), f"{self.cluster} is not current at version {self.version} after 30 s")

    def send_heartbeats(self) -> None:
        while True:
            if self.version:
                self.post_actions([{"version": self.version, "heartbeat": {}}])
            time.sleep(0.5)

    def overcommit_node(self, node: str) -> None:
        self.commit_bodies(
            {"put_node": {"name": node, "capacity": {"cpu": 1}}},
            {"bind": {"pod": f"{node}-pod", "namespace": "web", "node": node, "requests": {"cpu": 2}}})

    def clear_node(self, node: str) -> None:
        self.commit_bodies({"unbind": {"pod": f"{node}-pod"}})

    def move_cluster(self, target: Cell) -> None:
        self.cell.run_command("cells", "move", self.cluster, target.name)
        self.cell = target


def run_reproducer(check_promise: Callable[[Environment], bool]) -> NoReturn:
    """Exit with the result of check_promise, which returns whether the promise holds."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    environment = None
    try:
        environment = Environment()
        is_kept = check_promise(environment)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    finally:
        if environment:
            environment.close()
    print("the promise holds" if is_kept else "BUG: the promise is broken")
    sys.exit(0 if is_kept else 1)
