# Catching up from the archive

## The problem

A majority that started on older disks went on without its later writes ([LOG-33](bugs/LOG-33.md)). The archive had nearly all of them, and was asked only afterwards, to log an error. In between, a draft with a hole could be published ([RESTORE-20](bugs/RESTORE-20.md)).

## The rule

A group whose majority has restarted plans nothing until its leader has compared the catalog with the archive. That happens while [the skip](bugs/LOG-33.md) is still owed, so a change of leader cannot pass over it.

| the archive has | the leader |
| --- | --- |
| nothing that the catalog lacks | skips, as before |
| all that the catalog has, and more | logs `CaughtUp` with the archive's catalog, which is also a full break |
| more, but is damaged or lacks some of the catalog's changes | waits for an operator. After `accept-loss` it keeps its catalog, and logs a full break. |

`CaughtUp` names the position that it replaces, so a deposed leader's has no effect.

## Options

Only the chosen one was built.

| option | why not |
| --- | --- |
| Hold only publishes until the comparison | The writes would still be lost. |
| Stop, as a lone coordinator does | The operator could do no better than the archive, unless the right disks are at hand, and every member would need releasing. |
| Replay the archive's entries into the log | The archive prunes its log, and a break is only in a snapshot. |
| Take the archive's catalog whenever the two differ | Disks with writes of their own would lose them for good. As it is, both sides are kept for a day. |
| Treat every restart as a loss for drafts | Each power cut and full stop would end every draft that is being filled. |
| Acknowledge a write only once it is archived | It alone is exact. It ends the promise that small writes outlast the store, as [LOG-21](bugs/LOG-21.md#the-last-second) measured. |

We first meant to read the archive as the archiver does. A restarted node learns its store's mark from the planner, so each would have waited for the other. `EarlyRead` proves the place by any mark of the cluster, as the group's notes do.

## Cost

A restarted majority waits for three listings and a read or two, one after another. It needed the store already. Until then it has no leader to give a status, and the leader's log says why. The entry needs an archive of feature level 2, and the request a node or worker of this release. At first the disks' own level and store decided whether to ask, which [old disks got wrong](bugs/LOG-35.md).
