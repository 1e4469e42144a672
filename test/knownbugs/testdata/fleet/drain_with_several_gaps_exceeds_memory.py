"""A drain moves twelve clusters with gaps at once, and each passes the size check alone. CONTROL=1 moves them one by one first."""
from harness import *

LIMIT_MIB, WAITING_MIB, CLUSTER_COUNT = 256, 40, 12


def read_anonymous_mib(node: Node) -> int:
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) >> 10


def find_violations(deployment: Deployment) -> list[str]:
    [target], [source] = deployment.add_cell("a", 1, ["--memory-limit", f"{LIMIT_MIB}Mi"]), deployment.add_cell("b", 1)
    deployment.write_cell_map({"a": ([target], None), "b": ([source], ["c*"])})
    start_nodes([source, target])
    require_cli([target], "cells", "init")
    require_setup(wait_confirmed([source, target]), "the directory has not confirmed every cell")
    names = [f"c{index}" for index in range(CLUSTER_COUNT)]
    for name in names:
        source.commit_actions(make_inventory(name))
        for index in range(WAITING_MIB):  # Each request has 1 MiB of random bytes.
            source.commit_actions([{"cluster": name, "version": 5 + 2731 * index + offset, "unbind": {"pod": base64.b64encode(os.urandom(384)).decode()}}
                                   for offset in range(2731)])
    require_cli([target], "cells", "unpin", "c*")
    peak_mib = 0
    for arguments in [("move", name, "a") for name in names] * IS_CONTROL + [("drain", "b")]:
        command, path = deployment.start_cli("cells", *arguments, "--server", format_servers([target]))
        deadline = time.monotonic() + 90
        while command.poll() is None and time.monotonic() < deadline:
            peak_mib = max(peak_mib, read_anonymous_mib(target))
            time.sleep(0.05)
    print(f"drain: exit code {command.poll()}, peak {peak_mib} MiB: {path.read_text()[-200:]}")
    return [f"the target used {peak_mib} MiB with a limit of {LIMIT_MIB} MiB"] if peak_mib > LIMIT_MIB else []


run_scenario(find_violations)
