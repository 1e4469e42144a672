#!/usr/bin/env python3
"""A pod whose namespace got its first tenant under release 0.1.0 belongs to that tenant after the upgrade.

Expected: dedicating its node to another tenant is a violation. CONTROL=1 uses the new release from the start.
"""

import os
import signal

from connector_harness import IS_CONTROL, Environment, get_version, run_reproducer


def check_promise(environment: Environment) -> bool:
    def set_tenant(path: str, tenant: str) -> int:
        return get_version(environment.send_request("PATCH", path, {"metadata": {"labels": {"plimsoll.io/tenant": tenant}}}))

    new_binary = environment.binary
    os.environ["PLIMSOLL_FAULT_FILE"] = str(environment.write_json("faults.json", {}))
    if not IS_CONTROL:
        environment.binary = os.environ["PLIMSOLL_TOOLS"] + "/plimsoll-0.1.0"
    environment.start_control_plane()
    environment.start_cell(1)
    environment.create_node("node", {"cpu": "8"})
    environment.create_namespace("team")
    environment.bind_new_pod("team", "pod", "node", {"cpu": "1"})
    environment.start_agent()
    environment.wait_until_checked()
    environment.wait_until_checked(set_tenant("/api/v1/namespaces/team", "acme"))
    for name in "agent", "n0":
        environment.stop_process(name, signal.SIGTERM)
    environment.binary = new_binary
    environment.start_cell(1)
    environment.start_agent()
    environment.wait_for_earlier_commits()
    verdict = environment.get_verdict(set_tenant("/api/v1/nodes/node", "globex"))
    print(verdict)
    return verdict.get("verdict") == "violation"


run_reproducer(check_promise)
