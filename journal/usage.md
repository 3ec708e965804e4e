# Counting what each tenant uses

## The problem

A service with many tenants bills and balances them by what they use. The metrics name only a hundred collections, and begin again with each process.

## Options

| where the totals are | why not |
| --- | --- |
| On each node, summed when asked | One page would ask 300 nodes. A restart or a removed node would lower a total, and each node would remember every collection that it ever served. |
| In the leader's memory, from the nodes' reports of heat | A failover loses all, and a session that breaks loses or repeats a report. |
| In the log (chosen) | It costs an entry every 5 s for each node that has been searched, even with no writes. |

These were reasoned, and only the last was built.

Writes need no report, since every member counts them as it replays the log. A node has one numbered report of searches under way, and the catalog keeps each node's last number. So a repeat counts once, also at the next leader. A killed node loses what it has not reported, which errs in the tenant's favour.

The totals are a table beside the collections' states. Inside them, each report would have been a record of each collection, which holds back its assignments until the commit, and needs a runtime for one that is dormant.

## A wrong first try

The entry that answered counted a search, since it knows the collection's id. But a forwarding node asks a second entry after 40 ms, and both answer. The node that has the client now counts, and the answer carries the id in 8 more bytes. By name alone, a dropped collection's last searches would go to the next of that name.

## Cost

A search adds one update of a concurrent map where it came in, and one on each copy that it reads. A write adds one update of a map on each coordinator. Neither was timed alone.

## Left out

Workers' CPU time, and that of users' own engines, are not counted. Nor are bytes over time: a bill for those needs regular readings.
