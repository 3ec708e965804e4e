# SHOW-3: status stated what it did not know

**Found by** a model that checked 0.4.0 independently, by looking at status and the console under faults.

**How it showed.** Each change of leader showed "Nodes up 0 of 3" and every collection blocked, for a second, and then "No changes in the last hour". A dead cell's collection stayed `settled` in the console. A blocked draft was not counted.

**Cause.** A new planner took a node that had yet to report for one that was down. Traces live in the leader's memory. The console kept a collection's last answer through a failure, state and all. The cluster's problems left out drafts.

**Fix.** A new planner holds status calls until every node and a worker have reported, or for the 1.5 s after which a node counts as silent anyway. We passed over a third state, "unknown", which every reader and script would have had to learn for the sake of one second. The console says `unknown`, with the reason, beside a collection's last answer, and says that its list of changes begins with the leader. A draft that is blocked or refuses writes is among the problems, which the console's "Blocked" now counts. `blocked` in `/v1/cluster` still counts collections, so that the states add up and a draft pages nobody.

**Test.** `HealthTest.aNewLeaderCallsNothingDownThatItHasYetToHearFrom`. Without the hold: `shards 0-1 have no live copy: node n3 is down`. Its first version passed without the fix, and was rewritten to kill the leader and slow the nodes more. On real processes, `unknown.test.js` got 0 nodes, 0 workers and 2 blocked from 0.4.0, and never found `unknown` for a cell whose replies it faked. `DraftsTest.aDraftGivesWayToWritesAndSaysWhatItLacks` found no problem for the draft. The wording about changes has no test.

**Cost.** If a node or every worker is down, status calls wait up to 1.5 s after a failover. So do the calls that read status on their way, such as a drain's reply.
