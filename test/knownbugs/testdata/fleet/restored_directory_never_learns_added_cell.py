"""A directory restored from before `cells add` never learns of the added cell, although that cell calls it.

VARIANT=restore (default): the added cell is restored too, from a current backup. VARIANT=pin: the operator runs one `cells pin`
while the added cell is down. CONTROL=1 only restarts the added cell.
"""
from harness import *

VARIANT = "" if IS_CONTROL else os.environ.get("VARIANT", "restore")


def find_violations(deployment: Deployment) -> list[str]:
    first, = start_fleet(deployment, {"a": None})
    added = deployment.add_cell("b", 1, map_name="grown")
    deployment.write_cell_map({"a": (first, None), "b": (added, None)}, "grown")
    start_nodes(added)
    first[0].commit_actions(make_inventory())
    require_cli(first, "backup", deployment.directory / "a.tar")
    require_cli(first, "cells", "add", "b", format_servers(added))
    require_setup(wait_confirmed(added), "cell b is not confirmed")
    require_cli(first, "cells", "move", "c", "b")
    require_cli(added, "backup", deployment.directory / "b.tar")
    stop_nodes(added)
    restore_nodes(first, deployment.directory / "a.tar")
    wait_confirmed(first, 10)
    if VARIANT == "pin":
        require_cli(first, "cells", "pin", "other", "a")
    if VARIANT == "restore":
        restore_nodes(added, deployment.directory / "b.tar")
    else:
        start_nodes(added)
    time.sleep(10)
    code, _ = run_cli("send", "-", "--timeout", "10s", "--server", format_servers(first), input_text=encode_lines([make_overcommit(4)]))
    log_line = added[0].read_log().splitlines()[-1]
    require_cli(first, "cells", "add", "b", format_servers(added))
    require_setup(wait_confirmed(first + added), "the cells are not confirmed")
    if code != 0 or wait_until(lambda: any(node.read_records("/v1/verdicts?cluster=c&from=4") for node in first + added), 10):
        return []
    return [f"c:4 was acknowledged 10 s after cell b had started, and has no verdict; cell b logged {log_line}\n{require_cli(first, 'status', '--fleet')}"]


run_scenario(find_violations)
