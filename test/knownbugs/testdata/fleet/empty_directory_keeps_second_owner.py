"""A cluster that a directory with empty disks and its first file accepts before the added cell calls has two owners for good.

Cell b is paused while the directory's cell starts. CONTROL=1 sends nothing during that pause.
"""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    first, = start_fleet(deployment, {"a": None})
    added = deployment.add_cell("b", 1, map_name="grown")
    deployment.write_cell_map({"a": (first, None), "b": (added, None)}, "grown")
    start_nodes(added)
    first[0].commit_actions(make_inventory("old"))
    require_cli(first, "cells", "add", "b", format_servers(added))
    require_setup(wait_confirmed(added), "cell b is not confirmed")
    require_cli(first, "cells", "pin", "c", "b")

    def send_actions(nodes: Sequence[Node], actions: Sequence[Document]) -> None:
        code, output = run_cli("send", "-", "--timeout", "20s", "--server", format_servers(nodes), input_text=encode_lines(actions))
        require_setup(code == 0, output)

    send_actions(first, make_inventory())
    added[0].wait_checked(3)
    added[0].send_signal(signal.SIGSTOP)
    stop_nodes(first)
    first[0].delete_data()
    start_nodes(first)
    require_setup(wait_confirmed(first), "cell a is not confirmed")
    if not IS_CONTROL:
        send_actions(first, [make_heartbeat(3)])
    added[0].send_signal(signal.SIGCONT)
    require_setup(wait_until(lambda: added[0].address in require_cli(first, "cells", "list"), 20), "cell a has not learned of cell b")
    require_setup(wait_confirmed(first + added), "the cells are not confirmed")
    time.sleep(10)
    send_actions(first, [make_overcommit(4)])
    if wait_until(lambda: any(alert.get("id") == "c:4" for alert in first[0].read_records("/v1/fleet/alerts")), 10):
        return []
    return [f"c:4 was acknowledged 10 s after cell b had called, and has no alert:\n{require_cli(first, 'status', '--fleet')}\n"
            f"a move to b gives {run_cli('cells', 'move', 'c', 'b', '--server', format_servers(first), timeout_seconds=10)}"]


run_scenario(find_violations)
