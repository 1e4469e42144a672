#!/usr/bin/env python3
"""A pod of another tenant ends the host-access exemption of a returned node.

The pod is bound just before its namespace gets its tenant: in a later action, or with TRANSACTION=1 in the same one.
Expected: a host-access alert or finding. CONTROL=1 gives the namespace its tenant first.
"""
import os
from connector_harness import IS_CONTROL, Environment, run_reproducer


def check_promise(environment: Environment) -> bool:
    environment.start_cell(1)
    environment.commit_bodies(
        {"put_namespace": {"name": "acme", "tenant": "acme"}}, {"put_node": {"name": "n", "tenant": "acme"}},
        {"bind": {"pod": "a", "namespace": "acme", "node": "n", "ingress": "closed", "host_access": ["hostPID"]}},
        {"delete_node": {"name": "n"}}, {"put_node": {"name": "n"}}, {"put_namespace": {"name": "web", "adoptable": True}})
    changes = [{"bind": {"pod": "b", "namespace": "web", "node": "n", "ingress": "closed"}}, {"put_namespace": {"name": "web", "tenant": "globex"}}]
    if IS_CONTROL:
        changes.reverse()
    environment.commit_bodies(*([{"transaction": {"changes": changes}}] if os.environ.get("TRANSACTION") else changes))
    rules = [rule for rule, _ in environment.list_findings()]
    print(environment.list_alerts(), rules)
    return "host-access" in rules


run_reproducer(check_promise)
