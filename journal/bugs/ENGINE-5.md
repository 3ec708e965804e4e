# ENGINE-5: a restarted engine loaded damaged files unchecked

**Found by** a model that tested clients and connectors.

**How it showed.** One bit flipped in a loaded file on a node's disk. After the engine's next restart, the same version summed to 923 on that node and to 123 on another, both with 200. If the file was gone instead, the engine was restarted for ever, and all its collections got 503.

**Cause.** Only the first load checked a file. A restart repeated the loads as they were.

**Fix.** Each repeated load first checks its file, and fetches it again if it is bad or gone. If the store fails too, that is tried again each second, and only the views that have the file wait.

**Tests.** `OwnEngineTest.aFileThatIsDamagedOrGoneWhenItRestartsIsFetchedAgain`. Without the fix both nodes answered 876541 for 876540, and with the file gone they answered 503 for three minutes. `SupervisedEngineTest.aFileThatCannotBeMendedYetHoldsUpOnlyItsOwnViews` came with the fix.

**Cost.** A restart reads each file once more, on four threads.
