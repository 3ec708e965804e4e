# LOG-31: emptied coordinators stopped the searches that had outlived them

**Found by** a model that compared the manual with the code.

**How it showed.** The manual promises that versioned searches go on when every coordinator's disk is gone. But a supervisor starts those coordinators again, and they found a new cluster at the old addresses. Every node then refused every call, until the restore.

**Cause.** A node stops serving if another cluster's coordinators answer at most of its addresses. Clients could otherwise get its rows for those of the new cluster's collection of the same name.

**Fix.** That needs the new cluster to have a collection. A node asks it twice a second, and stops for good once it has had one, by a restore or a creation. Coordinators that do not say within 2 s count as having one. Until then the node is as one whose coordinators are down, and its refusals name the other cluster.

**Test.** `LostDisksTest`.

**Cost.** An old node can answer for about half a second after the restore, as it could for any time if it were cut off. A client that has seen a restored version gets `behind` from it. To close that gap, a node would have to ask before each versioned search, and so could answer none while its coordinators are out of reach.
