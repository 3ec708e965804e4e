# OWN-9: a withdrawn seal got 200 when it was sent again

**Found by** a model that tested the fix of [OWN-2](OWN-2.md).

**How it showed.** The reply had the withdrawn change's number, and nothing was served. A keyless seal that only removed a segment left that segment served for good.

**Cause.** The seal's receipt outlived its withdrawal.

**Fix.** A withdrawal leaves a receipt for its seal's number, and a repeat of that seal gets 409. It is not saved again, since it may be a late twin of the first attempt. The previous release stores this receipt like a file's, so it needs no feature level.

**Cost.** One receipt for each withdrawal. A keyless seal without files needs a key when it is sent again.

**Test.** `RefusedFilesTest.theRepeatOfAWithdrawnSealIsNotToldThatItIsSaved`.
