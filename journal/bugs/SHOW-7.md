# SHOW-7: a failed sweep was reported long after later ones had succeeded

**Found by** a model that tested the operator's tools, on real processes.

**How it showed.** The store was away for 8 s. 40 s after a later sweep had succeeded, status still said that the last one failed. An unreadable file also hid that other files were lost.

**Cause.** The scrub kept one finding of any kind for 15 minutes. No success cleared it, and each report replaced the last.

**Fix.** The planner keeps the last sweep's outcome. The worker could not, since the next sweep may be another's. The scrub keeps a finding for each kind and collection, and quotes the five most serious. `TidemarkWarning` now reads the list of problems, which has both.

**Test.** `JobsTest.aFailedSweepIsAProblemUntilTheNextSucceeds`. With no clearing: `Expecting empty but was: [Problem[kind=WARNING`. `ScrubRoundsTest.aFileThatCannotBeReadIsReportedAndStopsNothing` now also waits for the lost objects' warning. The tester's script passes.

**Cost.** A failed sweep is no longer in `warnings` or `tidemark_cluster_warnings`, only among the problems.
