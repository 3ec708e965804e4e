# PYTHON-1: an error in a worker hung `multiprocessing.Pool`

**Found by** a model that tested the Python client with forked processes.

**How it showed.** One worker's write was refused, and `map` never returned.

**Cause.** An exception is unpickled from its `args`, which held only the message. The pool's thread for results died of that.

**Fix.** Both error classes say how they are pickled.

**Cost.** None.

**Test.** `test_errors_cross_from_one_process_to_another`.
