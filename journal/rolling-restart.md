# Restarting everything under load

## The problem

A node closed its port at SIGTERM, so a load balancer lost what it sent until its next probe: 0.97% of the searches in a window of 21 s. `safe_to_stop` answered for one node at a time, so 300 nodes took hours. Those who stopped several that were each safe could leave a hot collection to one node.

## Draining

At SIGTERM a node fails `/readyz` and reports that it is stopping. Wherever other copies are in sync, the planner then leaves its copies out of routes, leads and promotions (`ReplicaSet.withoutStopping`). Without the last, a large version could go into service on the one copy that is about to close. If every node stops, nothing is left out.

It serves until no request has come for a second. A fixed pause would be too long for an idle node or too short for a slow balancer. Each reply closes its connection, since a balancer of connections moves no open one. The limit of 4 s keeps the whole stop within Docker's ten.

A worker hands its jobs back by closing its connection, as before. It no longer reports the interrupted ones as failures first, which counted against them.

The Java client sent a write to a second node after 1 s of silence, which dates from when every write was built. One of a few rows now goes after 0.5 s. The worst freshness beside a paused or restarting node fell from 1.1 to 0.6 s.

## The command

`RollingRestart` asks which of a zone's remaining nodes can stop together, restarts those, and asks again. The planner answers, since it has each collection's heat on each node. A client would need a call for each collection, and still lack that.

| option | why not |
| --- | --- |
| A call that makes a process exit, for its supervisor to start it again | It installs no release, and a Kubernetes pod would keep its old image. So the user gives a command. |
| Trusting that command's exit | One that returns early, or restarts nothing, would let the next zone go too soon. So it waits for another incarnation that is ready. |
| A fixed number of nodes at a time | The right one depends on the load. |
| Evictions on Kubernetes | A budget counts pods and knows no zones. The script that evicts stays, for a cluster with no leader to ask. |

Nothing is reserved, so two restarts at once, or a restart during a machine's drain, can stop too much.

## Figures

**The target of 0.01% unanswered is missed at box size.** With 3 nodes and a light load, a restart by hand lost no search, not even behind a load balancer that never retries, and saves paused for 0.53 s. This ran once on a quiet machine of 32 cores:

```sh
tidemark bench prices --writes 1500 --warmup 50 --seconds 245 --set searches.collection_skew=1.3 \
  --set cluster.zones=3 --set cluster.workers=4 --set cluster.fill=0.2 \
  --set data.min_rows_per_shard=10 --set data.max_rows_per_shard=40 \
  --fault stop:leader@8+1 --fault kill:leader@28+1 --fault stop:all@48
```

The 31 processes restarted in 133 s, with one step for each zone. Of the run's 735,139 searches, 8,037 or 1.1% went unanswered, and the slowest save took 5.4 s. A second with such losses came 17 s after the first zone was told to stop. We believe that eight JVMs which compile at once took the cores of the nodes that were left, since each node counts the shared machine's cores as its own. The host also took up to 23% of the CPU. Neither is traced.

**Two of 947,477 checked answers had a wrong `total`.** We did not keep which, and do not know whether the cluster or the checker is at fault.

On [six nodes with few rows](a-new-leaders-first-second.md#figures), with the same skew and rate of writes and 750 searches a second, no search failed and none of 138,262 answers was wrong in a run of 105 s that began with such a restart. That fits the belief, since only two JVMs then start at once. The run was ended before its report, so we did not see the restart finish.
