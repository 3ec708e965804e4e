# One account of health, and quotas

## The problem

Tried as an operator would, 0.3.0 looked healthy when it was not. An import into nodes of 4 MiB failed for memory, and status, `explain` and the console all said `settled`. A failing store was a warning in the terminal and nothing in the console. A lost majority and a dead console node gave the same banner, under "Nodes up 3 of 3". Each of the four readers judged raw figures for itself, and each missed different things. The alerts read only series that vanish with the cluster.

## Who judges

| option | outcome |
| --- | --- |
| Call a collection that refuses writes `blocked`. | Not built. `settled` is what `--wait` and users' scripts wait for, and one oversize batch would hold them for good. It also says nothing of coordinators or the store. |
| Add a count for each fault to the cluster's status. | Not built. Every reader still has to learn each one, and a count names nobody. |
| One `Problem` record, made where the fact is known. | Built. The planner knows of refusals, copies and nodes, and its process of coordinators, warnings and freshness. Readers only print or count. |

Three hundred nodes that warn of one store must not push out the one refusal. So the account counts every problem, and lists ten of each kind. Problems are part of the views that advisers already read, so a scrape adds no pass over the collections.

A lost majority cannot be in the account, since nobody leads to give it. The node knows which coordinators it reaches, and now names the others in its refusal. That refusal used to take 10 s, and the console gave up after 4. Calls that allow a partial answer now end in 2.5 s, as they already did with several cells.

## How long a refusal is shown

Admission remembers a refusal for 5 s, which suits compaction, and is gone before anyone looks. A longer timer is wrong both ways: it outlasts the cure, or ends while the nodes are still full. So the last refused write is kept, and each view asks whether it would still be refused. One absurd batch would then be a problem for ever, so it is also dropped once other rows are saved a minute later.

The first version dropped it only when the same key was saved. A writer that retried under a new key succeeded, filled the room again, and brought the old refusal back. `QuotaTest` found that. It is now dropped as soon as any write finds that it would fit.

It is soft state, and a new leader learns of it at the next refusal. Logging it would put a runaway feed's refusals in the log.

## A missing copy

A follower is often a version behind for a few milliseconds, so the count is of copies that searches are routed to, and not of those in sync. `HealthTest` looks 200 times under steady writes and sees no problem. A cluster of one node is not missing its second copy.

## Quotas

The quota is in the collection's definition beside `copies`, so backups, publishes and rollbacks keep it with no code of their own. It bounds the charge of one copy with every saved seal, which the planner already follows by difference.

Counting live rows would be kinder to a feed that only replaces rows. But dead rows take the memory that the quota protects, and only nodes know how many there are. Instead a refusal gives its collection the same compaction pressure that a full node does. In `QuotaTest`, deleting 3% of the rows frees nothing by itself, and the next write is saved within seconds of its first refusal.

Shared seals needed nothing: deletes already never share one with rows.

## Alerts

Two rules read `up`. One is for a cluster that answers nothing or has left service discovery. The other is for coordinators that answer while every query node is dead, since only nodes relay the cluster's series. Slow freshness used the time from saving to current, which leaves out a slow store. It now reads the same problem as status. Each `promtool` case names all the alerts that fire, so a false alarm fails it too.
