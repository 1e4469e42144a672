"""The target of a move holds all actions that wait behind a gap in memory, beyond its --memory-limit. CONTROL=1 omits the gap."""
from harness import *

LIMIT_MIB, WAITING_MIB = 128, 140


def read_anonymous_mib(node: Node) -> int:
    lines = Path(f"/proc/{node.process.pid}/status").read_text().splitlines()
    return sum(int(line.split()[1]) for line in lines if line.startswith("RssAnon:")) >> 10


def find_violations(deployment: Deployment) -> list[str]:
    [source], [target] = deployment.add_cell("a", 1), deployment.add_cell("b", 1, ["--memory-limit", f"{LIMIT_MIB}Mi"])
    deployment.write_cell_map({"a": ([source], ["c"]), "b": ([target], None)})
    start_nodes([source, target])
    require_setup(wait_confirmed([source, target]), "the directory has not confirmed every cell")
    source.commit_actions(make_inventory() + [make_safe_action(4)] * IS_CONTROL)
    for index in range(WAITING_MIB):  # Each request has 1 MiB of random bytes.
        source.commit_actions([{"cluster": "c", "version": 5 + 2731 * index + offset, "unbind": {"pod": base64.b64encode(os.urandom(384)).decode()}}
                               for offset in range(2731)])
    move, _ = deployment.start_cli("cells", "move", "c", "b", "--server", format_servers([source]))
    wait_until(lambda: move.poll() is not None or read_anonymous_mib(target) > LIMIT_MIB, 30)
    used_mib = read_anonymous_mib(target)
    return [f"the target uses {used_mib} MiB with a limit of {LIMIT_MIB} MiB"] if used_mib > LIMIT_MIB else []


run_scenario(find_violations)
