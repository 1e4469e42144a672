"""A fleet limit that is exceeded in one cell does not page while the directory's cell is down. CONTROL=1 leaves that cell up."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    first, second = start_fleet(deployment, {"a": None, "b": ["c"]})
    limit = {"name": "cpus", "resource": "cpu", "limit": "1m", "for": "15s"}
    require_cli(second, "config", "apply", "--fleet", deployment.write_config({"fleet_limits": [limit]}))
    start_source(deployment, second, [*make_inventory(), make_overcommit(4)])
    second[0].wait_checked(4)
    if not IS_CONTROL:
        stop_nodes(first)
    if wait_until(lambda: any("fleet-limit-exceeded" in node.send_request("/v1/incidents")[1] for node in first + second), 25):
        return []
    return [f"no incident after 25 s: {run_cli('limits', '--server', format_servers(second))}"]


run_scenario(find_violations)
