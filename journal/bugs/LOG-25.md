# LOG-25: a member that restarted in a later term than the leader's never caught up

**Found by** the model that fixed [LOG-24](LOG-24.md), by reading. It was shown in one process, with the vote's file as a kill would leave it just after the member had called an election.

**How it showed.** The member was never ready, and the group was one short until its next election.

**Cause.** In Raft, a member answers an earlier term's leader with its own term, and that leader steps down. The gate refused the request first, with no term. The member's own pre-votes failed, since the others had a leader.

**Fix.** Once the gate no longer holds a member, a request from a term below its own goes to Ratis, which refuses it and gives the term.

**Test.** `OldDiskTest.aMemberThatRestartsInALaterTermThanTheLeadersCatchesUp`. Without the fix: `Condition with alias 'all are ready' didn't complete`.

**Cost.** One election when such a member returns.
