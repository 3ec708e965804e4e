# LOG-9: a vote could overtake an append

**Found by** a model that reviewed the log against Ratis's source. It was shown in one process with the order forced, and never on a running cluster.

**How it showed.** A follower voted for a candidate that lacked an entry, and then confirmed that entry to the old leader. The old leader could acknowledge it, and the new one overwrite it.

**Cause.** Ratis checks an append's term under the server's lock, and adds the entries to the log after it has let go. A vote in between compares the candidate with a log that is about to grow.

**Fix.** In `Receiver`, a vote takes the same lock as an append. A pre-vote binds nobody, and does not.

**Test.** `OneHistoryTest.aVoteDoesNotOverlookAnEntryThatIsThenConfirmed`. Without the fix: `[the old leader's entry is confirmed] Expecting value to be false but was true`.

**Cost.** A vote waits up to 100 ms for an append, and is then refused.
