# A reserve for heat

## The problem

On 300 simulated nodes at 92%, no collection of over 15% of a node got a third copy. The free room lay in slivers, and a copy could have four parts. [Better balance](balancing-the-room.md) makes the slivers smaller still.

## Both ways

`8c89834f` has both, and `f0f7af6c` removed the first.

- **More parts.** The room stays even, and a copy may have 32 parts.
- **Gathered.** Four nodes, and one more for each hundred, keep room for the largest collection. They only count as fuller than they are, so the usual moves and swaps empty them, and nothing is kept from a write or a repair.

Twelve collections of 5 to 27% of a node turned hot in turn, on 300 simulated nodes with the slow store. Each got four nodes' worth of searches for 7 s, beside a feed. Every node had four fifths of its cores. A search on four parts costs three times the CPU, [as measured before](heat-and-freshness.md). A collection has caught up once no search is refused or takes over a second.

| one seed | caught up within 3 s | searches lost | CPU for a search | most entries |
| --- | --- | --- | --- | --- |
| 85%, more parts | 5 of 12 | 1.3% | 2.3 | 39 |
| 85%, gathered | **12 of 12** | 0.04% | 1.2 | 32 |
| 92%, more parts | 0 of 12 | 12.6% | 14 | 56 |
| 92%, gathered | **10 of 12** | 0.5% | 1.4 | 10 |

The two that missed at 92% were of 23 and 27% of a node. The second row has a step more of reserve than the last. Before that it had 11 of 12.

These rows have the later rules on splitting, below. With the rules and the model of the two commits, and half a second as the limit, more parts had 9 and 0 of 12, and gathered, with up to eight parts, had 12 and 9.

**Three at once is too many for either.** With three such collections at a time, 3 of 12 caught up on more parts and 2 on the reserve, and both lost about 4% of the searches. Seven nodes have too few cores for twelve nodes' worth.

## What each costs in memory

| | kept free | the other nodes, at a mean of 85% | parts of all collections at 92% |
| --- | --- | --- | --- |
| more parts | nothing | 85.0% | 2,586 |
| gathered | 7 nodes at about 63%, which is 1.5 nodes' worth or 0.5% of the cell | 85.5% | 2,608 |
| whole empty nodes, 3% of them (not built) | 9 nodes' worth | 87.6% | They do not fit. |

Cores are what a hot collection lacks, and one copy for each node is all that it can use. So a node that is a third empty serves it as well as an empty one.

A small cell pays more. The reserve takes at most a third of the free room, which on 18 nodes at 85% raises the other fourteen to 88%. Under eight nodes there is none.

## What failed

| try | what happened |
| --- | --- |
| The reserve was only a preference of balance. | At 92% it never formed. The last new collections took it, as the only room for a whole copy, and no move can empty a node into slivers. A new collection is now split before it takes the reserve. |
| As many nodes of the full size as the third allowed | Eighteen nodes had one, and 100 nodes at 92% had two, which is too few cores. The third is now shared among all four. |
| Copies were split until no node was hot. | With heat as demand that gave up to 93 entries, and three times the CPU. An entry with a backlog hands its search to the parts, and those messages cost it more than the search. Past the first wave, a copy is now split only after 3 s, and only if each copy is asked for 1.25 nodes. |
| A copy was split while the last hot collection still had the reserve. | The parts prolonged the overload. A split now waits until that one's nodes have reported, and its room shows as free. |
| A copy of only the shards that fit, if that is half (`712dde32`, removed by `0249ed84`) | Four real nodes of one core, 88% full, were offered five times what two answer. They answered 0.84 times that without it, and 0.57 times with ten shards in sixteen on the idle two. That was one run each on a busy machine, but the CPU for each answer more than doubled. **Wrong guess:** that a search of 2.6 ms is mostly the engine, and shrinks with its shards. |

One old fault showed up. A copy whose segments needed a larger slot than its node had was placed, turned down by the ledger and dropped, twice a second.

## Open

A cell too small for a reserve gives a large hot collection nothing. Four nodes at 88% have 22% of a node free below the headroom, and a whole copy there takes 25%. Only other collections' second copies could make that room, and we do not give up copies that a user asked for.
