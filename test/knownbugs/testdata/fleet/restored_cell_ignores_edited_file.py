"""A restored cell that knows no running node of the directory ignores its edited file. CONTROL=1 restarts it after the edit."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, other = deployment.add_cell("a", 1), deployment.add_cell("b", 1, map_name="other")
    cells = {"a": (directory, ["unused"]), "b": (other, None)}
    deployment.write_cell_map(cells)
    deployment.write_cell_map(cells, "other")
    start_nodes(directory + other)
    other[0].commit_actions(make_inventory())
    backup_path = deployment.directory / "cell.tar"
    require_cli(other, "backup", backup_path)
    stop_nodes(directory + other)
    directory[0].api_port, directory[0].address = BASE_PORT + 50, f"127.0.0.1:{BASE_PORT + 50}"
    deployment.write_cell_map(cells)
    start_nodes(directory)
    require_cli(directory, "cells", "add", "a", format_servers(directory))
    restore_nodes(other, backup_path)
    deployment.write_cell_map(cells, "other")
    if IS_CONTROL:
        stop_nodes(other)
        start_nodes(other)
    return [] if wait_confirmed(other, 25) else [f"25 s after the edit: {other[0].post_actions([make_overcommit(4)])}"]


run_scenario(find_violations)
