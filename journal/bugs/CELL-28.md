# CELL-28: A late report stopped a collection that had moved

**Found by** a model that added faults to `MovedNameTest`, for [TEST-4](TEST-4.md). It was shown on real planners, and not on real processes.

**How it showed.** A report of the cell east was delayed while a collection moved from there to west. It then was the first that a new leader of the first cell heard from east. Calls got "cells west and east each have a collection shop, so neither serves it", with the advice to drop one. By reading, east's next reports end that, and nothing is lost.

**Cause.** Each planner compares a cell's names with the directory once, and took the first report for that, however old it was.

**Fix.** A known cell's names make a clash only if its report has heard of the latest move or sweep, which is `Cells.homesFrom`. The planner keeps asking until it has such a report.

**Cost.** A true clash that release 0.4.0 left may be found one report later.

**Test.** `MovedNameTest.aReportFromBeforeAMoveStopsNoCollection`, which failed before. So did the seeded test, within 600 seeds.
