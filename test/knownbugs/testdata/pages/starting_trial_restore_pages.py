#!/usr/bin/env python3
"""A trial restore of a fleet's cell sends nothing to the real receivers.

The three nodes of the trial start 10 s apart. Expected: no page. CONTROL=1 starts no trial.
"""

import time

from paging_harness import IS_CONTROL, Cell, Environment, Source, Webhook, run_reproducer


def check_promise(environment: Environment) -> bool:
    pager = Webhook()
    directory, real, trial = Cell(environment, "a", 0), Cell(environment, "b", 1), Cell(environment, "b", 2, 3)
    environment.start_fleet(directory, real)
    source = Source(directory)
    source.commit_bodies({"snapshot": {}})
    source.move_cluster(real)
    real.apply_config({"incidents": {"unchecked_after": "5s"}, "receivers": [pager.build_receiver()]})
    backup_path = environment.directory / "backup.tar"
    real.run_command("backup", backup_path)
    trial.restore_backup(backup_path)
    trial.flags = real.flags
    for node_index in range(0 if IS_CONTROL else 3):
        trial.start_node(node_index)
        time.sleep(10)
    print("pages:", pager.list_ids())
    return not pager.list_ids()


run_reproducer(check_promise)
