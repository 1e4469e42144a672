#!/usr/bin/env python3
"""check reads a zstd file that starts with a skippable frame, as every file of pzstd does.

Expected: exit code 0. CONTROL=1 omits the frame.
"""

from connector_harness import IS_CONTROL, Environment, require_setup, run_reproducer

SKIPPABLE_FRAME = bytes.fromhex("502a4d18 04000000 00000000")


def check_promise(environment: Environment) -> bool:
    path = environment.directory / "actions.jsonl.zst"
    require_setup(environment.run_cli("simulate", "--bugs", "none", "--duration", "1s", "--output", path)[0] == 0, "simulate failed")
    if not IS_CONTROL:
        path.write_bytes(SKIPPABLE_FRAME + path.read_bytes())
    exit_code, output = environment.run_cli("check", path)
    print(output)
    return exit_code == 0


run_reproducer(check_promise)
