# LOG-29: after a kill under writes, a lone coordinator took its own directory for an old copy

**Found by** a model that tested the fix of [LOG-21](LOG-21.md), on real processes. That bug's first fix had caused it.

**How it showed.** Twice in some dozens of restarts under writes, the coordinator stopped with "node n2 holds version 597 of shop, which it does not know", and then refused to start. Two nodes that reported at once also raced to mark the directory.

**Cause.** `OldDiskCheck` assumed that a node is told only what is saved. But a seal and its next go to the nodes beside their log entry, and a kill can lose that entry.

**Fix.** A node may hold one version past the catalog, which is the number that each term leaves out. A term says nothing until it has logged that, so several kills do not add up. One thread at a time marks the directory.

**Test.** `OldDiskCheckTest`. Without the fix: `Expecting an empty Optional but was containing value: "node n1 holds version 2 of shop, which it does not know"`.

**Cost.** A node no longer showed a copy that lacked just one version, until [the lighter skip](LOG-21.md#the-lighter-skip) brought that back.
