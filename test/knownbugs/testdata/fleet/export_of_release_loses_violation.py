"""'check' reads a release-in-use in an export of 0.1.0 as safe. CONTROL=1 omits the republish that drops the capacity."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    nodes = deployment.add_cell("", 1, binary=RELEASED_BINARY)
    start_nodes(nodes)
    shared_device = {"name": "d", "shareable": True, "capacity": {"memory": 4}}
    bodies = [{"put_pool": {"name": "g", "devices": [shared_device]}},
              {"allocate": {"claim": "k", "namespace": "ns", "devices": [{"pool": "g", "device": "d", "amounts": {"memory": 1}}]}},
              {"bind": {"pod": "p", "namespace": "ns", "node": "node", "claims": ["k"]}},
              {"put_pool": {"name": "g", "devices": [shared_device if IS_CONTROL else {"name": "d"}]}},
              {"allocate": {"claim": "k", "namespace": "ns", "devices": [{"pool": "g", "device": "d"}]}}]
    nodes[0].commit_actions(make_inventory() + [{"cluster": "c", "version": version, **body} for version, body in enumerate(bodies, 4)])
    nodes[0].wait_checked(8)
    path = deployment.directory / "export.jsonl"
    require_cli(nodes, "export", "--cluster", "c", "--from", 8, path, binary=RELEASED_BINARY)
    expected = nodes[0].read_records("/v1/verdicts?cluster=c&from=8")
    code, output = run_cli("check", "--all", "--output", "json", path)
    return [] if [json.loads(output)] == expected else [f"exit code {code}: {output}, expected {expected}"]


run_scenario(find_violations)
