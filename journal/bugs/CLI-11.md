# After a 401, import said that saved rows were not

**Found by** a model that tested clients, the command line and engines.

**How it showed.** A batch was saved, its reply was lost, and the retry got 401. `import` said that nothing was saved.

**Cause.** The importer takes a final error to mean that no attempt took effect, and the client passed the 401 on as final.

**Fix.** That of [CLIENT-10](CLIENT-10.md). The error is now retryable, so the importer lists the batch as unsure.

**Test.** `ChecksWhatItHearsTest.aRefusalOfOneAttemptDoesNotSpeakForAnEarlierOne` got `UNAUTHENTICATED` without the fix.

**Cost.** None.
