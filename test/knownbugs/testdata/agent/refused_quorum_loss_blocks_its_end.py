#!/usr/bin/env python3
"""An outage's end is sent although the webhook, which acted on its start, keeps refusing that start.

The webhook records node.quorum_lost, but its first reply is 502 and it answers each repeated webhook-id with 409.
Expected: node.quorum_restored. CONTROL=1 answers repeats with 200.
"""
import signal
import time
from connector_harness import IS_CONTROL, Environment, Webhook, require_setup, run_reproducer, wait_until


class DeduplicatingWebhook(Webhook):
    def get_status_code(self) -> int:
        ids = self.list_ids()
        if not ids[-1].endswith(":quorum_lost"):
            return 200
        return 502 if ids.count(ids[-1]) == 1 else 200 if IS_CONTROL else 409

    status_code = property(get_status_code, lambda *_: None)


def check_promise(environment: Environment) -> bool:
    pager = DeduplicatingWebhook()
    environment.start_cell()
    environment.apply_config({"incidents": {"unchecked_after": "8s"}, "receivers": [pager.build_receiver()]})
    environment.commit_bodies({"snapshot": {}})
    for name in ("n1", "n2"):
        environment.processes[name].send_signal(signal.SIGSTOP)
    require_setup(wait_until(lambda: pager.list_ids(":quorum_lost"), 30), "no attempt in 30 s")
    time.sleep(1)
    for name in ("n1", "n2"):
        environment.processes[name].send_signal(signal.SIGCONT)
    is_ended = wait_until(lambda: pager.list_ids(":quorum_restored"), 20)
    print("quorum_lost:", len(pager.list_ids(":quorum_lost")), "quorum_restored:", len(pager.list_ids(":quorum_restored")))
    return is_ended


run_reproducer(check_promise)
