"""A fleet configuration that a restored directory takes before the added cell calls never reaches that cell.

CONTROL=1 applies it after the call.
"""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    first, = start_fleet(deployment, {"a": None})
    added = deployment.add_cell("b", 1, map_name="grown")
    deployment.write_cell_map({"a": (first, None), "b": (added, None)}, "grown")
    start_nodes(added)
    first[0].commit_actions(make_inventory())
    require_cli(first, "backup", deployment.directory / "a.tar")
    require_cli(first, "cells", "add", "b", format_servers(added))
    require_setup(wait_confirmed(added), "cell b is not confirmed")
    require_cli(first, "cells", "move", "c", "b")
    require_cli(added, "config", "apply", "--fleet", deployment.write_config({"rules": {"node-overcommit": {"mode": "off"}}}))
    if not IS_CONTROL:
        added[0].send_signal(signal.SIGSTOP)
    restore_nodes(first, deployment.directory / "a.tar")
    time.sleep(3)
    require_cli(first, "config", "apply", "--fleet", deployment.write_config({}))
    added[0].send_signal(signal.SIGCONT)
    time.sleep(10)
    added[0].commit_actions([make_overcommit(4)])
    added[0].wait_checked(4)
    verdict = added[0].read_records("/v1/verdicts?cluster=c&from=4")[0]
    return [] if verdict["verdict"] == "violation" else [f"the cells have {[node.read_records('/v1/config') for node in first + added]}, and the over-commit is {verdict}"]


run_scenario(find_violations)
