"""One snapshot over-commits six nodes, and the filter `node` omits its alert for the last. CONTROL=1 has four nodes."""
from harness import *

NODES = [f"k{index}" for index in range(4 if IS_CONTROL else 6)]
objects = [{"put_node": {"name": name, "capacity": {"cpu": 1}}} for name in NODES]
objects += [{"bind": {"pod": name, "namespace": "ns", "node": name, "requests": {"cpu": 2}}} for name in NODES]
with Cell(1) as cell:
    cell.start_all()
    cell.commit_actions(0, [make_snapshot("c", 1, 0, objects)])
    require_setup(wait_until(lambda: cell.read_records(0, "/v1/alerts"), 20), "no alert")
    sys.exit(not cell.read_records(0, f"/v1/alerts?node={NODES[-1]}"))
