"""A drain puts a cell's alerts under the shorter alert_age of the directory's cell. CONTROL=1 omits the drain."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, drained = start_fleet(deployment, {"a": None, "b": None})
    require_cli(directory, "config", "apply", "--allow-deletion", deployment.write_config({"retention": {"alert_age": "5s"}}))
    require_cli(directory, "cells", "move", "c", "b")
    start_source(deployment, directory, [*make_inventory(), make_overcommit(4)])
    drained[0].wait_checked(4)
    if not IS_CONTROL:
        run_cli("cells", "drain", "b", "--server", format_servers(directory))
    time.sleep(12)
    code, output = run_cli("alerts", "--fleet", "--server", format_servers(directory))
    return [] if "c:4" in output else [f"an alert with a retention of 90 days is gone after 12 s: exit code {code}: {output}"]


run_scenario(find_violations)
