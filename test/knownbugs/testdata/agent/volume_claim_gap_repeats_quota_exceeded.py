#!/usr/bin/env python3
"""The snapshot that ends a coverage gap does not alert on a quota whose use has not changed.

A PersistentVolumeClaim exceeds a quota, which alerts. The agent then loses and regains its permission for that kind.
Expected: no further alert. CONTROL=1 removes the permission for PriorityClasses instead.
"""

from cluster_harness import create_protected_namespace, set_unreadable_resource
from connector_harness import IS_CONTROL, Environment, require_setup, run_reproducer

PATH = "/api/v1/namespaces/acme"


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane()
    environment.start_cell()
    create_protected_namespace(environment, "acme")
    limits = {"hard": {"requests.storage": "1Gi"}}
    environment.send_request("POST", f"{PATH}/resourcequotas", {"metadata": {"name": "storage"}, "spec": limits})
    environment.send_request("PATCH", f"{PATH}/resourcequotas/storage/status", {"status": limits})
    environment.start_agent()
    environment.wait_until_checked()
    environment.send_request("POST", f"{PATH}/persistentvolumeclaims", {
        "metadata": {"name": "data"}, "spec": {"accessModes": ["ReadWriteOnce"], "resources": {"requests": {"storage": "2Gi"}}}})
    environment.wait_for_earlier_commits()
    require_setup([rules for _, rules in environment.list_alerts()] == [["quota-exceeded"]], "expected one quota-exceeded")
    set_unreadable_resource(environment, "priorityclasses" if IS_CONTROL else "persistentvolumeclaims")
    set_unreadable_resource(environment, "")
    print("alerts:", environment.list_alerts())
    return len(environment.list_alerts()) == 1


run_reproducer(check_promise)
