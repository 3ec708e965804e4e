# 0.4.0's Java client could not read status while a write was slow

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** With a store that took 7 s, `status` failed with "the reply is not Tidemark's JSON", and so did 0.4.0's `import`.

**Cause.** [SHOW-2](SHOW-2.md) added two kinds of problem, and that client reads `kind` as a closed list.

**Fix.** In JSON the two are the `subkind` of a `warning`. A subkind is text, so later ones break no reader. Metrics, alerts and the console keep the two names. No other closed list in status has grown.

**Test.** `ProblemJsonTest`. Without the fix, `"writes_failing"` matched no kind of 0.4.0.

**Cost.** A script must read `subkind` to tell them from other warnings.
