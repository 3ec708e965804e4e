# LOAD-7: a rolling restart left 1.1% of searches unanswered

**Traced to the machine, and not changed. Found by** [`bench prices`](../rolling-restart.md#figures), with all its processes on one machine.

**Trace.** Nine nodes in three zones, with three coordinators and two workers, were restarted on eight cores that other work shared. They used only the JVM's first compiler. Each row is one run, and no answer was wrong.

| searches and writes a second | unanswered |
| --- | --- |
| 400 and 300 | 1,057 of about 48,000 |
| the same, at a quieter time | 15 of 67,653 |
| 120 and 90 | none of about 12,000 |

In the first we sampled the cores every four seconds. They had 1.6 to 3 idle while the coordinators restarted, and no search failed. All failures came in the half minute around the first zone's restart, with 0.1 to 0.6 idle. The searches that failed had met `overloaded` or a timeout, or the stopped copy's closed port.

**Cause.** The JVMs that start take the cores of the nodes that are left, as had been guessed. `restart` asks whether those nodes can take the load by the cores that each says it has, and nodes on one machine all count the same cores. The nodes shed what they could not answer, and no search failed after that half minute.

**What is left.** We found no fault in the order of the steps, the drain or readiness. Nobody has timed a restart on separate machines.
