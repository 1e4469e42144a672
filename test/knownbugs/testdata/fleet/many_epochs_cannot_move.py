"""A cluster whose epochs have over 2 MiB of unsealed verdicts never moves. CONTROL=1 has 20 epochs."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    source, target = start_fleet(deployment, {"a": ["c"], "b": None})
    first_version = 1_000_000_000
    for epoch in range(1, 21 if IS_CONTROL else 201):  # One name may have 256 epochs.
        actions = [make_safe_action(first_version + offset, f"c@{epoch}") for offset in range(1000)]
        source[0].commit_actions([{**actions[0], "prev_version": 0}, *actions[1:]])
    source[0].wait_checked(first_version + 999, f"c@{epoch}")
    code, output = run_cli("cells", "move", "c", "b", "--server", format_servers(source), timeout_seconds=30)
    failed_at = time.monotonic()
    wait_until(lambda: source[0].post_actions(actions[-1:])[0] != 503, 40)
    return [f"exit code {code}: {output}; actions then got 503 for {time.monotonic() - failed_at:.0f} s"] if code != 0 else []


run_scenario(find_violations)
