# Balancing the room that is left

## The problem

At a mean of 85%, 300 simulated nodes rested between 80.6 and 91.5% full, and after a drain the fullest had 93.9%. Small writes stop at 94%, which is just where placement was content. On real nodes a feed at 91% cost 3.8 times the store files of the same feed at 77%. There were three causes.

- Balance measured fill against 98% of a node, so 91% and 85% looked much alike. Their room for tails is 3 and 9.
- An average copy is a tenth of a node, which overshoots any gap, and a split costs every search a message.
- Nothing knew the rate of writes. After a lost zone, second copies filled every survivor to 93.9%.

## What it does now

**A copy counts with room for its writes** (`WriteRoom`): about 10 s of them, and at most 4 to 8% of a node. No optional copy, drain or second copy takes that room, and a copy for heat goes when a feed needs it. The strain that balance lowers is measured against 94%.

**Full nodes swap** (`Swaps`). One with a seventh less room than the mean trades a copy for a smaller one. The larger goes first, since the fuller node has no room. A swap lowers the same sum as every other move, so moves still end.

The figures are from the simulator, with four collections to a node and two copies of each. They are the fullest node, in percent, at a mean of 85%. The last column includes [the reserve for heat](a-reserve-for-heat.md), which raises the other nodes by half a point.

| 300 nodes | 0.6.0 | without the reserve | now |
| --- | --- | --- | --- |
| loaded, seed 1 | 91.5 | 88.1 | 87.9 |
| loaded, seed 2 | | 87.3 | 87.1 |
| loaded unannounced, seed 3 | | | 86.7 |
| doubled, and the old half drained | 93.9 | 86.5 | 87.4 |

The middle column had a quarter as many partners for a swap. The drain loaded 64% of all bytes, where it had loaded 57%, and left 2,431 parts where it had left 2,415. The fullest node is mostly one with five large copies, none of which fits another node's room. The fifth fullest was under 87% in each of the last column's runs.

An answer of the adviser took 2 ms of CPU at the median and 46 ms at p99 while 300 nodes were loaded, and 3 and 42 ms for 1,000. The slowest took about 100 ms. That was on a busy machine. With a quarter of today's partners, the fullest of 1,000 nodes had 89.0%.

## What failed

| try | what happened |
| --- | --- |
| One fruitless search ended an answer, as before. | Sixty nodes evened out. Of 300, the fullest stayed at 91.8%: nodes that needed nothing more stood ahead of it in the queue, and each used up a tick. Now a node whose search finds nothing is left alone for half a second, and then for twice as long each time. |
| The room for writes followed the nearer edge of its band. | A feed that was rising caused a swap for each percent, 22 moves in all on 18 nodes, and four more at a later peak of its waste. It now jumps to the middle of the band, and a swap has a fixed price. That gave 12 to 14. |
| Every optional move left half a step for a feed that might begin. | That is half of all room at 92%. Only second copies leave it now, since they alone stay. |
| The old price of a split | The steeper strain split copies between nodes at 89 and 67% that were still being loaded. A wave of compactions then took over 180 s where it had taken 173. The price rose from 4 to 6% of a budget. |

**Not chosen:** weighing a copy by its live rows. That needs the surveys' waste, which lags each compaction. The band needs only the copy's size and a count of bytes written.

## What it costs

Even nodes leave only slivers for a hot collection. `HeatTest` failed at once, which is why the reserve came with this change.

Moves follow feeds whose hot spots move. On 30 simulated nodes, with feeds of Zipf's law that were dealt anew every 40 s, about one copy moved every 2 s, and no write was refused. That loaded some five times the bytes that were written.

A drain now waits if it would take a feed's room, and status says what it lacks.

## Left as it is

- Feeds of seals get no room of their own. They still make it by being refused.
- A feed that begins after second copies have filled a cell finds 1% of a node. No second copy gives way to it.
- After a lost zone, second copies are cut into whatever slivers there are, as they were in 0.6.0.
