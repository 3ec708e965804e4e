# LOG-31: emptied coordinators stopped the searches that had outlived them

**Found by** a model that compared the manual with the code.

**How it showed.** The manual promises that versioned searches go on when every coordinator's disk is gone. But a supervisor starts those coordinators again, and they found a new cluster at the old addresses. Every node then refused every call, until the restore.

**Cause.** A node stops serving if another cluster's coordinators answer at most of its addresses. Clients could otherwise get its rows for those of the new cluster's collection of the same name.

**Fix.** That needs the new cluster to have a collection. A node asks it twice a second, and stops for good once it has had one, by a restore or a creation. Coordinators that do not say within 2 s count as having one. Until then the node is as one whose coordinators are down, and its refusals name the other cluster.

**Test.** `LostDisksTest`.

**A second fix.** An old node can answer for about half a second after the new cluster's first collection, and for any time if it is cut off. After a restore that breaks no promise: its answer is exact for the old version that it names, and a client that has seen a restored version gets `behind`. But a collection that was *created* counted from 1, so an old node would answer a search for its version with the old rows. Coordinators that know of a lost cluster now skip their numbers to the time of day before their first collection. `LostDisksTest.versionedSearchesGoOnUntilTheNewClusterHasACollection` requires that, and failed without the skip.

**Cost.** Such a cluster's numbers have 15 digits.

**A third fix.** A model that tested the second found that a create which came before the first look in the store skipped nothing, so an old node answered for the new collection's version. A create now waits for that look, and skips unless it has shown that no other cluster was there. A new cluster whose store does not answer within 3 s therefore starts with numbers of 15 digits. `LostDisksTest.aCollectionThatIsCreatedBeforeTheStoreAnswersReusesNoNumbers` failed before.
