# LOG-20: a flipped bit in `roster` was believed

**Found by** a model that reviewed the coordinators' log, as a lead. It was then shown in one process.

**How it showed.** Each bit of a coordinator's `roster` was flipped in turn. That gave 72 other rosters, which were all believed.

**Cause.** The file was plain CBOR, with no checksum.

**Fix.** It is packed as snapshots are, and an earlier release's is rewritten at the first start. A damaged one stops the member, and the message names it.

**Test.** `RosterTest` printed `[other rosters that were believed] expected: 0 but was: 72`.

**Cost.** A member with such a file needs an operator, where some used to start.
