#!/usr/bin/env python3
"""After a restore of etcd and a restart of the API server, the agent resumes by itself.

etcd is restored from a backup that is 30 commits old. The agent asks for a restart of the API server, which follows. Controllers
make 40 commits before the agent reaches it; a pause of the agent during the start fixes that order.
Expected: a later over-commit alerts within 60 s.
CONTROL=1 makes those commits only after the agent has resumed.
"""

import shutil
import signal
import time

from connector_harness import IS_CONTROL, Environment, require_setup, run_reproducer, wait_until


def commit_config_maps(environment: Environment, count: int) -> None:
    deadline = time.monotonic() + 60
    while count > 0 and time.monotonic() < deadline:
        if environment.try_request("POST", "/api/v1/namespaces/default/configmaps", {"metadata": {"generateName": "load-"}})[0] == 201:
            count -= 1
        else:
            time.sleep(0.02)


def check_promise(environment: Environment) -> bool:
    environment.start_control_plane()
    environment.start_cell()
    environment.create_node("node", {"cpu": "1"})
    environment.start_agent()
    environment.wait_until_checked()
    etcd, data_directory, backup_directory = environment.processes["etcd"], environment.directory / "etcd", environment.directory / "backup"
    etcd.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(data_directory, backup_directory)
    etcd.send_signal(signal.SIGCONT)
    commit_config_maps(environment, 30)
    environment.wait_for_earlier_commits()
    environment.stop_process("etcd")
    shutil.rmtree(data_directory)
    backup_directory.rename(data_directory)
    assert isinstance(etcd.args, list)
    environment.start_process("etcd", etcd.args)
    require_setup(wait_until(lambda: "restart every API server" in environment.read_log("agent"), 70), "the agent did not detect the restore")
    environment.stop_process("apiserver")
    environment.processes["agent"].send_signal(signal.SIGSTOP)
    environment.start_api_server()
    commit_config_maps(environment, 0 if IS_CONTROL else 40)
    environment.processes["agent"].send_signal(signal.SIGCONT)
    if IS_CONTROL:
        require_setup(wait_until(lambda: "@" in environment.get_cluster_status()["cluster"], 60), "no new epoch")
        commit_config_maps(environment, 40)
    environment.bind_new_pod("default", "large", "node", {"cpu": "2"})
    has_alert = wait_until(environment.list_alerts, 60)
    print("alerts:", environment.list_alerts(), "reason:", environment.get_cluster_status().get("reason"))
    print(*environment.read_log("agent").splitlines()[-2:], sep="\n")
    return has_alert


run_reproducer(check_promise)
