# CALL-24: a listing of `saved` lacked a write that had been acknowledged

**Found by** a model that read the code of listings and aimed at it on real processes.

**How it showed.** `GET …/versions/saved` was asked right after a small write's reply. It lacked that write 62 times of 100.

**Cause.** Like a listing of `current`, it waited for a flush of the entries that were in service, and the newest was not yet.

**Fix.** It asks for, and waits for, a flush of all that were saved before the call (`ListingTest`).
