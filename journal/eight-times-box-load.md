> Partly overtaken by [Searching twice](searching-twice.md): why searches go unanswered.
> Partly overtaken by [A search waits for memory](waiting-for-memory.md): what the flags cost a warm node.

# Eight times box load: where the cores go

A node took 1.7 ms for each answer at eight times box load, and [we did not know why](what-a-search-costs.md#eight-times-box-load). Half of it was the compilers. Nodes now inline less, which about doubles what new nodes answer on a full machine. **Eight times box load is still not held.** Nor were three to six times, after a warm-up of 30 s. Less load and longer warm-ups were not tried.

## Method

All runs but the engine's were on a quiet virtual machine with 32 AMD EPYC cores, from 002f7cf. The rows were loaded once, so every run restarted all 29 processes on them, with no code compiled:

```
./tidemark bench --scale 0.08 --seed 7 --dir DIR --record FILE --load-only
./tidemark bench --scale 0.08 --seed 7 --dir DIR --record FILE --load N --warmup 30 --seconds 8
```

We read each thread's CPU time from `/proc` at both ends of the timed part, and summed by name. Old and new took turns. Each row below is one short run, so only large differences count. One box load is about 3,500 searches a second, with later pages.

## The cause

Cores in use at eight times box load, with the JVM's default inlining:

| | cores |
| --- | --- |
| nodes: compilers | 11.7 |
| nodes: event loops and search pools | 8.9 |
| nodes: keeper, loads, opens and frees | 1.6 |
| nodes: collector, with the heap watchdog's collections | 0.3 |
| generator | 5.9 |
| workers, with the rolling rebuild | 1.8 |
| coordinators | 1.2 |

The compilers took the same 12 cores at four and six times. Each of 24 nodes compiles the same code, and until it has finished it searches with slow code on the cores that are left. The collector, the watchdog and the rebuild, which we had suspected, are small.

## Less inlining

The flags are `InlineSmallCode=1000`, `FreqInlineSize=100` and `MaxInlineLevel=9`. Nothing else differs. Each pair is the default and then the flags.

| times box load | answered a second | per CPU-second | cores of nodes' compilers | freshness p99, ms |
| --- | --- | --- | --- | --- |
| 4 | 9,726; **14,044**, which is all | 376; **702** | 11.9; 4.0 | 1,106; 252 |
| 6 | 7,846; **18,825** | 312; **858** | 12.0; 5.1 | 9,503; 7,930 |
| 8 | 9,510; **16,099** | 372; **716** | 11.7; 5.1 | 8,651; never |

One thing was worse. At eight times, the run with the flags had not saved 315 of its 7,136 batches when it ended, and the default's run saved all. We did not find out why. No run had a wrong answer.

The flags have a lasting cost. These are CPU-µs in `bench engine --no-lucene --span 16 --dimensions 32 --collections 3 --seconds 1.5`, as the median and range of five runs side by side on a busy machine:

| | default | **the flags** | still less inlining |
| --- | --- | --- | --- |
| text | 99 (88 to 102) | 75 (63 to 78) | 77 (59 to 82) |
| text and price | 62 (38 to 70) | 57 (54 to 74) | 67 (58 to 70) |
| filter | 87 (84 to 108) | 113 (106 to 138) | 129 (114 to 141) |
| facets | 76 (71 to 97) | 97 (76 to 110) | 100 (77 to 124) |
| sort | 91 (83 to 102) | 107 (70 to 128) | 107 (78 to 166) |
| vector | 2,340 (1,387 to 2,941) | 2,784 (2,716 to 2,891) | 3,162 (3,083 to 3,555) |

So most kinds take 18 to 30% longer in the engine. We did not time a whole warm node with these flags. [Like ones](search-threads.md#compiler-and-young-generation) cost it 4 to 10%, and were turned down because a node runs for weeks. We now decide the other way. A cluster is shortest of CPU just after a restart or an upgrade, and there the default answered as little as two fifths as much. For nodes with cores to spare, `TIDEMARK_JAVA_OPTS` can restore the JVM's 2500, 325 and 15.

## What failed

Three more changes ran together against the flags above. They are in different threads, so their CPU shows apart, but their effects on latency do not. Each pair is without and then with them.

| times box load | per CPU-second | search p99, ms | freshness p99, ms | sent late p99, ms |
| --- | --- | --- | --- | --- |
| 3 | 553; 587 | 766; 391 | 1,073; 3,080 | 26; 104 |
| 4 | 783; 682 | 223; 815 | 3,850; 1,884 | 60; 162 |
| 5 | 808; 898 | never; 371 | 498; 2,425 | 162; 144 |

- **Still less inlining,** with `InlineSmallCode=500` and `FreqInlineSize=50`. The compilers took 2.0 to 2.8 cores for 2.8 to 4.6, and the searching threads took most of that back.
- **Eight carrier threads in the generator,** with four collector threads and a young generation of 512 MB. It saved 0.7 to 2.1 cores, but in two runs of three the searches were sent much later, which counts against the system.
- **A test without branches for a title's words** in the checker's scan. The checker's threads took 1.4 to 1.6 cores for 1.4 to 1.8, and it skipped more scans.

None was kept.

## What is left

- **The searching threads** still take 0.6 to 0.9 ms an answer, and the more load the less. The compilers were still busy then, so some of that is slow code. At 0.6 ms, eight times box load needs 17 cores for them alone, and 2,000 searches per CPU-second allows 14 for everything. We have not shown that the remainder is the hardware's.
- **The generator** takes 6 to 8 cores: 4 to 6 in its client and the checks of hits, of which over a third is in the kernel, and 1 to 2 in scans. At four times it sent searches 30 and 60 ms late at p99, against a guard of 50 ms. It needs a machine of its own.
- **One collection's rows were 1 to 4 s late** in five of the last six runs, even at three times. The fullest node then had 94 to 100% of its budget resident. We guess that the collection waited for room during a rebuild, and did not look.
