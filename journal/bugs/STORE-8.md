# Two clusters on one store deleted each other's files once a live claim was deleted

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** Status tells an operator to delete the claim of a cluster that is gone. If it was not, the sweep took its files for abandoned uploads.

**Cause.** The claim was written once, and was all that told of another cluster.

**Fix.** A worker renews a deleted claim within 3 s, and the sweep also goes by the marks in `stores/`, which no message asks anyone to delete. A restore that finds another's mark waits two periods for its claim to come back, and then removes the mark, which shuts that cluster out. See [the design](../recorded-identity.md).

**Test.** `StoreClaimTest.theFilesOfAClusterWhoseClaimWasDeletedAreNotSwept`, which found the files gone when only claims counted, and `aClaimThatIsDeletedInErrorComesBack`, which timed out. `BackupTest.intoTheOldStoreItCopiesOnlyWhatIsMissing` checks the shutting out.

**Cost.** Two listings every 3 s for each worker. A restore into a used store takes 6 s longer. A live cluster whose workers were all down during those seconds used to be taken for gone. `Succession` now also requires its coordinators to be stopped, so what is left is [`--assume-stopped`](STORE-35.md).

A second model tried it again on today's code, by reading. It found nothing left but STORE-35's limit, which has its own test.
