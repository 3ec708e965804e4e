# A pinned cursor got 410 while its pin was still good

**Found by** a model that read the code, while 0.5.0 was being made.

**How it showed.** By reading. Since [CALL-8](CALL-8.md), a node that could not reach a pin's node answered 410 unless that was listed as up. A node is not up to a new leader that has yet to hear it, nor after 1.5 s of silence, and its pins last in both cases.

**Cause.** *Up* is not the test by which pins end.

**Fix.** The planner is asked whether the node's pins are void: it is forgotten, or has been silent for 20 s.

**Test.** `VoidPinsTest`, in which such a node is not up and keeps its pins. With the planner answering by *up*, as before, it got "Expecting value to be false but was true" for a node that a new leader had yet to hear. It was not shown on processes.

**Cost.** The reader of a stopped node gets 503 for 20 s before its 410.
