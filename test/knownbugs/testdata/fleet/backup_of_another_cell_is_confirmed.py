"""A cell that is restored from another cell's backup is confirmed, and repeats that cell's alerts. CONTROL=1 restores its own."""
from harness import *


def find_violations(deployment: Deployment) -> list[str]:
    directory, other, restored = start_fleet(deployment, {"a": ["unused"], "b": ["c"], "k": ["e"]})
    url, messages = start_webhook()
    require_cli(directory, "config", "apply", "--fleet", deployment.write_config({"receivers": [make_receiver(url)], "incidents": {"unchecked_after": "5s"}}))
    start_source(deployment, other, [*make_inventory(), make_overcommit(4)])
    start_source(deployment, restored, make_inventory("e"))
    time.sleep(3)
    backup_path = deployment.directory / "cell.tar"
    require_cli(restored if IS_CONTROL else other, "backup", backup_path)
    restore_nodes(restored, backup_path)
    time.sleep(13)
    alert_ids = [line["id"] for line in directory[0].read_records("/v1/fleet/alerts") if "id" in line]
    false_pages = [key for key in list_webhook_ids(messages, "incident.opened") if key.startswith("c:") and "unchecked" in key]
    return [f"the fleet's feed has {alert_ids}; pages for the current cluster c: {false_pages}"] if alert_ids != ["c:4"] or false_pages else []


run_scenario(find_violations)
