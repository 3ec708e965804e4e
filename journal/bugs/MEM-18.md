# MEM-18: no shard moved for a publish whose draft lacked room

**Found by** a model that tested recorded histories.

**How it showed.** Six nodes of 32 MiB were 73% full, and a collection took a third of two of them. A draft of the same size got `no_room` at every publish for 125 s, and nothing moved. One write of that size had the shards moved in 3 s.

**Cause.** A publish counted as demand only at its last step, with its draft loaded. A draft that did not fit was refused before that. It lies beside its collection, and has no moves of its own.

**Fix.** That refusal is its collection's demand, for the draft's bytes, and so is a rollback's whose stage lacks room. The demand lasts while the call waits for the draft to load, or a move for balance could take the room back. A draft that nobody publishes still starts no moves.

**Test.** `DraftsTest.shardsMoveForAPublishWhoseDraftLacksRoom`, also for a draft with other shards. Without the fix it was not published in a minute. In the finder's script the publish now takes 1 s.

**Cost.** A refused publish can split its collection's copies, which costs each search a message.
