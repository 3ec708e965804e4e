# TAIL-15: A tail could not be built just after a field was added

**Found by** a model that tested drafts and patches on real processes, in the nodes' logs.

**How it showed.** Nodes logged that a slice could not be opened, since the collection had no such field. No answer was wrong.

**Cause.** Parts of a tail were joined under the definition of the oldest, which lacked the field that the newest named.

**Fix.** They are joined under that of the newest (`TailPartsTest`). A node could also get such entries before it heard that the base with the field was current, and built them on the old one. It now builds no unserved entry on a base that lacks a field of another (`LocalTailTest`).
