# IMPORT-5: an import gave up after 5 s, whatever its `--timeout`

**Found by** a model that paused a node during a piped import.

**How it showed.** `import --timeout 120` exited 1 after 5.7 s, with part of its input saved.

**Cause.** The look-up of stored values was one search, and a search ends at its own timeout.

**Fix.** The look-up is repeated until `--timeout` has passed.

**Cost.** None.

**Test.** `ImportErasureTest.aLookUpOutlastsTheTimeoutOfOneSearch`.
