# A stopped import overwrote a later write

**Found by** a model that tested clients, the command line and engines.

**How it showed.** With a slow store, `import` and `segment submit` were stopped with Ctrl-C. A later write was confirmed, and the stopped command's batch then overwrote it. The same happened with the batch held in a proxy.

**Cause.** The command fenced nothing at a signal, and a node fenced on a hang-up only if the call had no token.

**Fix.** Both. A node fences [the one request](../stopping-one-request.md) that it stops waiting for, which also covers `kill -9` and older clients. Every command, as its process ends, has its clients stop renewing tokens and fence the calls under way (`WayOut`), which also covers a proxy.

**Test.** `ForwardedWriteTest.aNodeFencesWhatItStopsWaitingForWithATokenOrWithout` had the steps `["send 1.1", "TIMEOUT"]` without the fix. `StoppedCommandTest` saw no fence.

**Cost.** A log entry for each request that is abandoned, a hedge that lost included. A stopped command ends up to 3 s later. Tokens on the wire carry one more number.
