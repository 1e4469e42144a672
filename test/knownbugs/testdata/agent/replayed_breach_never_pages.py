#!/usr/bin/env python3
"""A breach that outlasts its rule's delay pages, even if it begins and ends while the agent is down.

A tenant's pod has no NetworkPolicy for 10 s. Expected: an incident. CONTROL=1 keeps the agent running.
"""

import time

from connector_harness import IS_CONTROL, Environment, require_setup, run_reproducer, wait_until

POLICIES = "/apis/networking.k8s.io/v1/namespaces/acme/networkpolicies"
POLICY = {"metadata": {"name": "deny"}, "spec": {"podSelector": {}, "policyTypes": ["Ingress"]}}


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane()
    environment.start_cell()
    environment.create_namespace("acme", "acme")
    environment.send_request("POST", POLICIES, POLICY)
    environment.create_node("k1", {"cpu": "4"})
    environment.bind_new_pod("acme", "p", "k1", {"cpu": "1"})
    environment.send_request("PATCH", "/api/v1/namespaces/acme/pods/p/status", {"status": {"phase": "Running", "podIP": "10.1.0.1", "podIPs": [{"ip": "10.1.0.1"}]}})
    environment.start_agent()
    environment.wait_until_checked()
    environment.wait_for_earlier_commits()
    if not IS_CONTROL:
        environment.stop_process("agent")
    environment.send_request("DELETE", f"{POLICIES}/deny")
    time.sleep(10)
    environment.send_request("POST", POLICIES, POLICY)
    if not IS_CONTROL:
        environment.start_agent()
    environment.wait_for_earlier_commits()
    require_setup(["network-unprotected"] in [rules for _, rules in environment.list_alerts()], "expected network-unprotected")
    return wait_until(lambda: environment.read_records("/v1/incidents?rule=network-unprotected"), 10)


run_reproducer(check_promise)
