# SHARE-3: One collection's waiting calls refused everybody's rollbacks

**Found by** a model that tested limits and floods.

**How it showed.** 400 connections repeated one `PUT` of a draft that had to wait. Another tenant's drafts, checkpoints and rollbacks got 429.

**Cause.** The 256 places for waiting calls had no shares.

**Fix.** A collection holds no more places than stay free. Its first call is always taken, so that a flood through many collections stops nobody either.

**Cost.** One more call for each collection can wait, for 2.5 s.

**Tests.** `HeapSharesTest.callsThatWaitForDraftsLeaveAPlaceForEveryOtherCollection`.
