"""A scan of a bounded collection must end."""

from deployment import Deployment, check_promise


def test_zscan_ends_although_its_set_is_replaced(deployment: Deployment, has_trigger: bool) -> None:
    connection = deployment.create_cluster()
    members = [argument for index in range(2000) for argument in (index, f"member-{index}")]
    deployment.retry_commands([("ZADD", key, *members) for key in ("{a}source", "{a}scanned")])
    cursor = 0
    for page_index in range(300):
        cursor = int(connection.run_command("ZSCAN", "{a}scanned", cursor, "COUNT", 50)[0])
        if cursor == 0:
            break
        if has_trigger and page_index % 10 == 9:
            key = f"{{a}}temporary:{page_index}"
            deployment.retry_commands([("ZUNIONSTORE", key, 1, "{a}source")])
            connection.run_checked(("RENAME", key, "{a}scanned"))
    check_promise(cursor == 0, "a scan of 40 pages has not ended after 300")
