"""A new cluster is placed in an added cell that has no receiver, so its violation pages nobody. CONTROL=1 adds the cell with --dedicated."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    (home,) = start_fleet(deployment, {"a": None})
    url, messages = start_webhook()
    require_cli(home, "config", "apply", deployment.write_config({"receivers": [make_receiver(url)]}))
    home[0].commit_actions(make_inventory("first"))
    added = deployment.add_cell("b", 1)
    deployment.write_cell_map({"a": (home, None), "b": (added, ["other"])})
    start_nodes(added)
    require_cli(home, "cells", "add", "b", format_servers(added), *(["--dedicated"] if IS_CONTROL else []))
    require_setup(wait_confirmed(added), "cell b is not confirmed")
    start_source(deployment, home, [*make_inventory(), make_overcommit(4)])
    require_setup(wait_until(lambda: home[0].read_records("/v1/fleet/alerts"), 10), "no alert in 10 s")
    if wait_until(lambda: list_webhook_ids(messages, "incident.opened"), 10):
        return []
    return [f"c:4 did not page in 10 s; cell b has {added[0].get_cluster_status()}, and the warnings {added[0].get_status().get('warnings')}"]


run_scenario(find_violations)
