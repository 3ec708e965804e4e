# One collection's token stopped every collection's writes

**Found by** a model that tested tokens, TLS and bad input.

**How it showed.** A `write` token for one name sent 12,000 fences of 1,000 keys. Writes to every other collection then got `backlog`.

**Cause.** All receipts had one bound, which refused everybody once it was reached. Plain writes could fill it too.

**Fix.** Past 12 million receipts, each epoch's room is shared by the rule of `Shares`: nobody may take more than stays free. Names without a collection have one share together, since a token with a wildcard covers any number of them. The counts are in no snapshot, so a new leader may give a flooder one more share in that epoch.

**Test.** `ReceiptSharesTest` floods by fences, by fences of ever new names and by writes. Without the fix, the neighbour got "the catalog remembers too many recent writes" in all three.

**Cost.** While the catalog is that crowded, one collection alone gets 300,000 receipts a minute where it got 600,000. No format changes.
