#!/usr/bin/env python3
"""The etcd source keeps checking while one follower of three etcd members is paused.

The API server uses another member and keeps committing. Expected: an alert within 10 s. CONTROL=1 kills the follower instead.
"""

import json
import signal
import time

from connector_harness import ETCD_PORT, IS_CONTROL, Environment, require_setup, run_reproducer, send_plain_request, wait_until
from replicated_harness import ETCD_URLS, start_replicated_control_plane


def is_follower(index: int) -> bool:
    status = json.loads(send_plain_request(ETCD_PORT + index, "POST", "/v3/maintenance/status", "{}")[1])
    return bool(status["leader"] != status["header"]["member_id"])


def check_promise(environment: Environment) -> bool:
    start_replicated_control_plane(environment, ETCD_URLS[:1], server_count=1)
    environment.start_cell(1)
    environment.create_node("k1", {"cpu": "1"})
    for name in ("agent", "standby"):
        environment.start_agent("--etcd-endpoints", ",".join(ETCD_URLS), name=name)
        environment.wait_until_checked()
    time.sleep(3)
    follower = next(filter(is_follower, (1, 2)))
    environment.processes[f"etcd{follower}"].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    environment.bind_new_pod("default", "p", "k1", {"cpu": "2"})
    start_time = time.monotonic()
    require_setup(wait_until(environment.list_alerts, 120), "no alert in 120 s")
    delay_seconds = time.monotonic() - start_time
    print(f"the alert took {delay_seconds:.1f} s")
    return delay_seconds < 10


run_reproducer(check_promise)
