"""A restore omits a deleted cluster that was created again while the directory was down. CONTROL=1 leaves that up."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, owner = start_fleet(deployment, {"a": None, "b": ["other"]})
    backup_path, stopped = deployment.directory / "b.tar", [] if IS_CONTROL else directory
    require_cli(owner, "backup", backup_path)
    directory[0].commit_actions(make_inventory())
    require_cli(directory, "clusters", "delete", "c", "--yes")
    require_cli(directory, "cells", "move", "c", "b")
    stop_nodes(stopped)
    owner[0].commit_actions(make_inventory("c@2"))
    time.sleep(2)
    restore_nodes(owner, backup_path)
    start_nodes(stopped)
    require_setup(wait_confirmed(owner), "the restored cell is not confirmed")
    return [] if wait_until(owner[0].get_cluster_status, 5) else ["the status of the restored cell omits c"]


run_scenario(find_violations)
