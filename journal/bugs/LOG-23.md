# LOG-23: a flipped bit in a follower's `roster` stopped all writes

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** A follower restarted with one bit flipped in the cluster's number. It passed its gate and was listed as up. Once it won an election it kept the lead and served nothing.

**Cause.** The file had no checksum, which [LOG-20](LOG-20.md) gave it. That left the gate: it compared the clusters of the members that it had to hear, and a member that is marked absent need not be heard, not even by itself. So a roster that 0.4.0 had left damaged, or another cluster's whole directory, still got in.

**Fix.** A member always compares its own cluster with the others'. One that differs is held, says why in its log, and is listed as down. Other absent members are still left out, so it keeps no sound member from restarting.

**Test.** `OldDiskTest.aDiskFromAnEarlierClusterIsHeldHoweverLongItsLog`, with the member absent. Without the fix: `Condition with alias 'it says why' didn't complete`. The tester's script looks for a word in the file, which is now packed, so it was run with two other triggers. With a flipped bit the member refused to start, and with another cluster's roster it was held. Both times status listed it, and writes went on through every election.

**Cost.** None. If all members restart together, as for the upgrade, the gate must hear from all, and holds them while one has another number. It cannot tell a flip under 0.4.0 from another cluster's disk, so the operator must empty the directory that the log names.
