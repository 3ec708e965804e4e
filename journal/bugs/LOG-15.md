# LOG-15: a break failed the writes that were under way

**Found by** a model that tested the fix of [LOG-3](LOG-3.md), on real processes.

**How it showed.** A lone coordinator started on a log whose end looked as after a power cut. All three writes under way failed with "the cluster can no longer tell whether an earlier attempt was saved". Nothing was lost.

**Cause.** An end that may have been a whole entry causes a break. That moved the upload epoch and dropped the revisions, so every token had expired, and a client that has made two attempts with an expired token gives up.

**What was weighed.** The old tokens cannot be accepted. The entry that was cut may have held a fence, and a stray copy of a call that was given up would take effect after later ones. Nor may a client renew on `expired_token`, which can mean that its receipt is gone. But a break keeps the receipts, so the catalog can tell.

**Fix.** A break is a fence of every key, and takes no time. `Revisions` keeps its marks, and notes from which epoch to which the break jumped. An older token is aged as if there had been no jump. If it is still young, its call finds its receipt or is refused as fenced: a client that still waits takes the fresh token, and a stray copy ends there. The fresh token is as old as the one that it replaces, so no call outlives its receipt. A restore has other receipts than the cluster that gave the token out, so its tokens still expire.

**Test.** `BreaksTest.aWriteThatWasUnderWayAtABreakIsSentAgain`, which was expected to fail with that message. Two more there cover several breaks in a token's life, and a token from the lost part of the log.

**Cost.** One more round trip for each call under way, and a few numbers in the snapshot for ten minutes.
