# CELL-27: Adding or removing a cell shut an idle client out

**Found by** a model that tested the clients behind a balancer. Rank 2.

**How it showed.** A client's last reply came from the cell east, which was then stopped and forgotten. Every node answered it 421 from then on. So did a new cell, to a client whose last reply came before there were any.

**Cause.** Two cells' names had only the later cells' origins in common, and a lone first cell has none.

**Fix.** Every cell's name also has the first cell's number.

**A regression.** A model that tested this fix found that a restored first cell took calls for the cluster that it replaced, whose number was still in its list. Only later cells now take that number from the list. `aRestoredFirstCellDoesNotGoByTheNumberInItsBackupsList` failed before that.

**Test.** `ClusterNameTest.aNameOutlastsTheComingAndGoingOfCells`, which failed before.
