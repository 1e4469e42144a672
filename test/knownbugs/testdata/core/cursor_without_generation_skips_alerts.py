"""A reader that stores seq without generation skips the alerts of a restored cell without an error.

CONTROL=1 sends a generation too."""
from harness import *

with Cell(1) as cell:
    cell.start_all()
    server, backup = ["--server", f"127.0.0.1:{BASE_PORT}"], str(cell.directory / "backup.tar")
    cell.commit_actions(0, [make_node()])
    subprocess.run([BINARY, "backup", backup, *server], check=True, capture_output=True)
    cell.commit_actions(0, [make_bind("c", version) for version in range(2, 7)])
    require_setup(cell.wait_checked(0, "c", 6), "version 6 was not checked")
    cell.stop_node(0)
    cell.erase_disk(0)
    subprocess.run([BINARY, "restore", "--replace", "standalone", "--data-dir", str(cell.directory / "n0"), backup], check=True, capture_output=True)
    cell.start_all()
    cell.commit_actions(0, [make_node("d")] + [make_bind("d", version) for version in range(2, 8)])
    require_setup(cell.wait_checked(0, "d", 7), "version 7 was not checked")
    connection = http.client.HTTPConnection("127.0.0.1", BASE_PORT, timeout=15)
    connection.request("GET", "/v1/alerts?after=5", headers={"Plimsoll-Feed-Generation": "0"} if IS_CONTROL else {})
    response = connection.getresponse()
    print(f"the old cursor gets {response.status}, and {len(response.read().splitlines()) if response.status == 200 else 0} of 6 new alerts")
sys.exit(response.status == 200)
