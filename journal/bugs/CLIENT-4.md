# After a fork, Python searches got each other's answers

**Found by** a model that tested clients, the command line and engines.

**How it showed.** A client that had made a call was used by a `multiprocessing.Pool`, and searches returned other searches' rows.

**Cause.** The children shared their parent's idle sockets.

**Fix.** Connections, locks and retry budgets belong to a process id, and a child makes its own. A check of the id also sees a fork that was made from C, which `os.register_at_fork` need not. The other two runtimes do not fork.

**Test.** `test_a_forked_child_has_connections_of_its_own`. Without the fix both came from one port: "41500 == 41500".

**Cost.** None.
