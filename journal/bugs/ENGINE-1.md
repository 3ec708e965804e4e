# ENGINE-1: an engine's log line was taken for its reply

**Found by** a model that tested clients, the command line and engines.

**How it showed.** An engine printed `{"level": "info", "id": 7}` while it worked on call 7. The client got 200 and a wrong result.

**Cause.** Any JSON object with the id of an open call was its reply, and a missing result was null.

**Fix.** A reply says `"jsonrpc": "2.0"`, has no `method`, and has a `result` or an `error`. One with nothing but the version and the id still counts as null, since `JSON.stringify` writes that for a function that returns nothing. All else goes to the log.

**Test.** `SupervisedEngineTest.aLogLineThatNamesACallIsNotItsReply`, with five such lines. Without the fix none of the five calls got the engine's answer, and one failed with the log line's `a cache miss`.

**Cost.** An engine that left `jsonrpc` out of its replies, against the protocol, must add it.
