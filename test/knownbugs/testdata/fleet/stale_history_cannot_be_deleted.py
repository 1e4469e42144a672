"""A stale history from 0.1.0 cannot be deleted, and blocks a move to its cell."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    owner, former = start_fleet(deployment, {"a": ["other"], "b": None}, binary=RELEASED_BINARY)
    former[0].commit_actions(make_inventory())
    former[0].wait_checked(3)
    stop_nodes(owner + former)
    deployment.write_cell_map({"a": (owner, ["c"]), "b": (former, None)})
    start_nodes(owner + former)
    owner[0].commit_actions([*make_inventory(), make_overcommit(4)])
    owner[0].wait_checked(4)
    upgrade_nodes(owner + former)
    time.sleep(3)
    print(run_cli("clusters", "delete", "c", "--yes", "--server", format_servers(former)))
    warnings = former[0].get_status().get("warnings") or []
    return [warning for warning in warnings if "has a history of cluster c" in warning]


run_scenario(find_violations)
