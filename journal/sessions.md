# One way to recover: the session

## The problem

Commands and reports are differences, so that the planner's work follows the rate of change. A difference can be lost, repeated or reordered; either side can restart; the leader can change; a node can be paused for a minute. Similar systems have had a bug for nearly each of these, such as a restarted node inheriting its predecessor's readiness, or a coordinator freeing data before it had heard from everyone.

## Options

- **Load and drop tasks with acknowledgements.** Each failure needs its own repair, and a drop can queue behind a load. That is the index-swap starvation that Tidemark exists to avoid.
- **The whole wanted state in every message.** Simple, but 300 nodes with 8 collections of about 100 objects each would resend some 80 KB a node for every change.
- **Differences within a session, and everything again after any break.** Chosen.

## Why

Every fault ends the session, and there is one way to begin one. The path that handles a failover is run at every start and by every silence of 1.5 s, so it cannot rot.

When a node falls silent the planner sends it nothing more. The first sketch marked its copies out of sync and sent the resulting commands. A paused node would then wake, read "drop everything", and reload it all. Now it keeps what it has, reports it in the next session, and loads only the difference.

Pins outlive the session. A node that cannot reach the coordinators may still be answering searches, so its pins hold for 20 s. For the same reason an entry is not offered a route with a shard missing in place of a whole one at the same version: the copy that the planner cannot hear may be fine.

The planner's clock advances by at most 500 ms between two calls. Otherwise a pause of its own would make every node look silent at once, and end in a storm of new sessions.
