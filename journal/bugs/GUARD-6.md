# A missing or emptied token file kept the old tokens for good

**Found by** a model that tested tokens, TLS and bad input.

**How it showed.** An operator who emptied or deleted the token file to lock everybody out locked out nobody. Also, every local user could read data directories and the token file.

**Cause.** `Tokens.reload` took a missing or malformed file for an edit that was half done, with no end to that guess. Nothing set a umask.

**Fix.** A file that cannot be used, for any reason, admits nobody. A grace period was considered and left out: it is a time in which a revocation fails. The launcher sets `umask 077` for the commands that store rows or tokens, unless the mask already keeps others out. `restore` and `segment` were left out at first, and a model that tested the fix found restored files open to all.

**Test.** `TokenFileTest.aFileThatIsMissingOrMalformedAdmitsNobodyUntilItIsMended`. Without the fix all five cases waited 30 s in vain for the node to lock. `deploy/check-release` checks the mode of a token file that the launcher made.

**Cost.** A node that reads the file while it is being overwritten in place answers 503 until its next read, a second later.
