# A digest of what was applied

## The problem

In [LOG-1](bugs/LOG-1.md) one member applied other entries than the rest. It stayed ready, was elected, and answered with 2 of 22 rows. The catalog cannot notice that: it rejects a batch of another history just as it rejects a deposed planner's, which is routine. That cause is fixed, but 0.4.0 may have left such members, and their directories look sound.

## What we do

A model that reviewed the log proposed a digest, and that the leader never be assumed right. Each member chains a CRC-32C over every entry's term, index, bytes and outcome, and at each new term over the catalog's position, term, and each collection's version and change number. It is in the snapshot, and the last 65,536 are in memory. It guards against our own bugs and not against an attacker, so 32 bits will do.

The chain begins at an entry of its own, once in a group's life. Members of 0.4.0 have snapshots at different indexes and no digest, so it could not begin at entry 0.

Twice a second, each member asks the others for their digest at its own last entry. A leader serves only once a majority has agreed in its term. A member that a majority contradicts stops, and at its next start sets its files aside and rejoins blank. It first tells the others to record a break, since it may have led and given out numbers that they have yet to reach.

## Options that were not built

| option | why not |
| --- | --- |
| Carry digests in the polls, as the review had it. | A round of polls waits 1 s for a paused member and then rests 0.5 s. That would be added to every failover. The audit stops waiting at a majority, and the leader sends a heartbeat at once so that followers apply its first entry. |
| The leader judges, and tells a member that it is wrong. | A second message, and trust in the one member that must not have it. |
| Start the chain afresh in each term. | It needs no entry of its own, but forgets a difference that nobody had compared before the election. |
| A digest of the whole catalog. | Its encoding would have to be canonical, and members that loaded old formats at different points may differ in ways that do not matter. |
| Repair without stopping. | It would need a second way to open a directory, inside a running process. |

## A majority must be independent

Take one right member, one wrong, and one far behind. If the wrong one is elected and sends the third its snapshot, they outvote the right one. So a leader that no majority has agreed with sends no snapshot while enough others can follow its log to make one. It must send one when they cannot, as when one whole disk is left. Before the chain has begun it gives a member that refuses it 5 s, since at an upgrade that one may only be late through its gate.

This is not airtight. A member that was wrong under 0.4.0 may have passed its snapshot on then, and a laggard that replays a wrong member's entries agrees with it too. No vote can tell, so since 0.6.0 a catalog that 0.4.0 left needs every member: see [LOG-27](bugs/LOG-27.md). The outvoted member's files are kept for that reason.

What a wrong member acknowledged while it led is in no other catalog, and is lost when it is repaired.

## Tests and cost

`DivergenceTest` has a wrong leader, a wrong follower, three different members, the laggard, and a member that applies one entry differently. All six cases failed without the audit, for example with `[the term in which it serves] expected: 0L but was: 101L`.

A failover takes one more round trip, and waits for a follower to apply the log. In five rounds at a load average of 60 to 100 on 32 cores, a new row was searchable 1.3 to 1.9 s after a kill of the leader, and 1.0 to 1.9 s after a pause. 0.4.0 was not timed beside it. Snapshots and the wire have format 4.
