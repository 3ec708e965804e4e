# An empty reply completed an upload

**Found by** a model that tested uploads in parts against a stand-in for S3.

**Cause.** S3 sends the 200 of `CompleteMultipartUpload` before it knows the outcome. A reply that ended there counted as success, although no file was made.

**Fix.** Without an ETag in the reply, the file must be found with a `HEAD`.

**Test.** `S3FailureTest.anEmptyReplyDoesNotCompleteAnUpload`.
