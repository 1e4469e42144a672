"""A cell, receivers, a control plane and agents on loopback, for the reproducers in this directory.

Environment: PLIMSOLL (the binary), PLIMSOLL_TOOLS (contains etcd/etcd and kubernetes/bin), BASE_PORT (100 ports are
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
import ssl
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

BASE_PORT = int(os.environ.get("BASE_PORT", "18200"))
IS_CONTROL = os.environ.get("CONTROL") == "1"
CLUSTER = "eu-1"
RBAC_API = "/apis/rbac.authorization.k8s.io/v1"
RESOURCE_API = "/apis/resource.k8s.io/v1"
ETCD_PORT, API_PORT, AUDIT_PORT, RECEIVER_PORT, ALERTMANAGER_PORT = (BASE_PORT + offset for offset in (20, 30, 35, 40, 50))
AGENT_RESOURCES = {
    "": ["namespaces", "nodes", "persistentvolumeclaims", "persistentvolumes", "pods", "resourcequotas", "services"],
    "discovery.k8s.io": ["endpointslices"],
    "networking.k8s.io": ["ingressclasses", "ingresses", "networkpolicies"],
    "resource.k8s.io": ["deviceclasses", "resourceclaims", "resourceslices"],
    "rbac.authorization.k8s.io": ["clusterrolebindings", "clusterroles", "rolebindings"],
    "scheduling.k8s.io": ["priorityclasses"],
    "apiextensions.k8s.io": ["customresourcedefinitions"],
    "scheduling.volcano.sh": ["podgroups", "queues"],
    "scheduling.run.ai": ["podgroups", "queues"],
    "kueue.x-k8s.io": ["clusterqueues", "cohorts", "workloads"],
    "example.com": ["assignments", "boards"],
}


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
        self.directory = Path(tempfile.mkdtemp(prefix="plimsoll-connectors-"))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.cell_ports: list[int] = []
        self.version = 0
        self.tokens = {"admin": secrets.token_hex(16), "agent": secrets.token_hex(16)}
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

    # The cell.

    def start_cell_node(self, index: int) -> None:
        peers = ",".join(f"n{peer}=127.0.0.1:{port + 10}" for peer, port in enumerate(self.cell_ports))
        self.start_process(f"n{index}", [
            self.binary, "serve", "--name", f"n{index}", "--data-dir", self.directory / f"n{index}", "--peers", peers,
            "--runtime-dir", self.directory / f"run{index}", "--listen", f"127.0.0.1:{self.cell_ports[index]}",
            "--secrets-dir", self.directory / "secrets"])

    def start_cell(self, node_count: int = 3) -> None:
        self.cell_ports = [BASE_PORT + index for index in range(node_count)]
        for index in range(node_count):
            self.start_cell_node(index)
        is_ready = wait_until(lambda: all(send_plain_request(port, "GET", "/readyz")[0] == 200 for port in self.cell_ports), 60)
        require_setup(is_ready, "the cell is not ready after 60 s")

    def format_servers(self) -> str:
        return ",".join(f"http://127.0.0.1:{port}" for port in self.cell_ports)

    def run_cell_command(self, *arguments: object) -> str:
        exit_code, output = self.run_cli(*arguments, "--server", self.format_servers())
        require_setup(exit_code == 0, f"{arguments} exited with {exit_code}: {output}")
        return output

    def apply_config(self, config: JsonObject) -> None:
        self.run_cell_command("config", "apply", self.write_json("config.json", config))

    def read_records(self, path: str) -> list[JsonObject]:
        """Return the JSON lines of the first node that answers path with 200."""
        reply = (0, "")
        for port in self.cell_ports * 30:
            reply = send_plain_request(port, "GET", path)
            if reply[0] == 200:
                return [json.loads(line) for line in reply[1].splitlines() if line.strip()]
            time.sleep(0.1)
        raise SetupError(f"GET {path} returned {reply}")

    def get_cluster_status(self) -> JsonObject:
        clusters: list[JsonObject] = self.read_records("/v1/status")[0].get("clusters") or [{}]
        return clusters[-1]

    def list_coverage(self) -> list[str]:
        return [gap["reason"] for gap in self.get_cluster_status().get("coverage") or []]

    def wait_until_checked(self, version: int = 1) -> None:
        def is_checked() -> bool:
            status = self.get_cluster_status()
            return bool(status.get("state") == "current" and status["checked_version"] >= version)

        require_setup(wait_until(is_checked, 60), f"{CLUSTER} is not current at version {version} after 60 s")

    def list_alerts(self) -> list[tuple[str, list[str]]]:
        return [(alert["id"], alert["rules"]) for alert in self.read_records("/v1/alerts")]

    def list_findings(self) -> list[tuple[str, str]]:
        return [(finding["rule"], finding["summary"]) for finding in self.read_records("/v1/findings")]

    def get_verdict(self, version: int) -> JsonObject:
        self.wait_until_checked(version)
        return (self.read_records(f"/v1/verdicts?cluster={CLUSTER}&from={version}&to={version}") or [{}])[0]

    def post_actions(self, actions: Sequence[JsonObject]) -> bool:
        body = "".join(json.dumps({"cluster": CLUSTER, **action}) + "\n" for action in actions)
        for port in self.cell_ports:
            code, reply = send_plain_request(port, "POST", "/v1/actions", body, timeout_seconds=1)
            require_setup(code != 400, f"POST /v1/actions returned {reply}")
            if code == 200:
                return True
        return False

    def commit_bodies(self, *bodies: JsonObject) -> None:
        """Send bodies at the next versions and wait for their verdicts. The first call starts the heartbeats."""
        actions = [{"version": self.version + 1 + offset, **body} for offset, body in enumerate(bodies)]
        require_setup(wait_until(lambda: self.post_actions(actions), 20), "no acknowledgement in 20 s")
        is_first = self.version == 0
        self.version += len(actions)
        if is_first:
            threading.Thread(target=self.send_heartbeats, daemon=True).start()
        self.wait_until_checked(self.version)

    def send_heartbeats(self) -> None:
        while self.processes:
            self.post_actions([{"version": self.version, "heartbeat": {}}])
            time.sleep(0.5)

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

    # Kubernetes.

    def start_control_plane(self, api_server_flags: Sequence[str] = ()) -> None:
        client_url, peer_url = (f"http://127.0.0.1:{ETCD_PORT + offset}" for offset in (0, 5))
        self.start_process("etcd", [
            Path(os.environ["PLIMSOLL_TOOLS"]) / "etcd/etcd", f"--data-dir={self.directory}/etcd", "--log-level=error", "--unsafe-no-fsync",
            f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}", f"--listen-peer-urls={peer_url}",
            f"--initial-advertise-peer-urls={peer_url}", f"--initial-cluster=default={peer_url}"])
        (self.directory / "tokens.csv").write_text(f"{self.tokens['admin']},admin,admin,system:masters\n{self.tokens['agent']},agent,agent\n")
        self.start_api_server(api_server_flags)
        self.send_request("POST", f"{RBAC_API}/clusterroles", {"metadata": {"name": "agent"}})
        self.set_agent_permissions()
        self.send_request("POST", f"{RBAC_API}/clusterrolebindings", {
            "metadata": {"name": "agent"}, "roleRef": {"kind": "ClusterRole", "name": "agent"}, "subjects": [{"kind": "User", "name": "agent"}]})

    def start_api_server(self, flags: Sequence[str] = ()) -> None:
        key_path = self.directory / "apiserver.key"
        self.start_process("apiserver", [
            Path(os.environ["PLIMSOLL_TOOLS"]) / "kubernetes/bin/kube-apiserver", "--bind-address=127.0.0.1", "--allow-privileged",
            "--advertise-address=127.0.0.1", f"--secure-port={API_PORT}", f"--cert-dir={self.directory}",
            f"--etcd-servers=http://127.0.0.1:{ETCD_PORT}", f"--token-auth-file={self.directory}/tokens.csv",
            "--authorization-mode=RBAC", "--service-account-issuer=https://127.0.0.1", f"--service-account-key-file={key_path}",
            f"--service-account-signing-key-file={key_path}", "--service-cluster-ip-range=10.96.0.0/24",
            "--endpoint-reconciler-type=none", "--disable-admission-plugins=ResourceQuota,ServiceAccount,TaintNodesByCondition", *flags])
        paths = ("/readyz", "/api/v1/namespaces/default")
        require_setup(wait_until(lambda: all(self.try_request("GET", path)[0] == 200 for path in paths), 120), "kube-apiserver is not ready")

    def set_agent_permissions(self, excluded_resource: str = "") -> None:
        rules = [{"apiGroups": [group], "resources": [name], "verbs": ["list", "watch"]}
                 for group, names in AGENT_RESOURCES.items() for name in names if name != excluded_resource]
        self.send_request("PATCH", f"{RBAC_API}/clusterroles/agent", {"rules": rules})

    def try_request(self, method: str, path: str, body: JsonObject | None = None, user: str = "admin") -> tuple[int, JsonObject]:
        """Return the API server's status code, which is 0 after a transport error, and its decoded reply."""
        content_type = "application/merge-patch+json" if method == "PATCH" else "application/json"
        try:
            context = ssl.create_default_context(cafile=self.directory / "apiserver.crt")
            connection = http.client.HTTPSConnection("127.0.0.1", API_PORT, timeout=20, context=context)
            try:
                headers = {"Authorization": f"Bearer {self.tokens[user]}", "Content-Type": content_type}
                connection.request(method, path, None if body is None else json.dumps(body), headers)
                response = connection.getresponse()
                content = response.read().decode()
            finally:
                connection.close()
        except (OSError, http.client.HTTPException) as error:
            return 0, {"message": str(error)}
        return response.status, json.loads(content) if content.startswith("{") else {"message": content}

    def send_request(self, method: str, path: str, body: JsonObject | None = None, user: str = "admin") -> JsonObject:
        code, document = self.try_request(method, path, body, user)
        require_setup(200 <= code < 300, f"{method} {path} returned {code}: {document.get('message')}")
        return document

    def write_kubeconfig(self, name: str, port: int, authority_path: Path, token: str) -> Path:
        cluster = {"server": f"https://127.0.0.1:{port}", "certificate-authority": str(authority_path)}
        return self.write_json(name, {
            "apiVersion": "v1", "kind": "Config", "current-context": "test", "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": token}}], "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}]})

    def write_agent_kubeconfig(self) -> Path:
        return self.write_kubeconfig("kubeconfig", API_PORT, self.directory / "apiserver.crt", self.tokens["agent"])

    def start_agent(self, *flags: object, name: str = "agent") -> None:
        self.start_process(name, [
            self.binary, "agent", "--cluster", CLUSTER, "--server", self.format_servers(), "--kubeconfig", self.write_agent_kubeconfig(), *flags])

    def prepare_audit(self) -> tuple[list[str], list[str]]:
        """Return the flags of the API server and of the agent. The policy is that of the checkout PLIMSOLL_SOURCE."""
        source_directory = Path(os.environ.get("PLIMSOLL_SOURCE") or Path(self.binary).resolve().parent.parent)
        directory, token = self.directory / "audit", secrets.token_hex(32)
        require_setup(self.run_cli("certs", "--dir", directory, "agent=127.0.0.1")[0] == 0, "plimsoll certs failed")
        (directory / "token").write_text(token)
        webhook_path = self.write_kubeconfig("audit-webhook", AUDIT_PORT, directory / "ca.crt", token)
        return ([f"--audit-policy-file={source_directory}/deploy/audit/policy.yaml", f"--audit-webhook-config-file={webhook_path}",
                 "--audit-webhook-batch-max-wait=1s"],
                [f"--audit-listen=127.0.0.1:{AUDIT_PORT}", f"--audit-cert={directory}/agent.crt", f"--audit-key={directory}/agent.key",
                 f"--audit-token-file={directory}/token"])

    def wait_for_audit_stream(self) -> None:
        require_setup(wait_until(lambda: "writers are known" in str(self.list_coverage()), 60), "no audit event arrived in 60 s")

    def create_service_account(self, namespace: str, name: str) -> None:
        """Create a service account, whose token becomes that of the user name."""
        path = f"/api/v1/namespaces/{namespace}/serviceaccounts"
        self.send_request("POST", path, {"metadata": {"name": name}})
        self.tokens[name] = self.send_request("POST", f"{path}/{name}/token", {"spec": {}})["status"]["token"]

    def create_role_binding(self, namespace: str, account_namespace: str, account: str) -> int:
        return get_version(self.send_request("POST", f"{RBAC_API}/namespaces/{namespace}/rolebindings", {
            "metadata": {"name": account}, "roleRef": {"kind": "ClusterRole", "name": "cluster-admin"},
            "subjects": [{"kind": "ServiceAccount", "namespace": account_namespace, "name": account}]}))

    def define_custom_resource(self, group: str, version: str, kind: str, scope: str) -> None:
        plural = kind.lower() + "s"
        schema = {"openAPIV3Schema": {"type": "object", "x-kubernetes-preserve-unknown-fields": True}}
        self.send_request("POST", "/apis/apiextensions.k8s.io/v1/customresourcedefinitions", {
            "metadata": {"name": f"{plural}.{group}"},
            "spec": {"group": group, "scope": scope, "names": {"kind": kind, "plural": plural},
                     "versions": [{"name": version, "served": True, "storage": True, "schema": schema}]}})
        require_setup(wait_until(lambda: self.try_request("GET", f"/apis/{group}/{version}/{plural}")[0] == 200, 30), f"{plural} are not served")

    def create_node(self, name: str, resources: dict[str, str], **metadata: object) -> int:
        amounts = {"pods": "110", **resources}
        node = {"metadata": {"name": name, **metadata}, "status": {"capacity": amounts, "allocatable": amounts}}
        return get_version(self.send_request("POST", "/api/v1/nodes", node))

    def create_namespace(self, name: str, tenant: str = "") -> int:
        labels = {"plimsoll.io/tenant": tenant} if tenant else {}
        return get_version(self.send_request("POST", "/api/v1/namespaces", {"metadata": {"name": name, "labels": labels}}))

    def bind_new_pod(self, namespace: str, name: str, node: str, requests: dict[str, str], spec: JsonObject | None = None, **metadata: object) -> int:
        """Create and bind a pod. Return the resourceVersion of the binding."""
        path = f"/api/v1/namespaces/{namespace}/pods"
        container = {"name": "main", "image": "example.invalid/app:1", "resources": {"requests": requests, "limits": requests}}
        self.send_request("POST", path, {"metadata": {"name": name, **metadata}, "spec": {"containers": [container], **(spec or {})}})
        self.send_request("POST", f"{path}/{name}/binding", {"metadata": {"name": name}, "target": {"kind": "Node", "name": node}})
        return get_version(self.send_request("GET", f"{path}/{name}"))

    def wait_for_earlier_commits(self) -> None:
        """Commit an empty Node, and wait for its verdict."""
        self.wait_until_checked(self.create_node(f"marker-{secrets.token_hex(4)}", {}))


def get_version(document: JsonObject) -> int:
    return int(document["metadata"]["resourceVersion"])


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
