"""A restored cell does not recover the alert of a cluster that has left and was then deleted. CONTROL=1 omits the deletion."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, first = start_fleet(deployment, {"a": None, "b": ["c"]})
    backup_path = deployment.directory / "b.tar"
    first[0].commit_actions(make_inventory())
    require_cli(first, "backup", backup_path)
    first[0].commit_actions([make_overcommit(4)])
    require_cli(directory, "cells", "move", "c", "a")
    if not IS_CONTROL:
        require_cli(directory, "clusters", "delete", "c", "--yes")
    restore_nodes(first, backup_path)
    require_setup(wait_confirmed(first), "the restored cell is not confirmed")
    if wait_until(lambda: [alert.get("id") for alert in directory[0].read_records("/v1/fleet/alerts")] == ["c:4"], 5):
        return []
    return ["the fleet's feed lacks c:4"]


run_scenario(find_violations)
