# LOAD-6: a paused leader held writes up for 14.5 s

**Open. Found by** [`bench prices`](../handing-over.md#figures), which had killed another coordinator 20 s before.

**How it showed.** No planner started until the pause had ended. The manual then said one or two seconds.

**Trace.** Three nodes took 1,200 writes a second, on eight cores that other work shared. This is one run.

| the leader is paused | the next planner starts after, s | the slowest save, s |
| --- | --- | --- |
| for 6 s, four times | 1.1, 2.0, 0.6, 1.7 | 2.1, 2.4, 0.8, 2.0 |
| for 14 s, 3 s after a killed member was started again | 14.2 | 42 |
| for 6 s, while that backlog still lasted | 1.2 | 8.8 |

In the second row the planner started 0.2 s after the pause ended, as in the first sighting. The rest of that save's time went on the backlog of the 17,000 writes that had been due meanwhile. In another run a killed member needed 21 s to be ready again, so 20 s need not have been enough.

**Cause.** Two of three members were out. One that has just started cannot tell that its disk is not an old one, so [the gate](../start-up-gate.md) lets it vote only once it has heard every member that is not recorded as absent. That includes the paused leader.

**Why it stays.** With that member's vote, the third could be elected without an entry that only the other two had. That would lose an acknowledged write.

**Tried.** In the commit "Try letting a starting member do without a silent one", a member that is caught up could stand in for one that does not answer. The group then went on beside the silent leader. It also elected a leader in both cases of `OldDiskTest.theCatalogWaitsForTheOnlyMemberThatStillHoldsAChange`, where only the silent member has three confirmed writes. The two members that can talk hold the same bytes and hear the same messages in both situations, so no rule of theirs can tell them apart. The archive would show only what is over a second old.

**Test.** `OldDiskTest.aSilentLeaderIsReplacedThoughAnotherMemberIsStarting` is expected to fail.

A pause by itself costs up to two election timeouts, since Ratis's followers look at the clock once in each. Having the heir stand after 0.8 s of silence would save up to a second. It was not built.
