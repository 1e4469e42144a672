"""A node of three exits at each start if one file returns EIO, as a bad sector or a checksumming file system does.

strace makes each read of one file of the stopped node n2 fail with EIO:
  TRIGGER=segment (default)  its oldest log segment
  TRIGGER=manifest           the MANIFEST of its oldest checkpoint, although a newer checkpoint is intact
n2 must repair itself from its peers. CONTROL=1 overwrites the same file with zeros instead. Requires strace.
"""
import os, shutil, signal, sys, time
from storage_harness import *

PATTERN = {"segment": "log/*.wal", "manifest": "checkpoints/*[0-9]/MANIFEST"}[os.environ.get("TRIGGER", "segment")]
require_setup(shutil.which("strace"), "strace is not installed")

with Cell(flags=["--checkpoint-interval", "1s"]) as cell:
    cell.start_all()
    cell.commit_actions(0, make_inventory())
    for version in range(3, 8):
        cell.commit_actions(0, [make_overcommit(version)])
        time.sleep(1)
    cell.stop_node(2, signal.SIGTERM)
    damaged_path = min(cell.get_data_directory(2).glob(PATTERN))
    if IS_CONTROL:
        damaged_path.write_bytes(bytes(damaged_path.stat().st_size))
        cell.start_node(2)
    else:
        cell.start_node(2, wrapper=["strace", "-D", "-f", "-qq", "--seccomp-bpf", "-o", "/dev/null", "-P", damaged_path,
                                    "-e", "trace=read,pread64", "-e", "inject=read,pread64:error=EIO"])
    wait_until(lambda: cell.processes[2].poll() is not None or len(cell.list_alerts(2)) == 5, 30)
    print(cell.describe_node(2), "\nlast log line:", (cell.directory / "n2.log").read_text().splitlines()[-1])
    sys.exit(0 if len(cell.list_alerts(2)) == 5 else 1)
