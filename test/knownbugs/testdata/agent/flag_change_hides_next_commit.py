#!/usr/bin/env python3
"""Restarting the agent with other flags must lose nothing.

The agent stops on SIGTERM. The next commit releases a claim that a bound pod uses, and the agent starts with --pod-cidr.
Expected: that version is a release-in-use. CONTROL=1 keeps the flags.
"""

import signal

from connector_harness import CLUSTER, IS_CONTROL, RESOURCE_API, Environment, get_version, require_setup, run_reproducer, wait_until

DRIVER = "gpu.example.com"


def bind_pod_with_claim(environment: Environment, name: str) -> int:
    path = f"{RESOURCE_API}/namespaces/default/resourceclaims"
    request = {"name": "gpu", "exactly": {"deviceClassName": DRIVER}}
    environment.send_request("POST", path, {"metadata": {"name": name}, "spec": {"devices": {"requests": [request]}}})
    result = {"request": "gpu", "driver": DRIVER, "pool": "gpu-a", "device": "gpu-0"}
    environment.send_request("PATCH", f"{path}/{name}/status", {"status": {"allocation": {"devices": {"results": [result]}}}})
    return environment.bind_new_pod("default", name, "gpu-a", {}, {"resourceClaims": [{"name": "gpu", "resourceClaimName": name}]})


def wait_for_lease_renewal(environment: Environment) -> None:
    """Return just after the API server has renewed its lease, which leaves about 10 s without a commit of its own."""
    def read_revision() -> int:
        return get_version(environment.send_request("GET", "/apis/coordination.k8s.io/v1/leases")["items"][0])

    revision = read_revision()
    require_setup(wait_until(lambda: read_revision() > revision, 30), "the API server did not renew its lease")


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane()
    environment.start_cell()
    environment.create_node("gpu-a", {})
    environment.send_request("POST", f"{RESOURCE_API}/resourceslices", {"metadata": {"name": "gpu-a"}, "spec": {
        "driver": DRIVER, "nodeName": "gpu-a", "pool": {"name": "gpu-a", "generation": 1, "resourceSliceCount": 1}, "devices": [{"name": "gpu-0"}]}})
    environment.start_agent()
    environment.wait_until_checked()
    wait_for_lease_renewal(environment)
    bind_version = bind_pod_with_claim(environment, "train")
    require_setup(environment.stop_process("agent", signal.SIGTERM) == 0, "the agent did not stop cleanly")
    version = get_version(environment.send_request(
        "PATCH", f"{RESOURCE_API}/namespaces/default/resourceclaims/train/status", {"status": {"allocation": None}}))
    require_setup(version == bind_version + 1, f"another commit lies between {bind_version} and {version}")
    environment.start_agent(*([] if IS_CONTROL else ["--pod-cidr", "10.244.0.0/16"]))
    environment.wait_for_earlier_commits()
    verdict = environment.get_verdict(version)
    print("verdict:", verdict, "window:", environment.read_records(f"/v1/window?cluster={CLUSTER}&from={bind_version}&to={version}"))
    print("alerts:", environment.list_alerts(), "incidents:", [found["id"] for found in environment.read_records("/v1/incidents")])
    return "release-in-use" in verdict.get("rules", [])


run_reproducer(check_promise)
