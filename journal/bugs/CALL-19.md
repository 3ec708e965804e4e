# CALL-19: a write overtook the fence of the one before it

**Found by** a model that read the fix of [CALL-16](CALL-16.md), as a lead. A model that tested the clients then showed it with a node that was cut off from the coordinator, as CALL-20.

**How it showed.** The store took 0.7 s, and a node's messages to the coordinator 1.3 s. A caller hung up on a large write, and sent a newer row to the same node. That was saved at once, and the first write over it, before its fence came. On 0.4.0 it happened four times of four.

**Cause.** A node held a collection's calls back only once a fence had failed.

**Fix.** A call waits for the fences of its collection that were under way when it came, and is refused if one fails. It does not wait for later ones, so callers that keep hanging up starve nobody. The same script then lost no write of four.

To refuse such a call at once was weighed. Clients hang up on their hedges, so plain writes would get 503 beside them.

**Test.** `OwedFencesTest.aCallWaitsForTheFencesThatAreUnderWayButNotForLaterOnes` and the case after it. Without the fix both saw their call passed on at once.

**Cost.** After a hang-up, that node's next changes of the collection wait for one entry of the log, or for as long as the coordinators are out of its reach, up to about 10 s.
