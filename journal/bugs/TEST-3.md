# TEST-3: some tests can hardly fail

**Found by** a model that read the tests. All three are **open**.

- `RecreatedCollectionTest.aSpareCopyInAPausedWorker` and its twin in `FinalRepliesTest` pass without their guards. The node may call its spare copy off before the worker wakes.
- `ShopAnswer` has no upper bound for the total of a loosened search.
- `Convergence` gives every tail 660 s to be flushed. It has no rule of its own for one that is due sooner.
