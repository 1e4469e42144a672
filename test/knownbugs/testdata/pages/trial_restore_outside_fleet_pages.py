#!/usr/bin/env python3
"""A trial restore of a cell outside a fleet sends nothing to the real receivers.

Expected: no page. CONTROL=1 starts no trial.
"""

from paging_harness import IS_CONTROL, Cell, Environment, Source, Webhook, run_reproducer, start_cell, wait_until


def check_promise(environment: Environment) -> bool:
    pager = Webhook()
    real, trial = start_cell(environment), Cell(environment, "b", 1)
    Source(real).commit_bodies({"snapshot": {}})
    real.apply_config({"incidents": {"unchecked_after": "5s"}, "receivers": [pager.build_receiver()]})
    backup_path = environment.directory / "backup.tar"
    real.run_command("backup", backup_path)
    trial.restore_backup(backup_path)
    if not IS_CONTROL:
        trial.start_nodes()
    wait_until(pager.list_ids, 30)
    print("pages:", pager.list_ids())
    return not pager.list_ids()


run_reproducer(check_promise)
