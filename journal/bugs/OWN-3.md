# OWN-3: a draft's older export landed on top of a live seal

**Found by** a model that tested own engines and the object cache at 367849ef.

**How it showed.** A publish was refused for its `min_rows_share`. The pipeline compacted the draft, sealed the rest of its export and published. That rest hid the rows of a seal that the collection had got meanwhile.

**Cause.** The refused publish left the carried seals on the draft. A compaction or swap then fixed them in place, since it might have named them. In an empty draft that follows, this needed no refused publish.

**Fix.** Every change of an opaque draft first lifts the carried seals off, and one that names a carried segment gets 409 (`OwnSegments`). Seals are carried only once the draft's own changes are loaded. A refused publish lifts them off a draft that does not follow.

**Cost.** A draft's pipeline can no longer compact carried segments. Each lift gives the draft's segments new ids.

**Test.** `OpaqueHistoryTest.theCollectionsLaterSealsEndUpOnTopOfAllOfADraftsOwn` failed 20 of 25 seeds without the fix.
