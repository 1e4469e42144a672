"""A drain plans its moves to a cell without an incident receiver, although another cell qualifies. CONTROL=1 gives all cells that receiver."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, drained, other = start_fleet(deployment, {"a": None, "b": ["c"], "k": None})
    url, _ = start_webhook()
    for nodes, mode in ((directory, "incidents"), (drained, "incidents"), (other, "incidents" if IS_CONTROL else "alerts")):
        require_cli(nodes, "config", "apply", deployment.write_config({"receivers": [make_receiver(url, mode)]}))
    require_cli(other, "cells", "pin", "first", "a")
    start_source(deployment, directory, make_inventory("first"))
    directory[0].wait_checked(3, "first")
    drained[0].commit_actions(make_inventory())
    require_cli(directory, "cells", "unpin", "c")
    results = [run_cli("cells", "drain", "b", "--server", format_servers(directory)) for _ in range(2)]
    if results[0][0] == 0:
        return []
    return [f"drain: {results}; move to a: {run_cli('cells', 'move', 'c', 'a', '--server', format_servers(directory))}"]


run_scenario(find_violations)
