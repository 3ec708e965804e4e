# RESTORE-10: uploads in parts were given up too early, or left their parts

**Found by** a model that compared the code with S3's documentation and its SDK's source.

**How it showed.** A backup failed when S3 took 150 s to join a file's parts, though it sent white space all the while. An upload whose completion got 409 or 412 was never aborted.

**Cause.** Every attempt had a fixed time. No failed completion was aborted, since it might still be under way.

**Fix.** An attempt does not hang while bytes of its reply arrive. An upload is aborted once every request to complete it has been refused. After a 409 another is begun, up to three in all.

**Cost.** None.

**Tests.** `HedgerTest.anAttemptThatMakesProgressIsNotTakenToHang`, and in `S3FailureTest`, `whiteSpaceInTheReplyToACompleteCountsAsProgress` and `anUploadThatIsRefusedAtItsEndLeavesItsFileAndNoParts`.
