"""Waits for a healthy status, whatever the free space of the host's file system."""

from local_cluster import wait_until


def is_space_low(space):
    return space is not None and space["free_bytes"] < space["capacity_bytes"] // 10


def list_space_warnings(status):
    """The problems that the reported free space accounts for, in the order of `status`."""
    names = [node["name"] for node in status["nodes"] if is_space_low(node["index_space"])]
    warnings = [f"index nodes with less than 10% free space: {', '.join(names)}"] if names else []
    if is_space_low(status):
        warnings.append("less than 10% of the capacity is free")
    return warnings


def wait_until_healthy(cluster):
    def is_healthy():
        status = cluster.get_status()
        warnings = list_space_warnings(status)
        expected_health = "degraded" if warnings else "healthy"
        return (status["health"], status["problems"]) == (expected_health, warnings)

    wait_until(is_healthy)
