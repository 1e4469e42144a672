"""A second restore brings back an alert that another cell has raised again meanwhile. CONTROL=1 leaves that cell's disk intact."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, first, second = start_fleet(deployment, {"a": None, "b": ["c"], "d": ["other"]})
    actions, backup_path = [*make_inventory(), make_overcommit(4)], deployment.directory / "b.tar"
    first[0].commit_actions(actions)
    first[0].wait_checked(4)
    require_cli(first, "backup", backup_path)
    require_cli(directory, "cells", "move", "c", "d")
    for nodes in [first] if IS_CONTROL else [second, first]:
        stop_nodes(nodes)
        nodes[0].delete_data()
    start_nodes(first if IS_CONTROL else first + second)
    for name, nodes in [("b", first)] if IS_CONTROL else [("b", first), ("d", second)]:
        require_cli(directory, "cells", "add", name, format_servers(nodes))
    second[0].commit_actions(actions)
    second[0].wait_checked(4)
    restore_nodes(first, backup_path)
    require_setup(wait_confirmed(first), "the restored cell is not confirmed")
    time.sleep(2)
    alert_ids = [alert.get("id") for alert in directory[0].read_records("/v1/fleet/alerts")]
    return [] if alert_ids == ["c:4"] else [f"the fleet's feed has {alert_ids}"]


run_scenario(find_violations)
