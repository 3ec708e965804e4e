# LOG-12: a failover brought a deleted row back, in a cluster that 0.2.0 had restored

**Found by** a model that tested the operator's tools, from a lead that an earlier model had read in the code.

**How it showed.** A row was deleted with revision 10, and compacted. Another member took over, and a late write with revision 5 brought the row back.

**Cause.** A deleted row's revision is kept by *age*: the upload epoch, less the epochs that restores jumped over. Release 0.2.0 did not record those. A member that replayed its restore under a later release worked them out, and one that loaded a snapshot of 0.2.0 had 0. So the second took every revision that the first had stamped for ancient.

**Fix.** Each planner of a catalog that has had a break records the number in its first batch, so every member has the leader's. If the leader's own is the missing one, the age starts again from 0. Either way no member's age rises.

**Test.** `AgeTest`. Without the fix the two members' ages were `[5L, 180000000000005L]`.

**Cost.** One new record, in format 4. In such a cluster, revisions that were stamped with the wrong age are never dropped.
