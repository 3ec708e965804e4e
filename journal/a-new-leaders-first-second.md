# A new leader's first second

## The problem

Under `prices`, a stop of the leader cost 1.4 to 3.4 s, though [the hand-over](handing-over.md) takes 0.13 s. We logged each turn of a new planner: its time, the events that it took, and the length of its queue.

## What the turns showed

A save needs no node, but it shares the planner's thread with the nodes' first reports, which list all that they hold.

| cause | change |
| --- | --- |
| A turn took 128 writes at most, as suits seals. While turns took 40 to 110 ms, fewer writes left the queue than arrived. | A short append weighs an eighth of a seal, so a turn takes up to 1,024. |
| The queue held 4,096 writes, fewer than wait after a pause. The rest got 429, and their clients backed off. | By the same weight it holds 32,768. |
| One turn took every node's first report. | A turn ends its reports after about 256 collections. |
| The second tick looked at every collection in one turn. | A tick forces the passes of 1,000 replicas at most. |
| The busiest collection soon had 256 entries that no node had confirmed, and got `backlog`. | In a leader's first 5 s, only the limit of 2,000 holds for entries. |
| A rehearsal wrote once to each collection. | It saves up to 6,000 writes. |

We measured these only together. The turns suggest that the first gives most of the gain.

## Figures

Each is from one run on a quiet machine of 32 cores, with all 1,200 collections but only six nodes, few rows and no rebuilds.

```sh
tidemark bench prices --nodes 6 --searches 750 --writes 5000 --warmup 35 --seconds 36 \
  --set prices.rebuild_minutes=0 --set cluster.zones=3 --set cluster.workers=2 --set cluster.fill=0.2 \
  --set data.min_rows_per_shard=3 --set data.max_rows_per_shard=8 \
  --fault stop:leader@2+1 --fault kill:leader@16+1 --fault pause:leader@30+4
```

| the planner's queue, so long after it started | before | after |
| --- | --- | --- |
| stop | 3,292 and growing at 0.90 s | 378 at 0.31 s |
| kill | 2,023 at 0.69 s | 301 at 0.40 s |
| pause | 4,116 at 0.78 s | 926 and falling at 0.67 s |
| attempts refused as `overloaded` or `backlog`, in all | 2,082 | none |

No answer was wrong. Our time limit ended both runs before their reports, so **the slowest save was not measured**. By the turns, the writes that waited had been taken 0.44 s after a stop's hand-over began, and 0.52 s after a follower noticed a kill. At 1,500 writes a second this small cluster met the target before the change, with 0.37 s for a stop. So it does not show all that 24 nodes do.

| where a stop's 0.44 s go | ms |
| --- | --- |
| the election, and the term's first commit | 133 |
| building the planner from the catalog | 114 |
| its first commit, its announcement, and the nodes' sending their calls again | 82 |
| taking 1,918 writes | 109 |

## What failed

We first ran 24 nodes with 15 to 30 s of warm-up, to fit more runs in. The nodes took 20 to 25 cores before any fault, and saves took over 20 s on both sides. Those runs say nothing of a take-over.

## What is left

- The heir loads about 200 classes of Ratis as it takes the lead. A rehearsal on a private log could load them earlier.
- Building the planner has no hot spot. Only building it before the election would save much.
- After the pause, both followers asked for pre-votes, and 0.54 s passed between the vote and the first commit. It is 0.1 s otherwise. We did not trace that.
