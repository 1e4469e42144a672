"""A member that missed its removal and is started again pages for a lost quorum, and nothing resolves it. CONTROL=1 leaves it stopped."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    nodes = deployment.add_cell("", 4)
    start_nodes(nodes)
    url, messages = start_webhook()
    require_cli(nodes, "config", "apply", deployment.write_config({"receivers": [make_receiver(url)], "incidents": {"unchecked_after": "5s"}}))
    removed = nodes.pop()
    time.sleep(2)
    removed.send_signal(signal.SIGSTOP)
    require_cli(nodes, "members", "remove", removed.name)
    require_setup(wait_until(lambda: "in progress" not in require_cli(nodes, "members"), 10), "the removal did not end")
    removed.send_signal(signal.SIGKILL)
    removed.stop()
    if not IS_CONTROL:
        removed.start()
    require_setup(not wait_until(lambda: not any(node.is_ready() for node in nodes), 12), "the cell lost its quorum")
    removed.stop()
    time.sleep(5)
    lost, restored = (list_webhook_ids(messages, name) for name in ("node.quorum_lost", "node.quorum_restored"))
    return [f"a cell with quorum paged {lost}; resolutions: {restored}"] if lost else []


run_scenario(find_violations)
