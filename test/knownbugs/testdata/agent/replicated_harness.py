"""A control plane of three etcd members and two API servers behind a TCP load balancer."""

import contextlib
import itertools
import os
import socket
import ssl
import threading
import urllib.request
from pathlib import Path

from connector_harness import API_PORT, BASE_PORT, ETCD_PORT, RBAC_API, Environment, require_setup, wait_until

ETCD_URLS = [f"http://127.0.0.1:{ETCD_PORT + index}" for index in range(3)]
SERVER_PORTS = [BASE_PORT + 31, BASE_PORT + 32]


class LoadBalancer:
    """Forwards each connection to the next of backend_ports that accepts it."""

    def __init__(self, port: int, backend_ports: list[int]) -> None:
        self.backend_ports = backend_ports
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        for count in itertools.count():
            client, _ = self.listener.accept()
            ports = list(self.backend_ports)
            for offset in range(len(ports)):
                with contextlib.suppress(OSError):
                    server = socket.create_connection(("127.0.0.1", ports[(count + offset) % len(ports)]))
                    for pair in ((client, server), (server, client)):
                        pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                        threading.Thread(target=self.copy_bytes, args=pair, daemon=True).start()
                    break
            else:
                client.close()

    def copy_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)


def start_etcd_member(environment: Environment, index: int) -> None:
    peer_urls = [f"http://127.0.0.1:{ETCD_PORT + 5 + peer}" for peer in range(3)]
    environment.start_process(f"etcd{index}", [
        Path(os.environ["PLIMSOLL_TOOLS"]) / "etcd/etcd", f"--name=e{index}", f"--data-dir={environment.directory}/etcd{index}", "--log-level=error",
        f"--listen-client-urls={ETCD_URLS[index]}", f"--advertise-client-urls={ETCD_URLS[index]}", f"--listen-peer-urls={peer_urls[index]}",
        f"--initial-advertise-peer-urls={peer_urls[index]}", "--initial-cluster=" + ",".join(f"e{peer}={url}" for peer, url in enumerate(peer_urls))])


def start_api_server(environment: Environment, index: int, etcd_urls: list[str], flags: tuple[str, ...] = (), release: str = "kubernetes") -> None:
    directory, key_path = environment.directory, environment.directory / "apiserver.key"
    environment.start_process(f"apiserver{index}", [
        Path(os.environ["PLIMSOLL_TOOLS"]) / release / "bin/kube-apiserver", "--bind-address=127.0.0.1", "--allow-privileged",
        "--advertise-address=127.0.0.1", f"--secure-port={SERVER_PORTS[index]}", f"--cert-dir={directory}",
        "--etcd-servers=" + ",".join(etcd_urls), f"--token-auth-file={directory}/tokens.csv",
        "--authorization-mode=RBAC", "--service-account-issuer=https://127.0.0.1", f"--service-account-key-file={key_path}",
        f"--service-account-signing-key-file={key_path}", "--service-cluster-ip-range=10.96.0.0/24",
        "--endpoint-reconciler-type=none", "--disable-admission-plugins=ResourceQuota,ServiceAccount,TaintNodesByCondition", *flags])

    def is_ready() -> bool:
        request = urllib.request.Request(f"https://127.0.0.1:{SERVER_PORTS[index]}/readyz", headers={"Authorization": "Bearer " + environment.tokens["admin"]})
        try:
            handler = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=directory / "apiserver.crt"))
            urllib.request.build_opener(urllib.request.ProxyHandler({}), handler).open(request, timeout=3).close()
        except OSError:
            return False
        return True

    require_setup(wait_until(is_ready, 120), "kube-apiserver is not ready")


def start_replicated_control_plane(environment: Environment, etcd_urls: list[str], server_count: int = 2) -> LoadBalancer:
    for index in range(3):
        start_etcd_member(environment, index)
    tokens = environment.tokens
    (environment.directory / "tokens.csv").write_text(f"{tokens['admin']},admin,admin,system:masters\n{tokens['agent']},agent,agent\n")
    for index in range(server_count):
        start_api_server(environment, index, etcd_urls)
    balancer = LoadBalancer(API_PORT, SERVER_PORTS[:server_count])
    environment.send_request("POST", f"{RBAC_API}/clusterroles", {"metadata": {"name": "agent"}})
    environment.set_agent_permissions()
    environment.send_request("POST", f"{RBAC_API}/clusterrolebindings", {
        "metadata": {"name": "agent"}, "roleRef": {"kind": "ClusterRole", "name": "agent"}, "subjects": [{"kind": "User", "name": "agent"}]})
    return balancer
