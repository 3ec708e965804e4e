# A saved batch's lost index could wait for good

**Found by** a model that reviewed the planner with scripted nodes, and shown on real processes by one that tested memory, hangs and crashes.

**How it showed.** The store damaged a batch's index while another collection waited for room. Under frequent small writes the batch was served 5 s late, or never.

**Cause.** A stalled seal gives its room to whoever waits, once its loss is 2 s old. Its nodes then stop reporting the loss, and the planner forgot it. The rebuild is queued only at a tick, so any pass that came first lost it.

**Fix.** The planner remembers such an index, as it does one that a worker has missed, until no waiting change has it. [The earlier proposal](../headroom.md#the-last-runs) was to keep the room until the rebuild has started. With no worker running, that would hold up the neighbour for good.

**Test.** `LossesTest.howeverManyPassesComeBetweenTwoTicks` saw no rebuild in 12 s without the fix.

**Cost.** An index that turns up again after those 2 s may be rebuilt all the same.
