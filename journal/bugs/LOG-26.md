# LOG-26: an attendance could be logged in a later term than it was judged in

**Found by** a model that reviewed the coordinators' log, as a lead. It was shown in one process with the order forced, and never on a running cluster.

**How it showed.** A leader was deposed and elected again between judging who is absent and appending that. The entry was logged. Had another leader marked a member absent meanwhile, the entry would have made it present at once, while others still vouched that nothing could be promised to it.

**Cause.** A batch names the catalog's position, and is rejected anywhere else. An attendance named nothing, and holds as soon as it is in a log.

**Fix.** It is appended only in the term in which it was judged. That is checked under the lock that Ratis changes its term under.

**Test.** `AbsenceTest.anAttendanceThatWasJudgedInAnEarlierTermIsNotLogged`. Without the check: `[logged] Expecting value to be false but was true`.

**Cost.** None.
