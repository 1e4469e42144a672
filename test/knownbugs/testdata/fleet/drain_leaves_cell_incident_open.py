"""A drain removes a cell whose data-loss incident is open, and nothing resolves it. CONTROL=1 lets it resolve before the drain."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, drained = deployment.add_cell("a", 1), deployment.add_cell("b", 3)
    deployment.write_cell_map({"a": (directory, None), "b": (drained, None)})
    start_nodes(directory + drained)
    require_setup(wait_confirmed(directory + drained), "the cells are not confirmed")
    url, messages = start_webhook()
    require_cli(drained, "config", "apply", "--fleet", deployment.write_config({"receivers": [make_receiver(url)], "incidents": {"resolve_after": "12s"}}))
    stop_nodes(drained, signal.SIGKILL)
    drained.pop()
    drained[0].delete_data()
    for node in drained:
        node.start()
    time.sleep(4)
    require_cli(drained[:1], "recover", "--accept-data-loss")
    require_setup(wait_confirmed(drained) and wait_until(lambda: list_webhook_ids(messages, "incident.opened"), 10), "data-loss did not page")
    if IS_CONTROL:
        time.sleep(15)
    require_cli(directory, "cells", "drain", "b")
    stop_nodes(drained)
    if wait_until(lambda: list_webhook_ids(messages, "incident.resolved"), 25):
        return []
    return [f"{list_webhook_ids(messages, 'incident.opened')} is never resolved; the fleet lists {directory[0].read_records('/v1/incidents')}"]


run_scenario(find_violations)
