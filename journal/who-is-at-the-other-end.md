# Connections name their cluster and their process

## The problem

Three faults at 85415fe had one cause: a connection said only an id.

- A node of cluster A was emptied and started on the same port in cluster B. A's nodes went on asking that address, and both clusters had a `shop` at the same version, so A answered with B's rows.
- A coordinator woke from a 25 s pause and read the hellos of connections that its peers had long given up. The last one read took the id, and then closed. The live one stayed open and unheard for good.
- Two processes with one id took it from each other, and the survivor could be left in the same state.

## Options

| | verdict |
| --- | --- |
| Put the cluster in each request | Every new method can forget it. |
| Put it in the hello, and check every frame unless the method opts out | Chosen. A node learns its cluster after its first connections are open, so the hello is repeated before the next frame. |
| Keep the cluster in the node's directory | That directory is a cache and may be empty, so the vote below is needed anyway. |
| The newest process takes an id | Two processes under supervisors would take turns for ever. |
| The holder keeps it while it is heard from | Chosen. After a power loss, which closes no socket, the successor waits up to 3 s. |
| A refused process exits | It waits instead, so it serves as soon as the other stops. |

A process joins the cluster that most of its given addresses name, not the first that answers, since a coordinator's address can be reused too. Each coordinator gives out ids by itself, so two twins can swap once at a failover. That is reasoned, and not tested.

Calls between cells opt out, and named a cell only by its name. They now carry the later cell's random origin. That first made a restored cell unreachable: its nodes had kept the origin that their coordinators drew before the restore.

## What `/readyz` should say

A node that hears no leader still answers searches that carry a version. If all nodes then failed their probes, a load balancer would turn an outage of the coordinators into a total one. So such a node asks three others, and is unready only if it is the odd one out.

## Backups

A backup now records its cluster. A restored cluster has a new number and must be able to go on with the scheduled backup, so it may if it was restored after the backup was taken and shares a collection with it. We considered having `restore` write its cluster into the backup, but that may be read-only. Format 1 has no number, so there the counters must not have gone back and a collection must match.

## Results

With another cluster's node at a reused address, 0 of 589 answers were wrong. Twelve pauses of 25 s each ended with every process back at the first check, 3 s after waking.

An earlier run of those pauses failed in its second round: the only coordinator stepped down, as Ratis does after a pause, and did not lead again in 130 s. The machine was out of memory during that run, and the log shows the process waking 9 s before the script resumed it. [A later trial](staying-in-office.md#a-lone-coordinator) found the likely cause, and a lone member no longer steps down.
