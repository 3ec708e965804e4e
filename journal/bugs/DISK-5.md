# DISK-5: a sleeper's rewrite replaced its inputs unopened

**Found by** a model that read the code at 367849ef. It was not shown on real processes.

**How it showed.** A worker vouched for a hundred zero bytes as a segment, since their checksum was right.

**Cause.** A node's load is what finds an output that was built wrongly, while its inputs still exist. For a sleeper, a worker stood in for that load, and only compared checksums.

**Fix.** The worker has the engine open each object from the store. An output that does not open is discarded, and built again. An own engine's changes [always wait for that engine](OWN-4.md).

**Cost.** The worker keeps large objects on its disk while it opens them.

**Test.** `JobTest.anOutputIsVerifiedOnlyIfTheEngineOpensIt`.
