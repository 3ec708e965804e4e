# Finding a lost file early, and mending only what is lost

A node found a file missing only when its turn came to be loaded. Behind two batches on a link of 0.3 MB/s, that left status silent about a batch that could never be served.

| option | why, or why not |
| --- | --- |
| Each file's first object jumps the queue | No new request. But a large file is often one object, and then nothing changes. |
| A worker checks a change that has waited | It needs a new job, and the worker's link says nothing of the node's. |
| **The node asks for one byte of a file that has been queued for 5 s** | One request at a time, and one for each file, so a whole cluster that starts adds little. Damage inside a file is still found only by reading it. |

A lost index of a waiting seal was mended by folding the whole seal, so a worker read and uploaded all of it: 24 s for 150,000 rows at 5 MB/s. A publish already had a way to take one new index. Every waiting seal now has it.

The first version forgot that the mended seal is another object. It lost its reservation, and each of forty indexes started its whole load again. A simulated seed found that.
