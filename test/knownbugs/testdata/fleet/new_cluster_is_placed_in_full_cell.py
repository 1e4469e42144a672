"""A new cluster stays in a home whose ledger memory is full, because the empty cell pages only for critical incidents.
CONTROL=1 gives both cells the same receiver."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    [home], [added] = deployment.add_cell("a", 1, ["--memory-limit", "128Mi"]), deployment.add_cell("b", 1)
    deployment.write_cell_map({"a": ([home], None)})
    start_nodes([home])
    require_setup(wait_confirmed([home]), "cell a is not confirmed")
    url, messages = start_webhook()
    require_cli([home], "config", "apply", deployment.write_config({"receivers": [make_receiver(url)]}))

    def make_bindings(cluster: str, first_version: int, count: int) -> list[Document]:
        return [{"cluster": cluster, "version": version, "bind": {"pod": f"p{version}".ljust(400, "x"), "namespace": "ns", "node": "node"}}
                for version in range(first_version, first_version + count)]

    home.commit_actions(make_inventory("first"))
    for version in range(4, 400_000, 2000):
        if not wait_until(lambda: home.post_actions(make_bindings("first", version, 2000))[0] == 200, 3, 0.5):
            break
    print("cell a:", home.get_status().get("memory"))
    deployment.write_cell_map({"a": ([home], None), "b": ([added], ["other"])})
    start_nodes([added])
    require_cli([home], "cells", "add", "b", format_servers([added]))
    require_setup(wait_confirmed([added]), "cell b is not confirmed")
    receiver = make_receiver(url) if IS_CONTROL else {**make_receiver(url), "filter": {"severity": "critical"}}
    require_cli([added], "config", "apply", deployment.write_config({"receivers": [receiver]}))
    start_source(deployment, [home], [*make_inventory(), *make_bindings("c", 4, 20_000), make_overcommit(20_004)])
    if wait_until(lambda: any("node-overcommit" in key for key in list_webhook_ids(messages, "incident.opened")), 30):
        return []
    return [f"c:20004 did not page in 30 s; cell a has {home.get_cluster_status()}, warnings {home.get_status().get('warnings')}; "
            f"move: {run_cli('cells', 'move', 'c', 'b', '--server', format_servers([home]))}"]


run_scenario(find_violations)
