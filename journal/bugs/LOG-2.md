# LOG-2: a lone coordinator with a sound disk never started again after a kill

**Found by** a model that tested backups, upgrades and cells, on real processes.

**How it showed.** After concurrent small writes or a restore, and then `kill -9`, every start ended with "could not open the log".

**Cause.** Ratis fills a log file with zeros ahead of its writes, and trims them only when it closes the file. After an entry of over 1 MiB, its reader loses its place in a long run of those zeros, and reports damage. Larger groups forgave damage, and a group of one did not.

**Fix.** [Opening a directory](../opening-a-directory.md) rewrites the file without its padding before Ratis reads it.

**Test.** `OpeningTest.aLoneMemberStartsAfterAKillThatFollowsALargeEntry`. Without the fix: `could not open the log in ...: Failed to initRaftLog`.

**Cost.** A start reads the log and the snapshot once more, and rewrites up to two files of about 4 MiB.
