# Receipts at the full rate

## The problem

The catalog keeps a receipt of each write for [twenty minutes](receipts-and-epochs.md), so that a retry is the same change. It took 12 million, and then 10,000 a second. The tail is built for 20,000 to 60,000 writes a second, and no run of under ten minutes would have shown the limit.

Raising the constant was no cure. We filled a leader's two catalogs, the planner's and the committed one, for 23 simulated minutes at 20,000 keys a second. They took 1,279 MB, twice what the manual said, since each catalog packed its own copy. A new key cost the planner 14 µs, because it was sought in 21 sorted arrays, and the planner has about 35 µs for a whole write. Each snapshot sorted the open minute while it held the catalog's lock.

## Numbered writes

Our clients, and nodes for writes without a key, send `tidemark-seq:WRITER:NUMBER:FIRST_OPEN:UNIQUE`. The catalog drops a writer's receipts below `FIRST_OPEN`, and keeps that number as the writer's floor. Only the last row was built.

| option | flaw |
| --- | --- |
| Keep each writer's highest number, and call all lower ones saved | Writes overtake each other, so a slow one would be acknowledged and lost. |
| Keep a fixed window of the last few | A client has up to 16,384 calls under way, and one may wait a minute behind a full collection. |
| A writer for each client and collection | 300 nodes and 1,200 collections make 360,000 writers, most of them idle. |
| A header, and a field in each message | Relays, workers, cells and fences all carry the key already, and would each need the new field. |
| A table of writers, with its own expiry | A script that makes a client for each write would cost more than plain keys do, or push the busy writers out. |
| **Numbers in the key, and windows that move into the ordinary table** | Chosen. |

A window moves at the end of each epoch, or when all windows hold 16,384 receipts. Its floor becomes one more receipt, and only if it stands for one that was dropped. So brief writers, and a writer with one stuck call, cost at most what plain keys do. There is no rule for a forgotten writer: by the time that its floor goes, every token of those calls has expired.

A Python client takes a new name after a fork. Nothing tells a process that its machine was cloned, so each key also has a random part. A clone can then never be answered with the other's receipt. The one that falls behind gets `forgotten`, and any failure gives a writer a new name.

## Users' own keys

These are spread over 1,024 buckets. A bucket has a buffer of 256 and a bit-packed run for each epoch: 54 bits of key, 48 of digest, and as many as the run's change numbers need. The digest had 64. A key that is used again with another body now passes for a repeat once in 2^32 times, where it was 2^40. The key keeps its 64 bits: at 60,000 a second, one new key in about seven weeks meets a live one, and is refused as a conflict.

These are single runs of the receipts' code alone, with the coordinator's JVM options, on a machine that was overloaded throughout. Times are the thread's CPU time. The keys went to 1,200 skewed collections, and the numbered ones came from 300 writers. The planner's time includes hashing the key and checking the token.

| | keys a second | leader's heap; a follower's, MB | planner, µs a write | its slowest 200 writes, ms | snapshot, MB | taking; writing; reading it, ms |
| --- | --- | --- | --- | --- | --- | --- |
| before, without its limit | 20,000 | 1,279; 639 | 13.9 | 39 | 605 | 42 to 84; 800; 480 |
| a filter for each run (c3f0ed9e) | 20,000 | 482; 471 | 3.3 | 3 | 452 | 2; 800; 270 |
| | 40,000 | 943; 935 | 5.7 | 7 | 901 | 3; 1,500; 580 |
| | 60,000 | 1,415; 1,405 | 6.9 | 11 | | |
| **a filter for each bucket** | 20,000 | 559; 511 | 2.6 | 7 | 458 | 3; 790; 310 |
| | 40,000 | 1,046; 958 | 2.8 | 8 | 914 | 5; 1,500; 560 |
| numbered (c3f0ed9e) | 20,000 | 2; under 1 | 3.0 | 3 | 0.9 | 2; 27; 14 |
| | 40,000 | 2; under 1 | 2.4 | 3 | 0.9 | 3; 37; 20 |

Alone, packing saves a quarter of the bytes. Having the two catalogs share equal runs halves a leader's heap. The filters give most of the planner's time.

Wrong guess: that the processor would overlap the reads of 21 filters, since none depends on another. Their cost still doubled with the table's size. One filter for all of a bucket's epochs has to be made again as keys expire, and a leader has two of it, but it halves the time. The two runs at 40,000 were made side by side. In a profile of the rest, two thirds is the reads of the buffer and the filter, and a fifth is hashing the key twice.

| not built | why |
| --- | --- |
| Keep only a filter of the older nine epochs | It would save a third. But a retry that waited in a paused node would get "unknown" where it now gets its change. |
| Keep finished epochs in files that snapshots name | Ratis sends a snapshot as one file. A snapshot also waits until the log outweighs it, so receipts at most double what is written. |

## Real processes

Keys that 0.5.0 had saved were repeats after an upgrade, and another body got 409. We then added made-up receipts to its backup, and restored that into coordinators with heaps of 2 GiB.

With 25 million, which is 20,000 a second, the whole cluster restarted in 14 s. After a minute of keyed writes each coordinator had 590 to 640 MB in use. Other work had the machine at a load of over 100, and the cluster saved only 6,300 of the 20,000 a second that were offered, and no more without keys. So the full rate for twenty minutes has not been run on real processes.

With 44 million, the most that such a heap admits, **the restore killed two coordinators**. It was one log entry, which is copied several times between being encoded and applied. A restore now logs the buckets first, 32 to an entry. The catalog holds them aside under the attempt's number, so that an abandoned restore answers no call. The same restore then took 50 s, and a backup of it 21 s. When that leader was killed, a repeat was answered after 1.1 s.
