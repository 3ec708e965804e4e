# DISK-2: a loaded file that went bad gave wrong answers for good

**Found by** a model that tested 367849ef against other systems' public bug reports.

**How it showed.** After one flipped bit, a node gave wrong totals, and status had no problem.

**Cause.** Nothing read a mapped file again.

**Fix.** `FileVerifier` reads all loaded files at 128 MiB/s, with 5 s between rounds. At a bad one, each view that has it takes no more searches. The object is freed and loaded again, and the views are opened from nothing, since their marks and patched rows may come from the damage (`Reloads`). Mending the file in place would have kept those.

**Cost.** Up to 128 MiB/s of checksumming on each node. A file that is deleted under a running node counts as bad too.

**Test.** `DamagedFilesTest` and `ReloadsTest`.

**The window that is left.** Answers can be wrong until the round reaches the file: 5 s, and about 8 s for each GiB loaded. A search reads mapped pages directly, and a page can change between any check and that read. Only copying and checking the bytes at every read would close the window, or keeping all objects in memory that no file backs. Neither was built, and neither would help an own engine, which reads its files itself.

**Checked by** a model that did not write this argument. It holds for searches, but left out three things. A delete by filter made a wrong answer last, which is fixed as [DISK-6](DISK-6.md). With fs-verity the kernel checks each page as it comes from the disk, also for an own engine, where the file system has it. And an entry could compare two copies' answers, at twice the work. Neither was tried, so this is an open bug and no limit. `DamagedFilesTest.noOtherSearchAnswersFromThem` is expected to fail.
