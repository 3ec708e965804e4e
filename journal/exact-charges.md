# A small write is charged what its line says

## The problem

The planner could not know what a copy would build of a write. It charged twenty times the lines, and two of the collection's largest rows for each patch that named text or might add a row. Copies reported what they had built, and a logged record then corrected the charge by a ratio for each set of shards. A write of `prices` was admitted at 9,800 bytes and settled at about 3,200. So one second of writes filled the room for bursts, and one row of 100 KB sent every upsert of its collection to a worker ([PATCH-3](bugs/PATCH-3.md)).

With [the write buffer](the-write-buffer.md), what a copy holds follows from the line.

## The rule

The node that checks a write works out its charge, and `ShardLines` carries it. The planner and the copies add up the same numbers. Whatever builds more of a tail claims that room when it does so:

| who builds | what it claims | if that lacks room |
| --- | --- | --- |
| a flush | its segments less the charge that it frees, and the whole rows of its patches | It is discarded, and the next takes half as many writes. One that adds under half a step waits. |
| a seal, for the entries that it overtakes | twice their charge, and their patches' rows | It waits for their flush. |
| a sleeper's next wake | both, from the time of the write | The write goes to a worker, or is refused. |

A flush's rows may take the deletes' room, of which half a step holds nothing that stays. On a full node it takes as many writes as fit that, and on a roomy one as many as fit a quarter of what is free. No flush parts a write, so a write whose own rows are more than half a step keeps their room from the start. That room is kept once, for the largest such write.

## The buffer's charge alone was not enough

A flush that adds to a node for good can be stuck for good, and the deletes behind it with it. So we built random rows as one segment, and compared that with their buffer's charge:

| rows | 20 of them | 200 | 3,000 |
| --- | --- | --- | --- |
| random words of four letters | 2.0 | 1.2 | 0.5 |
| codes such as `2x24ml`, under `folded@2` | 2.0 | 1.6 | 1.5 |
| random Chinese characters, under `folded@2` | 3.4 | 2.5 | 1.9 |
| one of 120 number fields | 1.5 | 1.4 | 1.9 |
| one of 120 text fields | 22 | 5.4 | 2.3 |
| vectors of 128 dimensions | | 0.7 | 0.6 |

`LineCharge` is therefore the larger of the buffer's charge and a bound on the stored row, which holds for any analyzer. That also lets a new analyzer pass over a waiting tail with no room of its own, where it needed 160 times the lines. `TailChargesTest` checks the bound on the real engine. It is fitted to those kinds of text, and not proved. The table's first column is the overhead of small segments, which a flush claims and a compaction frees.

**The price:** Chinese text is charged 36 bytes a character where its buffer takes 14, and a hexadecimal id in a text field about 17 times its length. Such collections are flushed sooner than they need be.

## What we did not do

- **A mark in the catalog for entries that another analyzer had weighed.** The copies would have needed it too. A charge that holds for every analyzer needs neither.
- **Having the flush's worker settle patches,** so that its output says its exact size. It would read the collection's rows for each flush. The estimate from the sizes of the largest rows is enough once it is made for a whole flush and not for each patch.
- **Charging 0.6.0's tails in the upgrader.** Lines come from logs, snapshots, archives and backups, and members must agree on them whichever they began from. `ShardLines` gives lines without a charge the buffer's bound, about what 0.6.0 charged before it measured. A node that such tails fill has them flushed.
- **Removing `patchCharge` and `Tail.measured` from the stored forms.** 0.6.0's digest counts the second, and its logs name cuts by a checksum that covers the first. Nothing else reads them.

## What it costs, and what went

A collection with a tail takes 16 KiB for its buffer, where a first write took about 14 KB and then 7. That is a tenth of the tails' room under `prices`. An overtaken entry counts three times its charge until its flush, which is due at once.

The measuring record and its reports, `TailSizes`, the charge of a patch, and the analysis of every text on a write's way are gone.
