#!/usr/bin/env python3
"""An allocation that fits the published inventory causes no critical alert.

While the agent cannot list ResourceSlices, an idle device's capacity rises from 40Gi to 80Gi, and its pool is no longer dedicated
to globex. acme then gets a share of 60Gi. Expected: no alert. CONTROL=1 removes the permission for PriorityClasses instead.
"""

from cluster_harness import FEATURE_FLAGS, allocate_claim, create_protected_namespace, create_slice, set_unreadable_resource
from connector_harness import IS_CONTROL, RESOURCE_API, Environment, JsonObject, run_reproducer

SLICE_PATH = f"{RESOURCE_API}/resourceslices/gpus"


def make_devices(memory: str) -> list[JsonObject]:
    return [{"name": "gpu-0", "allowMultipleAllocations": True, "capacity": {"memory": {"value": memory}}}]


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane(FEATURE_FLAGS)
    environment.start_cell()
    environment.create_node("node", {})
    create_protected_namespace(environment, "acme")
    create_slice(environment, make_devices("40Gi"))
    environment.send_request("PATCH", SLICE_PATH, {"metadata": {"labels": {"plimsoll.io/tenant": "globex"}}})
    environment.start_agent()
    environment.wait_until_checked()
    set_unreadable_resource(environment, "priorityclasses" if IS_CONTROL else "resourceslices")
    environment.send_request("PATCH", SLICE_PATH, {"metadata": {"labels": None}, "spec": {"pool": {"generation": 2}, "devices": make_devices("80Gi")}})
    share = {"shareID": "481d03ff-554f-556a-86d0-2a616d29a3d6", "consumedCapacity": {"memory": "60Gi"}}
    verdict = environment.get_verdict(allocate_claim(environment, "acme", "train", "gpu-0", "gpus", **share))
    print("verdict:", verdict)
    return verdict.get("verdict") != "violation"


run_reproducer(check_promise)
