"""'config apply --fleet --revision N' undoes a later change if N was read at another cell. CONTROL=1 uses one cell."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    first, second = start_fleet(deployment, {"a": None, "b": None})
    require_cli(first, "config", "apply", deployment.write_config({}))
    require_cli(first, "config", "apply", "--fleet", deployment.write_config({"expected_clusters": ["x"]}))
    time.sleep(1)
    revision = first[0].read_records("/v1/config/revision")[0]["revision"]
    require_cli(first, "config", "apply", "--fleet", deployment.write_config({"expected_clusters": ["x", "later"]}))
    time.sleep(1)
    code, output = run_cli("config", "apply", "--fleet", "--revision", revision, deployment.write_config({"expected_clusters": ["x", "stale"]}),
                           "--server", format_servers(first if IS_CONTROL else second))
    return [f"the stale revision {revision} applied: {output!r}"] if code == 0 else []


run_scenario(find_violations)
