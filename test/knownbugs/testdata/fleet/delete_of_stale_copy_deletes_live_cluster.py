"""'clusters delete' at a cell with a stale copy from 0.1.0 deletes the owner's cluster, and keeps the copy. CONTROL=1 omits the deletion."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    owner, former = start_fleet(deployment, {"a": ["other"], "b": None}, binary=RELEASED_BINARY)
    former[0].commit_actions(make_inventory())
    former[0].wait_checked(3)
    stop_nodes(owner + former)
    deployment.write_cell_map({"a": (owner, ["c"]), "b": (former, None)})
    start_nodes(owner + former)
    owner[0].commit_actions([*make_inventory(), make_overcommit(4)])
    owner[0].wait_checked(4)
    upgrade_nodes(owner + former)
    time.sleep(3)
    print(former[0].get_status().get("warnings"), run_cli("cells", "move", "c", "b", "--server", format_servers(former)))
    if not IS_CONTROL:
        for arguments in (["describe", "c"], ["delete", "c"], ["delete", "c", "--yes"]):
            print(run_cli("clusters", *arguments, "--server", format_servers(former)))
    if owner[0].read_records("/v1/verdicts?cluster=c"):
        return []
    return [f"the owner has lost the cluster, and the addressed cell still lists {former[0].get_cluster_status()}"]


run_scenario(find_violations)
