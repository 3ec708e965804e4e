# A pinned version stays open until its room is wanted

## The problem

Once a pinned version was replaced it [went to the disk](pins-on-disk.md), and each page loaded and freed it again: 74 ms of CPU against 4. Beside a feed, every pin's base is replaced within seconds. With [copies on the write buffer](copies-on-the-buffer.md), each pinned length would also have been built into files then, for cursors of which most end a moment later.

## The choice

A slice that has leases stays open when the planner lets go of it, with its buffer. `KeptSlices` takes over its objects, so its collection reports nothing superseded and the planner waits for nothing. A page finds it by its lease, and is then an ordinary search.

The kept slices leave as much room free as they take, beyond the node's slot, and the one that was read longest ago gives way first. If a load, an open, an entry or a page finds no room all the same, they all go to the disk. So does one that has had no page for 30 s, which keeps the promise that a dead reader's version is freed within a minute. The charge is the objects that nothing else claims, the buffer's entries, and an estimate for the marks.

| option | result |
| --- | --- |
| To the disk at once | 74 ms a page, against 4 while the version was current |
| [Loans](loans-to-pages.md): keep what a page has loaded | 11 to 15 ms against 3. Most of that was the compiler's work on the code that only parked pages run. It would not have spared the builds. |
| **Keep the open slice** | 4 ms against 2. A page runs the same code before and after. |

These are pages of 100 rows from 100 MB, in single runs on busy machines. We did not find out what the last factor of two is.

The entry on loans had turned this option down, because status would say `settled` while old data had never been freed. It does. `settled` is about what the planner holds, and the node's status shows the pins' bytes as superseded.

## The judge

The chaos judge calls it a breach if a node holds replaced data beside a settled collection. A node now logs when it keeps a slice, and the judge accepts that slice's objects for a minute from then or from the last pinned page. All other objects are judged as before. The judge takes the node's word that there was a lease, since its history does not say which first pages pinned.

## What is left

A version that has gone to the disk never comes back, so its pages still load it each time. An own engine's view goes to the disk at once, as that engine has been promised. An open that loses the race for room is tried again after a second.
