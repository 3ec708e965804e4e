# Sketches from 128 dimensions, and vectors in 8 bits

## The problem

A search of 500,000 vectors of 384 dimensions took 14 ms. Under 512 dimensions a graph was walked by its floats, in a plain loop, so that every machine walks alike. And a vector of 768 took 3,568 bytes.

## Sketches

CPU ms of one thread in the engine, and recall at 10, on the vectors of `typing`, seed 7, in 16 shards. The machine was very busy.

| | ms | recall |
| --- | --- | --- |
| 0.5.0 | 14.3 | 0.968 |
| the matches as a mask, in place of a pass over all rows | 13.5 | 0.968 |
| and sketches | 5.0 | 0.970 |
| and their lines fetched in one tight loop, the last one too (chosen) | 3.9 to 4.4 | 0.970 |
| sketches with 24 candidates | 4.0 | 0.949 |
| sketches with 16 candidates | 3.8 | 0.914 |

Sixteen was the default from 512 dimensions. On data like this it misses 0.95, so the default is now 32 for all.

**Sketches alone would have cost recall.** The benchmark did not show it, but rows in 20 tight clusters did, with two graphs of 10,000. The old rule walked again when the best and the last candidate were close. That protects the nearest row, and not the other nine.

| dimensions, and a cluster's spread | floats | sketches, old rule | new rule at 1 error | at 1.5 | at 2 (chosen) |
| --- | --- | --- | --- | --- | --- |
| 128, 0.3 | 0.985 | 0.900 | 0.899 | 0.970 | 0.983 |
| 256, 0.3 | 0.978 | 0.899 | 0.889 | 0.962 | 0.978 |
| 384, 0.1 | 0.994 | | 0.652 | 0.990 | 0.994 |

The new rule compares the candidate a third of the way down with the last. If they are within two of the sketches' errors, the graph is walked again by floats. Those figures are of a version that first tried a walk three times as wide, and so took about twice as long as 0.5.0 on such data (commit 4eda2e88). That middle walk was then removed. Under 128 dimensions, sketches saved a third at best, and cost more than that in clusters.

## Eight bits

A value is rounded when it is parsed. Its step has 16 significant bits, so that step times digit is an exact float, and rounding again changes nothing. Patches, compactions and drafts therefore need no code for it: all of them see floats, and only `Vectors` stores them as bytes.

A search's vector is rounded too. A product is then a sum of whole numbers, which SIMD gives alike on every machine, so it can lead the walk. Such a field has no sketches: with them a vector of 768 would take over 1,200 bytes. The graph is built from the bytes, so a worker's heap goes with the segment's size as before.

With `typing --quantize --rows 1500000`, a whole row with a vector of 384 took 467 bytes, where floats took 1,630 without sketches. Recall against the floats' true neighbours was 0.987.

## What is left

FAISS walks one graph, and we walk one for each shard. Passing the best score from one graph to the next would make hits depend on which shards share a node. By the profile, half of the time is waiting for sketches and links, and a sixth is the scan of small segments that have no graph.
