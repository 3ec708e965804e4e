# ENGINE-21: a seal that crashed the engine at `open` did so as long as seals came

**Found by** a model that tested the fix of [ENGINE-16](ENGINE-16.md), which had missed it.

**How it showed.** With a sound seal every 2 s behind the bad one, two nodes' engines ended 59 times in 45 s.

**Cause.** An open was known by the list of its new objects. Each later seal made that a new list, which was neither suspect nor refused.

**Fix.** An open counts as a repeat of any earlier one whose new objects it all has. A verdict on each object was weighed: it would refuse a sound compaction that was opened with a bad one, which [the planner tries apart](ENGINE-15.md).

**Test.** `SuspectsTest.anOpenThatLaterSealsHaveJoinedIsTheSameCall`. Without the fix the longer list was no suspect. The tester's script then counted two ends in 30 s.

**Cost.** Each open looks through the node's suspects, of which there are at most 4,096, and as a rule none.
