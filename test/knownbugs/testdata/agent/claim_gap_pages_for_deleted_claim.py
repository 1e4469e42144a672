#!/usr/bin/env python3
"""A claim that no longer exists causes no critical alert.

While the agent cannot list claims, acme's only claim is deleted. Its idle pool is then dedicated to globex, and its empty
namespace is transferred. Expected: no alert. CONTROL=1 removes the permission for PriorityClasses instead.
"""

from cluster_harness import allocate_claim, create_protected_namespace, create_slice, set_unreadable_resource
from connector_harness import IS_CONTROL, RESOURCE_API, Environment, run_reproducer


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane()
    environment.start_cell()
    environment.create_node("node", {})
    create_protected_namespace(environment, "acme")
    create_slice(environment, [{"name": "gpu-0"}])
    allocate_claim(environment, "acme", "train", "gpu-0")
    environment.start_agent()
    environment.wait_until_checked()
    set_unreadable_resource(environment, "priorityclasses" if IS_CONTROL else "resourceclaims")
    environment.send_request("DELETE", f"{RESOURCE_API}/namespaces/acme/resourceclaims/train")
    for path in (f"{RESOURCE_API}/resourceslices/gpus", "/api/v1/namespaces/acme"):
        environment.send_request("PATCH", path, {"metadata": {"labels": {"plimsoll.io/tenant": "globex"}}})
    environment.wait_for_earlier_commits()
    print("alerts:", environment.list_alerts())
    return not environment.list_alerts()


run_reproducer(check_promise)
