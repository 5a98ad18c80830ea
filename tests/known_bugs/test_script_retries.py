"""A retry without `ONCE` must not acknowledge deletes that the backup lacks."""

import signal

from connection import ErrorReply
from deployment import Deployment, check_promise

JOURNAL_OUTAGE = {"fault": "unavailable", "methods": ["PUT"], "key_contains": "backup/journal/"}


def test_retry_of_a_guarded_delete_of_an_undeclared_key_waits_for_the_backup(
    deployment: Deployment, has_trigger: bool
) -> None:
    connection = deployment.create_cluster()
    connection.run_checked(("SET", "{u}card", "row"))
    deployment.run_backup_pass()
    script = "if redis.call('SET', KEYS[1], 1, 'NX') then redis.call('DEL', '{u}card') end return 1"
    keys = ["{u}marker"] if has_trigger else ["{u}marker", "{u}card"]
    command: list[str | int] = ["EVAL", script, len(keys), *keys]
    deployment.set_store_faults(JOURNAL_OUTAGE)
    assert connection.run_command(*command).startswith("INDETERMINATE")
    deployment.stop_nodes(signal.SIGKILL)
    deployment.set_store_faults()
    deployment.start_nodes()
    deployment.retry_commands([("GET", "{u}marker")])
    reply = deployment.connect().run_command(*command)
    deployment.promote_backup()
    deployment.start_nodes()
    [count] = deployment.retry_commands([("EXISTS", "{u}card")])
    is_kept = isinstance(reply, ErrorReply) or count == 0
    check_promise(is_kept, f"the retry got {reply}, and the key exists after the promotion")
