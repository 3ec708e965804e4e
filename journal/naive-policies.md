# The obvious policies, tried in the simulator

Each of the three failures has an obvious policy behind it. To see that our rules earn their
complexity, each policy was put in place of ours and run through the same scenario (`MutantsTest`).
Times are simulated.

| scenario | Tidemark | naive policy | its result |
| --- | --- | --- | --- |
| A 64-shard load of 90 s, with two more a minute apart | first in service after 99 s | replace next with the newest state every 60 s | after 270 s, when the writes had stopped; 4 nexts abandoned |
| Rewriting 192 segments at 85% memory | 72 s; 152 s at 95%; no search refused | retain every superseded version | 33 segments, then stuck for the rest of 180 s |
| The same | no view closed under a route | free what is in neither current nor next | closed a view that an entry was routing to, at the very first promotion |
| Random seeds | | free on command, without counting searches | freed under a running search within 15 seeds |
| 5,100 segments swap indexes while a fifth of frees fail | 26 s, through 3,107 failed frees | take a failed free for done | reported 4 MB less than the node held, by the 16th swap |
| The same | | one task slot a segment, held by the old index's drop | 6,150 indexes built, and unfinished after 180 s |

The last is modelled in the simulated node, as loads of new indexes that never get their turn, since
the keeper has no tasks to share a slot. It shows the deadlock and little more. At full size it takes
minutes of real time, so the suite runs it on eight segments.

**A wrong guess.** A timer alone did no harm: with next abandoned every 60 s, the first load was
still in service after 99 s. Nodes keep what they have loaded, and large seals enter one at a time,
so the replacement was the same step again. Churn needs both halves, a timer and a jump to the
newest state, and the mutant has both. It still keeps what was loaded, which flatters it.

**Slow compactions.** With a 90 s compaction filling the links, the p99 freshness of small seals was
240 ms, against 234 ms without it. The price is paid by large seals: three loads of 90 s were served
after 290 s instead of 270, because staged outputs always get a share of the link.
