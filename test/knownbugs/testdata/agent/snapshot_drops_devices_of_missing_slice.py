#!/usr/bin/env python3
"""A missing slice alone changes no inventory, even if the agent sends a snapshot meanwhile.

One of a pool's two slices is deleted, the agent restarts with another flag, and an allocation of that slice's device commits.
Expected: safe. CONTROL=1 restarts the agent with the same flags, so it sends no snapshot.
"""

import signal

from connector_harness import IS_CONTROL, RESOURCE_API, Environment, get_version, run_reproducer


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane()
    environment.start_cell(1)
    environment.create_node("k1", {"cpu": "4"})
    for name in ("gpu-0", "gpu-1"):
        environment.send_request("POST", f"{RESOURCE_API}/resourceslices", {"metadata": {"name": name}, "spec": {
            "driver": "gpu.example.com", "nodeName": "k1", "pool": {"name": "k1", "generation": 1, "resourceSliceCount": 2}, "devices": [{"name": name}]}})
    environment.start_agent()
    environment.wait_until_checked()
    environment.send_request("DELETE", f"{RESOURCE_API}/resourceslices/gpu-1")
    environment.stop_process("agent", signal.SIGTERM)
    environment.start_agent(*([] if IS_CONTROL else ["--pod-cidr=10.1.0.0/16"]))
    environment.wait_for_earlier_commits()
    path = f"{RESOURCE_API}/namespaces/default/resourceclaims"
    environment.send_request("POST", path, {"metadata": {"name": "c"}, "spec": {"devices": {"requests": [{"name": "r", "exactly": {"deviceClassName": "gpu"}}]}}})
    result = {"request": "r", "driver": "gpu.example.com", "pool": "k1", "device": "gpu-1"}
    claim = environment.send_request("PATCH", f"{path}/c/status", {"status": {"allocation": {"devices": {"results": [result]}}}})
    environment.wait_until_checked(get_version(claim))
    print("alerts:", environment.list_alerts(), "lost windows:", environment.get_cluster_status()["lost_windows"])
    return not environment.list_alerts()


run_reproducer(check_promise)
