# LOG-36: A leader whose catalog differs from the majority's loses what it acknowledged

**Found by** a model that read the manual for losses that the known issues did not list. No cause of such a difference is known today. It would take a bug that makes applying an entry depend on the member, or faulty memory.

**How it shows.** The leader replies once a majority has synced an entry and it has applied that entry itself. If the others reject the entry or apply it differently, [the digests](../digests.md) show that within about a second, and the leader exits and is repaired from the majority. What it acknowledged meanwhile is in no catalog.

**Why it is open.** The fix is to reply only once a follower has reached the same outcome. Followers apply an entry only when they hear of its commit, so that adds a round trip to every write. It has not been built or timed. Waiting for the archive does not help, since the archive holds entries and not their outcomes.

**Test.** `DivergenceTest.whatALeaderAcknowledgedSurvivesThoughTheMajorityAppliedItDifferently` is expected to fail.
