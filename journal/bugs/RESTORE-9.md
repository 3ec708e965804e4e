# RESTORE-9: a listing without a body counted as "no files"

**Found by** a model that compared the code with S3's documentation and its SDK's source.

**How it showed.** One listing's connection closed after its status line. `restore --archive` exited 0 with none of 100 rows.

**Cause.** The SDK reads an empty 200 as a page with no keys and no successor. The archive's reader, its pruning and the store's claims all take absence for proof.

**Fix.**

- A page must say whether it is the last, and name the next if it is not. Any other is a failed attempt.
- Every empty page of the store is asked for a second time.
- Pruning acts only on a listing that has the leader's own snapshot.

**Cost.** An empty listing takes two requests.

**Tests.** `S3FailureTest.aPageThatDoesNotSayWhereTheListingEndsIsAFailure` and `oneEmptyListingIsNotBelieved`, and `ArchiveTest.aListingThatLacksTheLeadersOwnSnapshotReleasesNoFileOfTheHistory`. Each fails without its part.
