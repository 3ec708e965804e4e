# Coordinators that restarted at each other's addresses never met again

**Found by** a model that tried public reports about Kubernetes.

**How it showed.** Three coordinators came back at each other's IP addresses while DNS lagged by 5 s. No write was saved in 150 s.

**Cause.** A connection was kept under the name that it was dialled by, whoever had answered. It was healthy, so the name was never looked up again. Links to nodes and workers had the same fault.

**Fix.** A hello names the address that its sender advertises, and the one that it meant to dial. If they differ, both sides end the connection before it carries anything. Comparing ids would have needed every caller to pass one, and the directory of workers has only addresses.

An address that a user typed may be another name for a coordinator, so it cannot be compared until the members are known. Until then it is dialled again, unless a coordinator of the caller's own cluster has answered. The short-lived commands know no cluster, and take whoever answers. So `backup` refuses coordinators if its store has only other clusters' marks, as `restore` does. It used to notice only by a missing file, and so backed up a stranger that had none (`BackupTest.aStrangerAtTheCoordinatorsAddressIsNotBackedUpThoughItNeedsNoFile`).

**Test.** `WrongAnswererTest`, for the three pools and for a link to a coordinator that reaches a node, another member or another cluster. On real processes, a write was saved 2.7 s after DNS was right.

**Cost.** Every coordinator must spell `--members` alike, as the manual already asked.
