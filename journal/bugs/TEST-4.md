# TEST-4: Sleepers, the archive and moving names met no faults under a judge

**Found by** a model that read the tests.

| gap | now |
| --- | --- |
| Chaos had no on-demand collections. | `tidemark chaos --on-demand` adds eight, which together need a quarter more than the free memory. They are written asleep, woken at random, and judged by every rule but `outage`, since a wake needs the coordinators. A run in which none falls asleep again fails. |
| Chaos never read the archive. | The fault `lost_coordinators` ends a run with one cell. Once status shows no lag, every coordinator's disk is wiped and the archive is restored. The audit must then find every acknowledged batch, command and publish. |
| The simulator had no restore that processes survive, and no replay against snapshots. | Both had been added, in fd087835 and 1b4fe1e3. |
| No test moved names under faults. | `MovedNameTest` already had late, repeated and fenced calls. Two new cases also kill leaders before and after a commit, deliver the cells' reports and requests late and twice, and send creates to a home that they were given long before. Only a name's home may have its collection. |

**What they found.** [CELL-28](CELL-28.md), at a seed past the 40 that the suite runs. After its fix, 600 seeds of each new case passed. Both cases fail when a cell takes a create with an outdated home, which the four older ones do not notice.

Two runs of chaos with both additions kept every promise. They had 27 faults, 154 wakes and two restores. `SleepersAndRestoresTest` shows that the judge fails doctored histories.

**Not covered.** The suite's own chaos runs keep their workloads, so they have neither addition: the shorter run took over three minutes on a busy machine. Chaos restores only an archive that has caught up, and writes nothing afterwards. `bench prices --fault wipe:coordinators` does both under load. Sleepers get no drafts or ordered compactions in chaos.
