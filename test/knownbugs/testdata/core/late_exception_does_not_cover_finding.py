"""An exception that is added after the alert does not mark its finding as excepted. CONTROL=1 adds it before."""
from harness import *

CONFIG = {"exceptions": [{"rule": "node-overcommit", "subject": {"node": make_node()["put_node"]["name"]}, "reason": "accepted", "expires": "2200-01-01T00:00:00Z"}]}
with Cell(1) as cell:
    cell.start_all()
    for version, submitted in enumerate([make_node(), make_bind("c", 2), make_bind("c", 3)], 1):
        if version == (1 if IS_CONTROL else 3):
            require_setup(cell.put_config(0, CONFIG)[0] == 200, "the configuration is refused")
        cell.commit_actions(0, [submitted])
        require_setup(cell.wait_checked(0, "c", version), "the action is not checked")
    sys.exit(not cell.read_records(0, "/v1/findings?cluster=c&rule=node-overcommit")[0].get("excepted"))
