# ROOM-7: Small writes are weighed by an earlier analyzer

**Found by** a model that tested the record against every promise.

**How it showed.** A collection's analyzer was changed from `whitespace` to `folded`. Of [ROOM-1](ROOM-1.md)'s burst of short codes, four acknowledged writes were then never served.

**Cause.** A node weighs a small write by the definition that it last heard. The leader compared only its fields and shards, so the node kept the old analyzer for minutes.

**Fix.** An append names the digest of its index settings. If that is not the newest, the node fetches the definition and checks the write again.

**Cost.** The node and the leader each work out one short digest for a small write, which was not timed.

**Test.** `RoomCheckTest.linesThatWereWeighedByAnEarlierAnalyzerAreCheckedAgain`, which failed before. The tester's script passed once afterwards.
