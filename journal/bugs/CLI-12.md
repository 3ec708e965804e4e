# Ctrl-C did not end `import --replace` while the cluster was away

**Found by** a model that tested the clients, the command line and engines.

**How it showed.** It still ran a minute after the signal.

**Cause.** The signal's handler discarded the draft through the client for batches, which retries for five minutes.

**Fix.** It uses the client for other calls, which gives up after `--timeout`, by default 10 s. The next import discards a draft that is left.

**Test.** `StoppedReplaceTest`, which allows two minutes. With the fix taken out: `[before a batch's patience ends] Expecting value to be true but was false`.

**Cost.** None.
