# A revoked token went on working when two token commands overlapped

**Found by** a model that tested tokens, TLS and bad input.

**How it showed.** Two `token revoke` commands on one file, as under `xargs -P`, both exited 0, and one of the two tokens still worked.

**Cause.** Each command read the file, changed its list and wrote it back, with no lock. Both also used one temporary name, so one could rename the other's half-written file.

**Fix.** `TokenFile.edit` holds a lock from the read to the rename. The lock is a file beside the real path, since the token file itself is a new file after each edit, and two paths may lead to it. The other users of `DurableFiles.replace` already hold their directory's lock.

**Test.** `TokenFileTest.commandsThatOverlapAllTakeEffect`. Without the fix it failed on its first check, that all 32 commands succeed.

**Cost.** An empty `.lock` file is beside the token file while a command runs. At first it stayed, which caused [GUARD-9](GUARD-9.md). The format is unchanged.
