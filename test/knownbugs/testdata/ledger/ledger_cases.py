"""Send short histories to a cell of three, and compare the last verdict. Usage: [CASE...]. CONTROL=1 omits each trigger."""
from harness import *
has_trigger = not IS_CONTROL


def make_pool(counters, devices, **fields): return {"put_pool": dict(name="gpu", counters=counters, devices=devices, **fields)}
def make_devices(names, consumes): return [{"name": name, "consumes": consumes} for name in names]
def make_shared_pool(name, capacity, unit): return make_pool({}, [dict(name=name, shareable=True, uuid="u", capacity={"m": capacity})], units={"m": unit})
def make_allocation(claim, device, **amounts): return {"allocate": dict(claim=claim, namespace="ns", devices=[dict(pool="gpu", device=device, amounts=amounts)])}
def make_bind(pod, cpu, **fields): return {"bind": dict(pod=pod, namespace="ns", node="n", requests={"cpu": cpu}, **fields)}
def make_node_body(cpu, **fields): return {"put_node": dict(name="n", capacity={"cpu": cpu}, **fields)}
def make_transaction(*changes): return {"transaction": {"changes": changes}}
def make_counter(family, limit, **fields): return {"put_counter": dict(family=family, name="k", limits={"m": limit}, **fields)}
def make_charges(holder, family, amount, **fields): return {"put_charges": dict(holder=holder, charges=[dict(family=family, counter="k", amounts={"m": amount})], **fields)}


scale, unit = (1000, "milli") if has_trigger else (1, "count")
fill_pool = [make_allocation("2", "b"), make_allocation("3", "c")]
# Each case has the expected rules of its last action, and its actions.
CASES = {
    "uuid-finer-unit": (["counter-overcommit"], [make_shared_pool("d", 4, "count"), make_allocation("1", "d", m=3), make_shared_pool("e", 4 * scale, unit), make_allocation("2", "e", m=3 * scale)]),
    "uuid-coarser-unit": ([], [make_shared_pool("d", 4 * scale, unit), make_allocation("1", "d", m=scale), make_shared_pool("e", 4, "count"), make_allocation("2", "e", m=1)]),
    "named-unit": (["counter-overcommit"], [make_counter("device", 4, units={"m": "count"}), make_charges("a", "device", 3), make_counter("device", 4 * scale, units={"m": unit}), make_charges("b", "device", 3 * scale)]),
    "node-unit": (["node-overcommit"], [make_node_body(4, units={"cpu": "count"}), make_bind("a", 3), make_node_body(4 * scale, units={"cpu": unit}), make_bind("b", 3 * scale)]),
}
failure_count = 0
with Cell() as cell:
    cell.start_all()
    for name in sys.argv[1:] or CASES:
        expected, bodies = CASES[name]
        for index, body in enumerate(bodies):
            cell.commit_actions(0, [{"cluster": name, "version": index + 1} | body])
        require_setup(wait_until(lambda: len(cell.read_records(1, f"/v1/verdicts?cluster={name}")) == len(bodies), 20), f"{name} lacks verdicts")
        verdicts = [row.get("rules", [row["verdict"]]) for row in cell.read_records(1, f"/v1/verdicts?cluster={name}")]
        is_wrong = verdicts[-1] != (expected or ["safe"])
        failure_count += is_wrong
        print("WRONG" if is_wrong else "ok", name, "expected last:", expected or "safe", "got:", *map(",".join, verdicts), cell.read_records(1, f"/v1/window?cluster={name}&from=1&to={len(bodies)}"))
sys.exit(failure_count > 0)
