# Floods of large pages take a node past its allowance

**Found by** a model that tested requests of unusual shapes.

**How it showed.** 200 readers of large pages or facets took a node to 681 MiB beside its budget, against 650, in about one run of three.

**Cause.** See [the collectors](../collectors.md). Garbage is not charged, and nothing else bounds the heap's growth.

**Open.** No fix has been tried.

**Test.** `FloodTest.largePagesAndFacetsKeepANodeWithinItsAllowance`, expected to fail in some runs. Its first run, on an overloaded machine and without the optimising compiler, took 783 MiB.
