"""When a cell that has clusters joins a fleet, another cell takes them without their ledgers.

VARIANT=seed (default): two running cells and a new one get a first cell map, and the new one starts last.
VARIANT=add: a running cell joins with `cells add`. CONTROL=1 sends nothing until all cells of the seed are up.
"""
from harness import *

NAMES = [f"c{index}" for index in range(6)]


def find_violations(deployment: Deployment) -> list[str]:
    is_added = os.environ.get("VARIANT") == "add" and not IS_CONTROL
    first = start_fleet(deployment, {"a": None})[0] if is_added else deployment.add_cell(node_count=1)
    second, third = deployment.add_cell(node_count=1), deployment.add_cell("new", 1, map_name="grown")
    start_nodes(second if is_added else first + second)
    first[0].commit_actions(make_inventory("other"))
    for name in NAMES:
        second[0].commit_actions(make_inventory(name))
    deployment.write_cell_map({"a": (first, None), "b": (second, None), **({} if is_added else {"new": (third, ["new-*"])})}, "grown")
    for cell_name, nodes in [("b", second)] if is_added else [("a", first), ("b", second)]:
        stop_nodes(nodes)
        nodes[0].flags += ["--cell-map", deployment.directory / "grown.json", "--cell", cell_name]
        start_nodes(nodes)
    if is_added:
        require_cli(first, "cells", "add", "b", format_servers(second))
    elif IS_CONTROL:
        start_nodes(third)
    time.sleep(2)
    start_source(deployment, second, [make_overcommit(4, name) for name in NAMES])
    time.sleep(2)
    if not is_added and not IS_CONTROL:
        start_nodes(third)
    time.sleep(8)
    alerted = {alert.get("id") for alert in first[0].read_records("/v1/fleet/alerts")}
    return [f"{name}:4 has no alert; cell a has {first[0].get_cluster_status(name)}, and a move back gives "
            f"{run_cli('cells', 'move', name, 'b', '--server', format_servers(first))}" for name in NAMES if f"{name}:4" not in alerted]


run_scenario(find_violations)
