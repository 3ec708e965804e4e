# LOG-5: an entry that was never synced was acknowledged after a kill

**Found by** a model that tested the log and the store, on a file system image whose power it cut.

**How it showed.** A coordinator was killed between writing an entry and syncing it. It started again, and the client's retry got 200. A power cut then lost the entry and ruined the log.

**Cause.** Ratis takes whatever it reads at a start as synced, though it may be in the page cache alone. It also never syncs the name of a new log file, which nobody had seen do harm.

**Fix.** [Opening a directory](../opening-a-directory.md) syncs all that it keeps. The folder is synced before the first entry in each new file is confirmed.

**Test.** `OpeningTest.entriesAndNewNamesAreSyncedBeforeAnyIsConfirmed`, which watches the syncs with the JDK's flight recorder. Without the fix, the log file was not among those synced at the start.

**Cost.** One more sync for each log file of 4 MiB, and two look-ups of a name for each sync of the log.
