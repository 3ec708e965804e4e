# A query that crashed the engine got a sound file refused

**Found by** a model that tested the clients and connectors, while 0.5.0 was being made.

**How it showed.** One such query came while another collection's seal was loading. That seal was served after 66 s, and status blamed its file.

**Cause.** [ENGINE-14](ENGINE-14.md)'s fix kept a suspect load apart from loads, and a suspect query from searches. The two ran together, and each was taken to have been alone.

**Fix.** A suspect file also has no search, and no suspect merge, beside it.

**Test.** `ProcessEngineTest`. Without the fix the second load ended with "exited with status 5".

**Cost.** After an end, that node's engine takes no search while a file that it was loading is tried again.
