# RESTORE-2: A node that runs through a restore hides restored rows

**Found by** a model that tested restores from the archive, and one that reviewed the design.

**How it showed.** A node heard of a restore late, or the operator tried a second time to go back to. The node then lacked 1,500 rows, and two nodes answered one version differently.

**Cause.** A node opens each version as a difference from one that it has. It chose that one by the order of change numbers, which says nothing across a break. So it kept the lost history's marks of hidden rows, its patched rows and its tail.

**Fix.** When the [history number](../one-history-number.md) differs, `LocalCollection` lets go of all that it has, as it does for a new collection of the same name. It keeps its state only if the new history goes on from its very version, as after most restarts. Loaded objects are immutable, and stay.

**Cost.** After a restore or a forced start every copy opens from nothing and builds its tail and patches again, and its searches are refused retryably meanwhile. So does a copy that was more than a version behind when a majority restarted.

**Tests.** `OtherHistoryTest`. In `ModelTest`, nodes are paused through breaks, and none may build on a view of another history.
