"""A trial restore that the directory refuses must send nothing. Its backup is from before the cell joined the fleet.

CONTROL=1 takes the backup after the join.
"""
from harness import *


def find_violations(deployment):
    url, messages = start_webhook()
    a, = start_fleet(deployment, {"a": None})
    b = deployment.add_cell("", 1)
    start_nodes(b)
    require_cli(b, "config", "apply", deployment.write_config({"incidents": {"unchecked_after": "5s"}, "receivers": [make_receiver(url)]}))
    start_source(deployment, b, make_inventory())
    b[0].wait_checked(3)
    path = deployment.directory / "b.tar"
    if not IS_CONTROL:
        require_cli(b, "backup", path)
    deployment.write_cell_map({"a": (a, None), "b": (b, ["c"])}, "grown")
    stop_nodes(b)
    b[0].flags = ["--cell-map", deployment.directory / "grown.json", "--cell", "b"]
    start_nodes(b)
    require_cli(a, "cells", "add", "b", format_servers(b))
    time.sleep(3)
    if IS_CONTROL:
        require_cli(b, "backup", path)
    print("pages before the trial:", [m["webhook_id"] for m in messages if m["type"] != "watchdog"])
    messages.clear()
    trial = deployment.add_cell("b", 1, map_name="grown")
    restore_nodes(trial, path)
    time.sleep(20)
    require_setup("another instance" in trial[0].read_log(), "the directory has not refused the trial")
    print("real cell:", b[0].get_cluster_status())
    pages = [m["webhook_id"] for m in messages if m["type"] != "watchdog"]
    return [f"the refused trial sent {pages}"] if pages else []


run_scenario(find_violations)
