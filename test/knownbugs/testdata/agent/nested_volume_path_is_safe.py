#!/usr/bin/env python3
"""A tenant's NFS volume that contains another tenant's is a volume-conflict.

acme has /exports/acme, and globex binds /exports. Expected: an alert. CONTROL=1 gives globex /exports/acme.
"""

from connector_harness import IS_CONTROL, Environment, run_reproducer


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane()
    environment.start_cell(1)
    environment.start_agent()
    environment.wait_until_checked()
    for tenant, path in (("acme", "/exports/acme"), ("globex", "/exports/acme" if IS_CONTROL else "/exports")):
        environment.create_namespace(tenant, tenant)
        claim = environment.send_request("POST", f"/api/v1/namespaces/{tenant}/persistentvolumeclaims", {
            "metadata": {"name": "data"}, "spec": {"accessModes": ["ReadWriteMany"], "volumeName": tenant, "resources": {"requests": {"storage": "1Gi"}}}})
        environment.send_request("POST", "/api/v1/persistentvolumes", {"metadata": {"name": tenant}, "spec": {
            "capacity": {"storage": "1Gi"}, "accessModes": ["ReadWriteMany"], "nfs": {"server": "nfs.example.invalid", "path": path},
            "claimRef": {"namespace": tenant, "name": "data", "uid": claim["metadata"]["uid"]}}})
    environment.wait_for_earlier_commits()
    print("alerts:", environment.list_alerts(), "coverage:", environment.list_coverage())
    return bool(environment.list_alerts())


run_reproducer(check_promise)
