"""One action in a cell that has missed `cells add` blocks it, also after its deletion. CONTROL=1 deletes the added cell's history."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, home = start_fleet(deployment, {"a": ["other"], "b": None})
    added = deployment.add_cell("", 1)
    start_nodes(added)
    added[0].commit_actions(make_inventory())
    stop_nodes(added + home)
    deployment.write_cell_map({"a": (directory, ["other"]), "b": (home, None), "added": (added, ["c"])})
    added[0].flags = ["--cell-map", deployment.directory / "cells.json", "--cell", "added"]
    start_nodes(added)
    addition = ["cells", "add", "added", format_servers(added), "--server", format_servers(directory)]
    run_cli(*addition)
    stop_nodes(directory)
    start_nodes(home)
    home[0].commit_actions([make_overcommit(4)])
    start_nodes(directory)
    time.sleep(3)
    require_cli(added if IS_CONTROL else home, "clusters", "delete", "c", "--yes")
    code, output = run_cli(*addition)
    return [output] if code != 0 or not wait_until(lambda: added[0].post_actions([make_safe_action(5)])[0] == (307 if IS_CONTROL else 200), 10) else []


run_scenario(find_violations)
