"""A move to a cell with only a webhook in mode alerts ends the cluster's incident pages. CONTROL=1 gives it the mode incidents."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    source, target = start_fleet(deployment, {"a": None, "b": ["other"]})
    url, messages = start_webhook()
    for nodes, receiver in ((source, make_receiver(url)), (target, make_receiver(url + "second", "incidents" if IS_CONTROL else "alerts"))):
        require_cli(nodes, "config", "apply", deployment.write_config({"receivers": [receiver], "incidents": {"unchecked_after": "5s"}}))
    source[0].commit_actions([*make_inventory(), make_overcommit(4), make_heartbeat(4)])
    require_setup(wait_until(lambda: messages, 5), "c:4 did not page")
    run_cli("cells", "move", "c", "b", "--server", format_servers(source))
    if wait_until(lambda: any("cluster-unchecked" in key for key in list_webhook_ids(messages, "incident.opened")), 20):
        return []
    return [f"the silent cluster did not page in 20 s; messages: {[message['webhook_id'] for message in messages]}"]


run_scenario(find_violations)
