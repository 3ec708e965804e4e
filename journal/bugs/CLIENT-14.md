# The Java client sent a write again without counting it

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** A batch was saved, its connection broke, and the bearer token was revoked. `import` said that no rows were saved.

**Cause.** After a failure on a reused connection, `Connections` sent the request again by itself. The call still counted one attempt, so the 401 spoke for all, and nothing was fenced.

**Fix.** A request that changes something is sent again only by the layer that counts. The other two clients have no such resend.

**Test.** `ChecksWhatItHearsTest.aWriteWhoseConnectionBreaksCountsAsAnAttempt`. Without the fix the call ended with the 401.

**Cost.** A write on a connection that its node has just closed uses one of its two prompt retries.
