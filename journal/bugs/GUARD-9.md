# A token file's owner could not revoke, if root had made the file

**Found by** a model that tested the fixes to the store, cells and tokens.

**How it showed.** Root issued the first token and gave the file to the service's user, whose `token revoke` then failed with "permission denied: tokens.json.lock".

**Cause.** The fix of [GUARD-1](GUARD-1.md) left its lock file behind, and that of [GUARD-6](GUARD-6.md) made it root's alone.

**Fix.** A command deletes the lock before it lets go. One that waited may then hold a file that has no name, so it locks whatever has the name until that is a file that it holds. A lock that all may write was considered, but any local user could then hold up a revocation.

**Test.** `TokenFileTest.aCommandLeavesNothingBesideTheFile`, which without the fix found `tokens.json.lock`. By hand, 40 commands, 10 processes at a time, all took effect.

**Cost.** None. If root's command is killed before the file changes hands, its lock stays until root deletes it or runs another.
