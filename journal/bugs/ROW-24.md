# ROW-24: a publish drops a row that was made again after its revision had expired

**Open.** **Found by** a model that tested the fixes to patches, revisions and engines.

**How it shows.** A draft is open. A row is deleted at revision 10, and compacted. Over a day later it is made again at revision 1, which the collection takes and serves. The publish gets 200, and the row is gone. That goes for a copy, a following copy with other fields, and an empty draft.

**Cause.** A deleted row's day starts when a compaction finds it deleted. A trail has the collection's writes but not its compactions, so there the revision counts for ever, and the write looks like one that the collection ignored. 0.4.0 dates revisions and carries lines in the same way, so no fix of this release caused it.

**Why it is open.** It was found in the last hour of this release's work. Three cures were reasoned about, and none was built.

| cure | why not yet |
| --- | --- |
| Date no revision while a collection has a draft. | A forgotten draft would keep every deleted id in memory, and stop such writes for good. A compaction that is under way when the draft begins would still differ. |
| Refuse a publish whose trail has a write that may have come after the day. | A copy takes lines without a worker reading them, so nothing there could tell. |
| Put on the trail the dates that each compaction gave. | It looks right, but needs a new kind of entry that folds, and a long run of the model of every call. |

Until then, publish a draft within a day, or never lower an id's revision. The checkpoint that the publish leaves still has the row.

**Test.** `LastRevisionTest.aDraftGetsARowThatWasMadeAgainAfterItsRevisionHadHadItsDay` is expected to fail.
