"""A leader whose uplink is slower than the load is never replaced, although the other two nodes have fast links.

Needs root, unshare and tc. In a network namespace of its own, n0's traffic to its peers is limited to RATE (4mbit), with a
queue of 100 ms. All clients use n1 and n2. CONTROL=1 applies the same limit to the follower n2, and the clients use n0 and n1."""
import itertools

from proxy_harness import *

if not os.environ.get("IS_IN_NAMESPACE"):
    os.execvpe("unshare", ["unshare", "--net", sys.executable, *sys.argv], {**os.environ, "IS_IN_NAMESPACE": "1"})
LIMITED = 2 if IS_CONTROL else 0
HEALTHY = [index for index in range(3) if index != LIMITED]
REQUEST_COUNT, ACTION_COUNT = 300, int(os.environ.get("ACTION_COUNT", "1500"))
latencies: dict[int, float] = {}


def run_tool(command: str) -> None:
    subprocess.run(command.split(), check=True)


def send_batch(cell: Cell, number: int) -> None:
    """Record the time until the batch is acknowledged, which precedes its alerts."""
    first = number // 10 * ACTION_COUNT + 1
    body = "".join(f'{{"cluster":"c{number % 10}","version":{version},"unbind":{{"pod":"{os.urandom(18).hex()}"}}}}\n' for version in range(first, first + ACTION_COUNT))
    start_time = time.monotonic()
    for attempt in itertools.count(number):
        if cell.call_node(HEALTHY[attempt % 2], "/v1/actions", body)[0] == 200:
            break
        time.sleep(0.2)
    latencies[number] = time.monotonic() - start_time


run_tool("ip link set lo up mtu 1500 gso_max_size 1500")
with ProxiedCell(3, ["--election-timeout", os.environ.get("ELECTION_TIMEOUT", "300ms")]) as cell:
    cell.remote = frozenset([LIMITED])
    cell.start_all()
    require_setup(wait_until(lambda: cell.get_status(1).get("control_leader") == "n0", 15), "n0 does not lead")
    run_tool("tc qdisc add dev lo root handle 1: htb")
    run_tool(f"tc class add dev lo parent 1: classid 1:1 htb rate {os.environ.get('RATE', '4mbit')}")
    run_tool("tc qdisc add dev lo parent 1:1 bfifo limit " + os.environ.get("QUEUE_BYTES", "50000"))
    for target in HEALTHY:
        run_tool(f"tc filter add dev lo parent 1: protocol ip u32 match ip dport {cell.get_peer_port(LIMITED, target)} 0xffff flowid 1:1")
    leaders, warnings = "", set()
    for number in range(REQUEST_COUNT):
        start_thread(send_batch, cell, number)
        time.sleep(0.1)
        if number % 10 == 0:
            status = cell.get_status(1)
            leaders += status.get("control_leader", "--")[1:]
            warnings.update(status.get("warnings") or [])
    time.sleep(3)
    late_count = sum(latencies.get(number, 4) > 3 for number in range(REQUEST_COUNT))
    print(f"{late_count} of {REQUEST_COUNT} requests took over 3 s, {REQUEST_COUNT - len(latencies)} are open; leaders {leaders}; warnings {warnings}")
sys.exit(late_count > REQUEST_COUNT // 5)
