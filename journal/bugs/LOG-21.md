# LOG-21: a lone coordinator on an old copy of its directory used numbers twice

**Partly open.** **Found by** a model that tested the operator's tools, on real processes.

**How it showed.** A coordinator refused a damaged log, and said to put the files back. The copy that was put back lacked three writes. It started without a word, and two nodes then answered one version with different rows.

**Cause.** The mark that shows a loss is in the same directory, and went back with it. `accept-loss` did nothing where no damage was seen.

**Fix.** Until its first report, a node has been told nothing by this process. If it knows a version or a term past the catalog that the process began with, the coordinator marks its directory and stops. It stops, and does not jump on its own, because the right disk may only be unmounted. And `accept-loss` now always makes numbers jump.

**Still open.** If every node has restarted, or until the first one reports, nothing shows the loss. A small write is saved in the log alone, so no other place holds a trace of it. Jumping at every start would close that, but each jump ends the sweep of all older files, and a cluster that restarts would never free what it had abandoned.

**Tests.** `OldCopyTest`, whose third case is expected to fail. That case is the first one's set-up with no node to tell, and shows what happened before the fix.

**Cost.** None on a sound directory.
