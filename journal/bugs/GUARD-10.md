# A restore wrote rows that every local user could read

**Found by** a model that tested the fixes to the store, cells and tokens.

**How it showed.** Under umask 022, `restore` made folders 755 and files 644 in a directory store.

**Cause.** The fix of [GUARD-6](GUARD-6.md) left `restore` and `segment` out of the commands whose umask the launcher sets.

**Fix.** It sets it for them too.

**Test.** `deploy/check-release` has each such command make a file, and checks its mode. With the earlier launcher those of `restore` and `segment` were 644.

**Cost.** A pipeline that shares a directory store with another user needs `umask 007`.
