"""All nodes of the directory's cell are replaced before 'cells add'. The other cell, whose file is not edited, never gets a configuration again. CONTROL=1 runs it after each node."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, other = deployment.add_cell("a", 3), deployment.add_cell("b", 1, map_name="unedited")
    for map_name in ("cells", "unedited"):
        deployment.write_cell_map({"a": (directory, ["unused"]), "b": (other, None)}, map_name)
    start_nodes(directory + other)
    require_cli(directory, "cells", "init")
    require_setup(wait_confirmed(directory + other), "the cells are not confirmed")
    require_cli(other, "config", "apply", "--fleet", deployment.write_config({"rules": {"node-overcommit": {"mode": "off"}}}))
    other[0].commit_actions(make_inventory())

    def wait_membership() -> None:
        require_setup(wait_until(lambda: "in progress" not in require_cli(directory, "members"), 20), "the membership change did not end")

    for number in (4, 5, 6):
        (added,) = deployment.add_cell("a", 1)
        added.name, added.peers = f"n{number}", [*directory, added]
        require_cli(directory, "members", "add", f"{added.name}={added.peer_address}")
        start_nodes([added])
        directory.append(added)
        wait_membership()
        removed = directory.pop(0)
        require_cli(directory, "members", "remove", removed.name)
        wait_membership()
        removed.stop()
        if IS_CONTROL or number == 6:
            deployment.write_cell_map({"a": (directory, ["unused"]), "b": (other, None)})
            require_cli(directory, "cells", "add", "a", format_servers(directory))
    require_cli(directory, "config", "apply", "--fleet", deployment.write_config({}))
    time.sleep(15)
    start_source(deployment, other, [make_overcommit(4)])
    other[0].wait_checked(4)
    time.sleep(2)
    window = other[0].read_records("/v1/window?cluster=c&from=4&to=4")
    code, _ = run_cli("status", "--fleet", "--exit-code", "--server", format_servers(directory))
    warnings = other[0].get_status().get("warnings")
    return [f"c:4 reads {window}, 'status --fleet --exit-code' is 0, and cell b has no warning"] if window == [{"result": "clear"}] and code == 0 and not warnings else []


run_scenario(find_violations)
