"""Only cell b has a receiver for us-*, and those clusters whose home is a are placed without regard to it. CONTROL=1 pins us-* to b."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    europe, america = start_fleet(deployment, {"a": None, "b": None})
    url, messages = start_webhook()
    for nodes, pattern in ((europe, "eu-*"), (america, "us-*")):
        require_cli(nodes, "config", "apply", deployment.write_config({"receivers": [{**make_receiver(url), "filter": {"clusters": [pattern]}}]}))
    if IS_CONTROL:
        require_cli(america, "cells", "pin", "us-*", "b")
    names = [f"us-{index}" for index in range(1, 9)]
    for count, name in enumerate(names, 1):
        start_source(deployment, america, [*make_inventory(name), make_overcommit(4, name)])
        require_setup(wait_until(lambda: len(america[0].read_records("/v1/fleet/alerts")) >= count, 15), f"{name} has no alert")
    list_unpaged = lambda: [name for name in names if not any(key.startswith(name + ":") for key in list_webhook_ids(messages, "incident.opened"))]
    return [] if wait_until(lambda: not list_unpaged(), 10) else [f"{list_unpaged()} did not page in 10 s; warnings of cell a: {europe[0].get_status().get('warnings')}"]


run_scenario(find_violations)
