# STORE-37: a replacement with a slow clock took the service's clients, and gave them lower versions

**Found by** a model that had not written [the rule](../a-restore-is-a-copy.md), by reading, and then in a unit test.

**How it showed.** A majority of the old coordinators restarted after the backup, so their numbers jumped to the time of day. `restore --replace --old-store` then ran where both the command's clock and the new coordinators' were behind that restart. It inherited the identity, with versions below those that clients had seen.

**Cause.** The clock was compared with the restores that the old store shows, and not with the jumps of the backup's own cluster.

**Fix.** It is compared with the last jump in the old store's archive, whoever made it. That replaces the check of each heir's catalog.

**What is left.** A jump that the archive lacks cannot be seen, so the manual still asks for a check of the clocks.

**Test.** `ReplacementTest.soIsOneThatIsBehindARestartOfTheOldClusterSinceItsBackup` fails without the fix.
