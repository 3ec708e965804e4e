# TAIL-8: A full node never served the seal that overtook its tail

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** An import of writes of 100 KB filled a node, and the last of them were acknowledged and never served.

**Cause.** The base with that seal built the overtaken entries again, beside the parts that the node already had.

**Fix.** The base takes those parts over, and they do not count as patched rows, which are charged twice. Writers wait once they are far ahead of the flushes (`TailOutageTest`).
