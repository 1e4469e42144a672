"""After the upgrade, 'config apply' cannot replace a configuration that has U+0092. CONTROL=1 uses an apostrophe."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    nodes = deployment.add_cell("", 1, binary=RELEASED_BINARY)
    start_nodes(nodes)
    path = deployment.directory / "old.json"
    path.write_text(json.dumps({"exceptions": [{"rule": "node-overcommit", "expires": "2200-01-01T00:00:00Z", "reason": "acme's" if IS_CONTROL else "acme\u0092s"}]}))
    require_setup(nodes[0].send_request("/v1/config", path.read_text(), "PUT")[0] == 200, "release 0.1.0 refused the configuration")
    upgrade_nodes(nodes)
    results = [run_cli("config", *arguments, "--server", format_servers(nodes)) for arguments in (["get"], ["apply", deployment.write_config({})])]
    return [output for code, output in results if code != 0]


run_scenario(find_violations)
