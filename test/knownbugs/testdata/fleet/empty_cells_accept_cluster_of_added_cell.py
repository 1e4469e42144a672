"""If all cells of the first file start empty while an added cell is down, they acknowledge an action of that cell's cluster.

CONTROL=1 leaves the disk of cell b intact.
"""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    first, second = start_fleet(deployment, {"a": None, "b": ["other"]})
    added = deployment.add_cell("added", 1, map_name="grown")
    deployment.write_cell_map({"a": (first, None), "added": (added, None)}, "grown")
    start_nodes(added)
    require_cli(first, "cells", "add", "added", format_servers(added))
    require_setup(wait_confirmed(added), "the added cell is not confirmed")
    require_cli(first, "cells", "move", "c", "added")
    added[0].commit_actions(make_inventory())
    stop_nodes(first + second + added)
    for node in first if IS_CONTROL else first + second:
        node.delete_data()
    start_nodes(first + second)
    if wait_until(lambda: first[0].post_actions([make_overcommit(4)])[0] == 200, 10):
        return ["cell a acknowledged c:4, although the added cell owns c"]
    return []


run_scenario(find_violations)
