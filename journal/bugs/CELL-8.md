# A replaced cell that runs on, cut off, acknowledges writes (open)

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A cell that was cut off was forgotten. Clients that still reached it had their writes acknowledged, and the service never saw them.

**Cause.** A cell's fence closes only after a sleep.

**Fix.** Narrowed, and not closed. `forget-cell` refuses a cell that answers the node which takes the call, and a restore refuses while the old cell reports.

A cell that is cut off from every other gets the same messages, none, whether the others are down or have replaced it. So it does the same in both cases: it stops in both, or it serves in both. The options were reasoned, and none was built.

| | verdict |
| --- | --- |
| A lease from the first cell | Closes it. Every cell then stops seconds after the first does, which cells exist to prevent. |
| A fence in the old cell's store | The operator may be cut off from that store too, and every small write would need a request to it. |
| Refuse unless the old cell's ports refuse connections, or the operator says that it is stopped | The best of these. It also refuses a paused cell, which is safe to forget, so it needs a new flag in `forget-cell` and `restore` and a change to `GhostCellTest`. |

**Test.** `RegistrarTest.aCellThatStillReportsIsNotRestoredOver`. The open part is `aCellThatRunsOnCutOffIsNotForgotten`.

**Cost.** A restore over a cell waits for 3 s of silence.
