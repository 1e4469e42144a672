"""After a restore, a resent first snapshot opens window-lost although nothing is lost. CONTROL=1 omits the restore."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    _, owner = start_fleet(deployment, {"a": None, "b": ["c"]})
    snapshot, backup_path = {"cluster": "c", "version": 1000, "prev_version": 0, "snapshot": {}}, deployment.directory / "b.tar"
    require_cli(owner, "backup", backup_path)
    owner[0].commit_actions([snapshot])
    time.sleep(2)
    if not IS_CONTROL:
        restore_nodes(owner, backup_path)
    owner[0].commit_actions([snapshot])
    owner[0].wait_checked(1000)
    return ["window-lost is open"] if wait_until(lambda: "window-lost" in owner[0].send_request("/v1/incidents")[1], 2) else []


run_scenario(find_violations)
