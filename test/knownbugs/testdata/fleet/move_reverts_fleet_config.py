"""A move just after 'config apply --fleet' returns the cluster to the former configuration. CONTROL=1 waits 1 s before the move."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, source, target = start_fleet(deployment, {"a": ["unused"], "b": ["c*"], "k": ["other"]})
    exception = {"rule": "node-overcommit", "reason": "migration", "expires": "2200-01-01T00:00:00Z"}
    violations = []
    for cluster in (f"c{index}" for index in range(8)):
        require_cli(source, "config", "apply", "--fleet", deployment.write_config({"exceptions": [exception]}))
        source[0].commit_actions(make_inventory(cluster))
        time.sleep(1.03)
        require_cli(source, "config", "apply", "--fleet", deployment.write_config({}))
        source[0].commit_actions([make_overcommit(4, cluster)])
        if IS_CONTROL:
            time.sleep(1)
        require_cli(source, "cells", "move", cluster, "k")
        target[0].commit_actions([make_overcommit(5, cluster)])
        target[0].wait_checked(5, cluster)
        verdicts = [line["verdict"] for line in target[0].read_records(f"/v1/verdicts?cluster={cluster}&from=4")]
        if verdicts != ["violation", "violation"]:
            violations.append(f"{cluster}: {verdicts}, {target[0].read_records(f'/v1/window?cluster={cluster}&from=5&to=5')}")
    return [f"{len(violations)} of 8 moves, such as {violations[0]}"] if violations else []


run_scenario(find_violations)
