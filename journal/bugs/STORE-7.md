# A restore's numbers rest on a clock

**Found by** a model that tested backups, upgrades and cells.

**How it showed.** A restore from a machine whose clock was behind an earlier restore's used numbers again.

**Cause.** The numbers resume at the time of day, and nothing recorded an earlier restore's.

**Fix.** A restore notes its numbers in the store and in the backup, and is refused if its clock is behind any such note, or behind the list of cells. The leading coordinator takes the later of that clock and its own. A later cell's restore is also refused by the first cell if it is not above the last.

To leap past the note was weighed. It would put the numbers ahead of the time of day, so a third restore that saw no note would go backwards even with a right clock. An operator can always set a clock.

A restore of a first cell also asks the other cells, whose lists are numbered from any restore that they have seen. `BackupTest.orByTheListOfACellThatHasSeenIt` shows it.

**The limit.** A restore from another or a read-only copy of the backup, into a new store, with no cell that has seen the earlier one. No fix is possible there. Its inputs are the backup, an empty cluster and two clocks. With those clocks set back, they are exactly the inputs of an earlier restore, so it draws its numbers just as that one did, and is no likelier to come out above it than below. Random numbers would make a repeat unlikely, but versions must also rise. To refuse is to refuse every restore. A note also gives only where the earlier numbers began: a clock that is behind, but has just passed that moment, is not found out. At 1,000 changes a second to one collection, that is the first hundredth of the time between the two restores.

**Test.** `BackupTest.aClockThatIsBehindAnEarlierRestoreIsFoundOutByWhatTheyShare` has the case that was expected to fail. The limit's is `numbersRiseEvenIfEveryClockIsBehindAnEarlierRestoreThatLeftNoTrace`.

**Cost.** A restore writes two small files into the backup's directory, if it can. After one whose clock was ahead, its notes must be deleted.

## The argument, checked

A model that had not written it checked it for 0.6.0. **It stands**, and [the manual](../../docs/backup.md#after-a-restore) states the limit. Two restores that share nothing can be ordered only by time.

The argument counts two clocks, and the nodes and the store have more. Asking them would make the fault rarer without removing it, and one that is far ahead would put the numbers out of every later restore's reach. The clients know the earlier numbers, but only once the restore is done. Those that send `min_version` get `behind` until the new numbers pass theirs.

Its last figure grows with the rate. At 60,000 changes a second to one collection, a clock must be behind by only two fifths of the time between the two restores.

Another model checked it again, with the archive in mind. The earlier restore's archive is in the other store, and the new nodes and workers are empty, so the two restores still share nothing.

## In 0.7.0

**Fixed**, by changing what is promised to whom. Two restores that share nothing still cannot be ordered, but they are now different services, and no client that names its cluster passes from one to the other. [A restore is a copy unless told to replace](../a-restore-is-a-copy.md), and inherits an identity only through the old store or a surviving cell, both of which show the earlier numbers. The notes in the backup are gone. `ReplacementTest.restoresThatShareNothingAreDifferentServices` takes the place of the expected failure. A caller that sends no `Tidemark-Cluster` header is not protected.
