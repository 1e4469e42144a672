"""Kubernetes steps that several reproducers in this directory share."""

import json
import signal
from collections.abc import Callable

from connector_harness import ETCD_PORT, RESOURCE_API, Environment, JsonObject, get_version, require_setup, send_plain_request, wait_until

DRIVER = "gpu.example.com"
FEATURE_FLAGS = ["--feature-gates=DRAPartitionableDevices=true,DRAConsumableCapacity=true"]


def create_protected_namespace(environment: Environment, name: str) -> None:
    """Create a namespace of the tenant name, with a default-deny policy."""
    environment.create_namespace(name, name)
    environment.send_request("POST", f"/apis/networking.k8s.io/v1/namespaces/{name}/networkpolicies", {
        "metadata": {"name": "default-deny"}, "spec": {"podSelector": {}, "policyTypes": ["Ingress"]}})


def create_slice(environment: Environment, devices: list[JsonObject], name: str = "gpus", **spec: object) -> None:
    environment.send_request("POST", f"{RESOURCE_API}/resourceslices", {"metadata": {"name": name}, "spec": {
        "driver": DRIVER, "nodeName": "node", "pool": {"name": name, "generation": 1, "resourceSliceCount": 1}, "devices": devices, **spec}})


def allocate_claim(environment: Environment, namespace: str, name: str, device: str, pool: str = "gpus", **result: object) -> int:
    path = f"{RESOURCE_API}/namespaces/{namespace}/resourceclaims"
    environment.send_request("POST", path, {
        "metadata": {"name": name}, "spec": {"devices": {"requests": [{"name": "gpu", "exactly": {"deviceClassName": DRIVER}}]}}})
    results = [{"request": "gpu", "driver": DRIVER, "pool": pool, "device": device, **result}]
    return get_version(environment.send_request("PATCH", f"{path}/{name}/status", {"status": {"allocation": {"devices": {"results": results}}}}))


def bind_claim_user(environment: Environment, namespace: str, claim: str) -> int:
    return environment.bind_new_pod(namespace, claim, "node", {}, {"resourceClaims": [{"name": "gpu", "resourceClaimName": claim}]})


def set_unreadable_resource(environment: Environment, resource: str) -> None:
    """Remove the agent's permission for resource, or restore all if it is empty, and wait for the snapshot."""
    environment.set_agent_permissions(resource)
    require_setup(wait_until(lambda: ("do not permit" in str(environment.list_coverage())) == bool(resource), 100), "the coverage is unchanged after 100 s")
    environment.wait_for_earlier_commits()


def commit_in_lost_window(environment: Environment, commit_changes: Callable[[], object]) -> None:
    """Call commit_changes while the agent is stopped, and discard that history before it returns."""
    environment.stop_process("agent", signal.SIGTERM)
    commit_changes()
    revision = get_version(environment.send_request("POST", "/api/v1/nodes", {"metadata": {"generateName": "marker-"}}))
    reply = send_plain_request(ETCD_PORT, "POST", "/v3/kv/compaction", json.dumps({"revision": revision}))
    require_setup(reply[0] == 200, f"the compaction returned {reply}")
    environment.stop_process("apiserver")
    environment.start_api_server()
    environment.start_agent()
    environment.wait_for_earlier_commits()
