#!/usr/bin/env python3
"""A standing violation does not alert again when a coverage gap ends.

A claim is released under its pod, which alerts. The agent then loses and regains its permission for claims, and no object changes.
Expected: no further alert. CONTROL=1 removes the permission for PriorityClasses instead.
"""

from cluster_harness import allocate_claim, bind_claim_user, create_protected_namespace, create_slice, set_unreadable_resource
from connector_harness import IS_CONTROL, RESOURCE_API, Environment, Webhook, require_setup, run_reproducer, wait_until


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane()
    environment.start_cell()
    webhook = Webhook()
    environment.apply_config({"receivers": [webhook.build_receiver()]})
    environment.create_node("node", {})
    create_protected_namespace(environment, "acme")
    create_slice(environment, [{"name": "gpu-0"}])
    allocate_claim(environment, "acme", "train", "gpu-0")
    bind_claim_user(environment, "acme", "train")
    environment.start_agent()
    environment.wait_until_checked()
    environment.send_request("PATCH", f"{RESOURCE_API}/namespaces/acme/resourceclaims/train/status", {"status": {"allocation": None}})
    environment.wait_for_earlier_commits()
    require_setup([rules for _, rules in environment.list_alerts()] == [["release-in-use"]], "expected one release-in-use")
    set_unreadable_resource(environment, "priorityclasses" if IS_CONTROL else "resourceclaims")
    set_unreadable_resource(environment, "")
    wait_until(lambda: len(webhook.list_ids()) > 1, 3)
    print("alerts:", environment.list_alerts(), "pages:", webhook.list_ids())
    return len(environment.list_alerts()) == 1


run_reproducer(check_promise)
