# One job replays many deletes by filter

## The problem

A delete by filter runs again on a draft's rows, after the writes before it and before those after it. 0.4.0 gave each its own job, and a second to fetch the revisions of the rows that it took. That second one listed every earlier write, so 300 deletes between 300 writes put 90,901 segments in the catalog ([ROW-19](bugs/ROW-19.md)). It also swept up other revisions by chance, so the model of every call allowed two outcomes ([ROW-16](bugs/ROW-16.md)).

## Options

They were weighed by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| Give the second job its context from the trail, and not from the catalog's record. | The catalog would be small, but 1,000 deletes would still be 3,000 jobs, one after another, and 1,000 of them would read the whole draft. |
| Play the whole trail in one job. | A replay holds lines on the heap, and a trail may hold a bulk load. |
| **Play runs from one delete to another, of up to 2 MiB, and carry the rest as before.** | Chosen. 300 deletes between 300 writes are 601 segments. A publish after 1,000 of each took 1 s. |

`Replay` takes one id at a time through the run, with the `RowHistory` that nodes use. It tests every row against every filter of the run, so its time is still their product. The 2 MiB are stored bytes, and I wrongly took them to bound the lines too ([ROW-25](bugs/ROW-25.md)).

## Where the old revisions go

The revisions of rows deleted before the draft began now lie on its own rows and beneath its trail. That is where they were in the collection's history. They still give way to the draft's own rows, so a feed whose revisions have started again loses nothing.

## What was checked

The model of every call was made strict, and passed 48 seeds on real processes, with 132 deletes by filter and 92 publishes. The simulator's own record of what a draft is owed had the old order built in, and failed 9 seeds of `ModelTest` until it was given the new one.
