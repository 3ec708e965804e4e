# PYTHON-2: a child that was forked during a first call could not connect

**Found by** a model that tested the Python client with forked processes.

**How it showed.** A thread made the program's first call while workers were forked. Some workers then failed every call.

**Cause.** Python imports `encodings.idna` at the first connection, and a child inherited that import half done.

**Fix.** The codec is loaded with the client.

**Cost.** None.

**Test.** `test_calls_import_nothing_that_a_fork_could_leave_half_loaded` fails if a call imports any module.
