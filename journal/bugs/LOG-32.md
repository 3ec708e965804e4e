# LOG-32: an unnoticed older copy of a lone coordinator takes its own store for a copy

**Found by** `OldCopyTest`, in two of three runs.

**How it showed.** A lone coordinator started on a copy of its directory that was a few seconds old, which neither a node nor the store's tally could tell. Small writes were saved and served, but every upload failed with "this is a copy of the cluster's store".

**Cause,** from reading the code. A worker had turned the store's stamp since the copy was taken, and had removed the one that this catalog records.

In another run the collection was blocked by a lost segment. We believe that a later compaction had removed it. A tiny collection's writes now reach the store within a second, where 0.5.0 kept them in the log.

**Why it is open.** A missing stamp is also how a real copy of the store is known, and the worker cannot tell the two apart. The message names the file that ends it. The test is expected to fail in the runs that meet this.
