"""A baseline that release 0.1.0 has stored hides a raise after the upgrade. CONTROL=1 uses the new release from the start."""
from harness import *


def make_pool(limit: int) -> Record:
    return {"put_pool": {"name": "gpu", "counters": {"memory": limit}, "devices": [{"name": name, "consumes": {"memory": 40}} for name in "abc"]}}


def make_claim(device: str) -> Record:
    return {"allocate": {"claim": device, "namespace": "ns", "devices": [{"pool": "gpu", "device": device}]}}


BODIES = [make_pool(160), make_pool(80), make_claim("a"), make_claim("b"), make_pool(160), make_claim("c")]
ACTIONS = [{"cluster": "c", "version": version, **body} for version, body in enumerate(BODIES, 1)]
with Cell(1) as cell:
    (cell.directory / "faults.json").write_text("{}")
    os.environ["PLIMSOLL_FAULT_FILE"] = str(cell.directory / "faults.json")
    old_binary = BINARY if IS_CONTROL else os.environ["PLIMSOLL_TOOLS"] + "/plimsoll-0.1.0"
    for cell.binary, actions in (old_binary, ACTIONS[:4]), (BINARY, ACTIONS[4:]):
        cell.start_node(0)
        require_setup(wait_until(lambda: cell.post_actions(0, actions)[0] == 200, 30), "the actions are refused")
        require_setup(cell.wait_checked(0, "c", actions[-1]["version"]), "the actions are not checked")
        verdicts = cell.get_verdicts(0, "c")
        cell.stop_node(0, signal.SIGTERM)
print(verdicts)
sys.exit(verdicts[6] != "violation")
