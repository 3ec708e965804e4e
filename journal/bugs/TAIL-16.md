# TAIL-16: Drafts' copies of long tails ended a coordinator

**Found by** a model that read the code of drafts and aimed at it on real processes.

**How it showed.** Four collections with eight drafts each filled their tails while the store was down. When it returned, a coordinator with a heap of 512 MiB ran out of memory.

**Cause.** Each draft copies its collection's tail before a flush, and the bound on tails counted none of those copies.

**Fix.** A tail counts once more for each draft, and a new draft needs that room too (`AppendsTest`).
