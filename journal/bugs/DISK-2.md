# DISK-2: a loaded file that went bad gave wrong answers for good

**Found by** a model that tested 367849ef against other systems' public bug reports.

**How it showed.** After one flipped bit, a node gave wrong totals, and status had no problem.

**Cause.** Searches read mapped files, whose pages a disk can change at any time.

**First fix, in 0.6.0.** A thread read all loaded files at 128 MiB/s, and a bad one was loaded again. Answers were still wrong until it reached that file: for 5 s, and about 8 s for each GiB loaded. A delete by filter could make such an answer last ([DISK-6](DISK-6.md)).

**Fix.** A node searches [only copies in memory](../copies-in-memory.md), which it has checked. That entry has the options and the cost.

**Test.** `DamagedFilesTest` damages, zeroes, cuts and deletes the loaded files, takes the objects from the store too, and requires the right answer at once. Its predecessor accepted a refusal, and raced with the verifier, so it passed with or without the bug. `ProcessEngineTest` and `EngineFilesTest` cover own engines.
