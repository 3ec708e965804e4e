# TAIL-6: A listing lacked saved writes

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** With no worker, `versions/saved/pieces` answered 200 without the newest writes.

**Cause.** It stopped waiting for the flush after 2.5 s, and answered anyway.

**Fix.** It gets a retryable error (`TailOutageTest`).
