# What flushes cost with exact charges

The aim was at most 5 store writes for 1,000 writes of `prices`, no `backlog` while workers and room are to spare, and an overload that does not eat the room which cures it. Every figure from real processes is one run on a few cores of a busy machine, so only the counts mean much.

## Steady writes

We ran a twelfth of box size, two nodes and 100 collections at 86%, with 1,667 writes a second, which stands for 20,000. The policy of [tails after a burst](tails-after-a-burst.md) was unchanged.

| | |
| --- | --- |
| a write's charge | 1,480 bytes, where it was admitted at 9,800 and settled at 3,200 |
| writes in a flush | about 300, where it was 140 |
| jobs for 1,000 writes | 3.7, nearly all of them flushes that merge |
| store writes for 1,000 | 5.9, and 5.2 in a run from 84% at 1,500 a second |
| refusals | none |

The rest of the store writes are those of the archive and the lease, and the flushes when the load ends. If the former do not grow with the cell, box size comes to about 4. That was not run here.

**The roofline.** With *R* bytes for tails and a charge of *c*, rates *r* need (Σ√*r*)² × *c* ÷ 2*R* flushes a second. Tails took 6% of a node, of which a tenth is their empty buffers. That gives 6 a second, and we counted 5.6. So the choice of flushes has nothing left to gain. Two store writes for 1,000 need twice the room or half the charge. Giving tails all of their room would yield a third, and leave none for bursts. The third that they leave is four seconds of writes, so we kept it.

## Overload

`FlushEconomyTest` offers a simulated node three times a load that its slow workers just carry. With small collections, whose flushes merge, it then saves 377 writes a second against 300, and refuses none from six seconds after.

**A wrong guess.** We first counted what the client saw saved, which was 85%, and blamed the equal turns that waiting collections take. Turns by the square root of the waiting writes gave 404 a second, and were not kept. The simulated client sends a waiting write again, and had counted some as refused that were saved.

**Not cured: collections that are too large to merge.** Their flushes only turn tails into waste. Writers wait at 94% only while tails take more than a step, so once waste has the tails' room they go on to 96% and get `no_room`. Any waste is then worth a rewrite, and the workers rewrite whole segments for a trace. In the simulator, three such collections went from 42 uploads for 1,000 writes to 87, and from 768 writes a second to 705. They took writes again within seconds. Four real nodes at 90%, on a slow store and six cores that others were using too, saved 17% of a peak of 339 a second, and were not normal again within 30 s. Release 0.6.0 then saved 56% of a peak of 194, and did not recover either. Those two runs cannot say which is worse.

The cure that we expect is to count waste with the tails: writers wait at 94% while the two together exceed a step and are being freed. The ledger does not know a node's waste today, since only the compaction adviser keeps it. Without that figure the rule would stall a node that live rows have filled to 95%.

## A node that old tails fill

Lines that 0.6.0 saved are charged the most that they can take. After a full stop with 15,000 such rows, on a node that had been 88% full, the copy did not fit, and its tail was flushed without it. It was loaded as soon as it fitted, at 99.2%. The next flush needed 800 KB beside the tail and had 400, so the collection stayed blocked, took no write, and kept a sleeper from waking. Nothing was lost. A smaller budget can lead to the same state.

| cause | rule now |
| --- | --- |
| A shard's only copy could take the whole budget. | With a tail of more than a step it leaves the slot free, and flushes go on without it until it fits. So a copy that would fill the last 2% waits for a worker. |
| A flush was too long only by what it adds for good, and these free more than they add. | It is also too long if it cannot pass through the free room. |
| A flush that was saved and discarded in one pass was not halved, and was built again for ever. | The pass tells `FlushSize`. |

`FlushRoomTest` restarts a node with budgets on both sides of that line.
