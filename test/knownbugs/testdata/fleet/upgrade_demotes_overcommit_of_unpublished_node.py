"""A bind under 0.1.0 precedes its node's first put_node, which follows the upgrade. CONTROL=1 upgrades before the bind."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    nodes = deployment.add_cell("", 1, binary=RELEASED_BINARY)
    start_nodes(nodes)
    url, messages = start_webhook()
    require_cli(nodes, "config", "apply", deployment.write_config({"receivers": [make_receiver(url)]}), binary=RELEASED_BINARY)
    namespace, node, policy = make_inventory()
    nodes[0].commit_actions([namespace, make_safe_action(2), policy])
    if IS_CONTROL:
        upgrade_nodes(nodes)
    nodes[0].commit_actions([make_overcommit(4)])
    nodes[0].wait_checked(4)
    upgrade_nodes(nodes)
    start_source(deployment, nodes, [{**node, "version": 5}])
    nodes[0].wait_checked(5)

    def list_page_severities() -> list[str]:
        return [message["data"]["incident"]["severity"] for message in messages if message["type"] == "incident.opened"]

    if wait_until(lambda: "critical" in list_page_severities(), 75):
        return []
    return [f"no critical page in 75 s, only {list_page_severities()}; verdict {nodes[0].read_records('/v1/verdicts?cluster=c&from=5')}"]


run_scenario(find_violations)
