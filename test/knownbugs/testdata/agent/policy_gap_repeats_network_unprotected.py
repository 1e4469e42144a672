#!/usr/bin/env python3
"""A standing network-unprotected does not alert again when a coverage gap ends.

A tenant's pod has no policy, which alerts. The agent then loses and regains its permission for NetworkPolicies, and no object changes.
Expected: no further alert. CONTROL=1 removes the permission for PriorityClasses instead.
"""

from cluster_harness import set_unreadable_resource
from connector_harness import IS_CONTROL, Environment, require_setup, run_reproducer


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane()
    environment.start_cell()
    environment.create_node("node", {})
    environment.create_namespace("acme", "acme")
    environment.start_agent()
    environment.wait_until_checked()
    environment.bind_new_pod("acme", "web", "node", {})
    environment.send_request("PATCH", "/api/v1/namespaces/acme/pods/web/status", {
        "status": {"phase": "Running", "podIP": "10.244.0.5", "startTime": "2027-01-04T09:00:00Z"}})
    environment.wait_for_earlier_commits()
    require_setup([rules for _, rules in environment.list_alerts()] == [["network-unprotected"]], "expected one network-unprotected")
    set_unreadable_resource(environment, "priorityclasses" if IS_CONTROL else "networkpolicies")
    set_unreadable_resource(environment, "")
    print("alerts:", environment.list_alerts())
    return len(environment.list_alerts()) == 1


run_reproducer(check_promise)
