# LOG-15: a break fails the writes that are under way

**Found by** a model that tested the fix of [LOG-3](LOG-3.md), on real processes.

**How it showed.** A lone coordinator started on a log whose end looked as after a power cut. All three writes under way failed with "the cluster can no longer tell whether an earlier attempt was saved". Nothing was lost.

**Cause.** An end that may have been a whole entry causes a break. That moves the upload epoch, so every token has expired, and a client that has made two attempts with an expired token gives up.

**Open.** The coordinator must refuse those tokens. The entry that it cut may have held a receipt or a fence, and a break drops the revisions that tokens are checked against. A stray copy of a call that was settled long ago could otherwise take effect after later ones. And a client must not renew on `expired_token`, which may mean that its receipt is gone.

But an unknown outcome is not the only safe answer. A break keeps the receipts, so a client that still waits could go on with a new token, if the catalog could tell it that its token was young at the break and its collection is the same. That needs the epoch and the revisions from before the break, which the catalog does not keep. No fix has been tried.

**Test.** `BreaksTest.aWriteThatWasUnderWayAtABreakIsSentAgain`, expected to fail.
