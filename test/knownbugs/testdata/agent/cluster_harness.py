"""Kubernetes steps for the reproducers in this directory."""

from connector_harness import Environment, require_setup, wait_until


def create_protected_namespace(environment: Environment, name: str) -> None:
    """Create a namespace of the tenant name, with a default-deny policy."""
    environment.create_namespace(name, name)
    environment.send_request("POST", f"/apis/networking.k8s.io/v1/namespaces/{name}/networkpolicies", {
        "metadata": {"name": "default-deny"}, "spec": {"podSelector": {}, "policyTypes": ["Ingress"]}})


def set_unreadable_resource(environment: Environment, resource: str) -> None:
    """Remove the agent's permission for resource, or restore all if it is empty, and wait for the snapshot."""
    environment.set_agent_permissions(resource)
    require_setup(wait_until(lambda: ("do not permit" in str(environment.list_coverage())) == bool(resource), 100), "the coverage is unchanged after 100 s")
    environment.wait_for_earlier_commits()
