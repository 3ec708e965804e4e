# Python's first write after a pause always failed

**Found by** a model that tested clients, the command line and engines.

**How it showed.** After 11 idle minutes a write got "the cluster can no longer tell whether an earlier attempt was saved".

**Cause.** The first attempt went to a connection that the node had closed, and counted as in doubt. The second found the token expired, which is renewed only after a single attempt.

**Fix.** As in the other clients, a token is kept for five minutes. An idle connection is kept for 30 s and is looked at before use, and an attempt that never connected is not in doubt.

**Test.** `test_writes_after_its_connection_was_closed_and_its_token_expired` raised that error without the fix, and `test_does_not_send_an_old_token` failed with "'1.1' != 'none'".

**Cost.** One look at a socket for each call.
