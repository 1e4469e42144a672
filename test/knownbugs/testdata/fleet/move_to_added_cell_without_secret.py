"""An added cell lacks the fleet's signing secret, and still takes clusters. CONTROL=1 gives it the secret."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    (directory,) = start_fleet(deployment, {"a": None})
    url, messages = start_webhook()
    require_cli(directory, "config", "apply", "--fleet", deployment.write_config({"receivers": [make_receiver(url)]}))
    directory[0].commit_actions(make_inventory())
    added = deployment.add_cell("b", 1, [] if IS_CONTROL else ["--secrets-dir", deployment.directory / "absent"])
    deployment.write_cell_map({"a": (directory, None), "b": (added, None)})
    start_nodes(added)
    require_cli(directory, "cells", "add", "b", format_servers(added))
    wait_confirmed(added)
    run_cli("cells", "move", "c", "b", "--server", format_servers(directory))
    start_source(deployment, directory, [make_overcommit(4)])
    return [] if wait_until(lambda: messages, 15) else [f"no page in 15 s; warnings of cell b: {added[0].get_status().get('warnings')}"]


run_scenario(find_violations)
