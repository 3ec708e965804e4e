# The cost of a patch

`bench patches` offers 20,000 patches a second to two copies of 5 million rows. Each is to take 150 µs of all servers' CPU, with freshness p99 within 100 ms. **The freshness is now met, and the CPU is missed.** [Performance](../docs/performance.md#patches) has the figures.

These are single runs on a quiet machine of 32 cores, with 60 s of warm-up and 30 timed. The run before had a second cluster beside it, which took about 4 cores. The run after printed its slow opens.

| | nodes, µs | workers | coordinators | freshness, ms |
| --- | --- | --- | --- | --- |
| before, at `8d31b004` | 172 | 32 | 52 | 51 / 274 |
| after | 105 | 12 | 51 | 15 / 58 |

## The roofline

A patch needs about twenty reads that miss the cache: a filter, the last steps of a search by id, its old value, and its place in each layer. At 100 ns each, with its parsing and its share of merges, that is about 3 µs on each copy. The nodes' opens take 62 µs on both together. A batch of 100 could share one commit of perhaps 1 ms of CPU, or 10 µs a patch, and the coordinators take five times that.

## Each change

The profiles are of 2 million rows, on a machine with three times more work than cores, where CPU times varied by half from run to run. So no change was timed alone. These are shares of the nodes' opens, each in the profile before and after that change. The first profile was of a cluster that had fallen behind.

| change | before | after |
| --- | --- | --- |
| `PlainLine` reads the usual saved line without Jackson. | 12% | 2% |
| A line without a condition compiles none. An open row is two arrays, and no map. Steps are read in place. | 14% | 2% |
| Scattered ids take the steps of their binary searches together. A row whose outcome is in the layers is not looked for among earlier patches. A join of patch segments visits no id. The three were measured together. | 27% | 16% |
| A row's size is bounded without looking for its cells of numbers. | 3.5% | under 1.3% |
| A compact patch is stored as it came, and not printed again. | 3.3% | 2.8% |
| A merge copies runs of states at once. | 2.7% | 2.4% |

The last two are within the noise. Three more changes were for the p99. A trace of every open showed what the slow ones were doing, and all three went in before the next quiet run.

- **Joining a tail's parts** took 30 to 40 ms about twice a second, and each line was built about 3.6 times. Joins exist to spare searches, which never read a part without rows. Up to 64 such parts now get only the quick joins.
- **Waiting for the collector** held up some opens for over 300 ms. A length now waits only before it keeps an object of over 512 KB.
- **Large merges of layers** came to all segments at once. An open now leaves room for as many cells again, so that those merges fall to flushes, for which no write waits. **This worked only in part.** In the quiet run a length still took 100 to 170 ms on every node, every seven seconds. We did not trace whether those were lengths of a base that was not yet in service.

## Under `prices`

At an eighth of box size, the nodes' opens were 22% of their CPU and the link's thread 19%. We had hoped for one large fixed cost in a length, and there is none. The largest parts of an open are indexing the texts of whole rows, at 16%, writing layers, at 13%, and writing rows, at 12%.

Every length took and released the ledger's references to each of its pieces twice, which was 15% of the link's thread. `BuiltClaims` now counts them, as `SegmentClaims` does for bases. A pattern that was compiled for each index, a parser's second map and some streams were about 6% of the opens. Together that is at most 4% of the nodes' CPU.

## What is left

- The coordinators take a core for 200 batches a second, mostly in wake-ups, system calls and syncs. That is a third of a patch's cost.
- A copy still carries out each patch in its tail, again for the base that has its flush, and often a third time on top of that base. A base could start from the length at which its flush was cut. But a node does not know that length until it has dropped it, and keeping it would need room in the ledger.
- Merging layers is now the largest part of an open, at 28%. Smaller steps between their sizes would cost every search another layer.
- Searches beside patches took 1.88 times the CPU, with a p99 of 240 ms, and freshness p99 was then 264 ms. That step has only 3 s of warm-up, so it probably counts some compiling. It also counts the lengths that searches have built early. In a profile on the busy machine, a search spent 9% finding a block's rows in layers, 5% spreading their masks, and 10% counting matches in each part. A filter with dense candidates could test one mask in place of each layer. We did not time that.
