# A backup to an S3 URL went into a local folder

**Found by** a model that tested the operator's tools.

**How it showed.** `tidemark backup s3://bucket/backups` exited 0, and the files were in `./s3:/bucket/backups`.

**Cause.** Any string was taken for a path.

**Fix.** `backup` and `restore` refuse a URL.

**Test.** `RestoreChecksTest.aBackupToAUrlIsRefused`. Without the check, the command went on to call the coordinators.

**Cost.** None.
