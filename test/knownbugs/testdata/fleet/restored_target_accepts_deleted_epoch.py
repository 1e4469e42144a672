"""A cell that is restored from before a deleted cluster arrived accepts its deleted epoch. CONTROL=1 omits the restore."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, source, target = start_fleet(deployment, {"a": None, "b": ["c"], "target": ["other"]})
    backup_path = deployment.directory / "target.tar"
    source[0].commit_actions(make_inventory())
    require_cli(directory, "clusters", "delete", "c", "--yes")
    require_cli(target, "backup", backup_path)
    require_cli(directory, "cells", "move", "c", "target")
    if not IS_CONTROL:
        restore_nodes(target, backup_path)
        require_setup(wait_confirmed(target), "the restored cell is not confirmed")
    return ["the deleted epoch is accepted"] if wait_until(lambda: target[0].post_actions(make_inventory())[0] == 200, 5) else []


run_scenario(find_violations)
