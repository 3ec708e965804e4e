# STORE-32: slow listings kept restarted coordinators closed

**Found by** a model that tried other examples of [STORE-30](STORE-30.md), on real processes.

**How it showed.** With every listing taking 6 s, a lone coordinator took its first write 39 s after it had restarted. With 25 s it took none in two minutes.

**Cause.** A start must prove that the store has its mark, no later tally and no unknown replacement. It knew the name of none of these, so it listed, four times in a row.

**A first fix** listed side by side, which gave 6.6 s and 26 s. We argued that one listing had to stay, since a note's name is its content. That overlooked that a writer can also leave notes under names that an older reader can work out.

**Fix.** A start only reads, side by side.

| question | by name |
| --- | --- |
| Is this the marked place? | `MarkFinder` leaves the mark's key in a file with a fixed name. The mark itself is still read. |
| Is the store's tally higher? | `GenerationLadder` keeps each binary prefix of the count as a note. A higher count has one of at most 48 names that follow from the reader's own. |
| Has a member been replaced? | `SeatNotes` keeps a note for each member that is seated, and one for each that has left. A new member holds nothing until its predecessors have theirs. |

Each falls back on a listing if its notes are missing, and then writes them. So a store of 0.5.0 is listed once, and no guard rests on an upgrade having run.

| also weighed | why not |
| --- | --- |
| Read the directory's own tally and the next. | A failed delete, or a late write, leaves an old tally without its successor. An old copy would then pass. |
| Keep every tally. | Up to 86,400 files a day, for good. |
| One file that is overwritten. | A late write could take it back, unless the store compares and swaps, which a directory cannot. |
| Name a replacement by its seat and generation. | Two operators can give one generation to two addresses, and the loser would not find the winner. |
| Open first, and list meanwhile. | An old copy would acknowledge writes. |

Outdated tallies are deleted in an exchange of their own, after the store has confirmed the new one. In one exchange, a dead coordinator's last request could add a high note just after the next start had read that name, and delete a low one just before.

**Tests.** `DirectoryGenerationTest`, `SeatNotesTest` and `SlowListingsTest` start on a store that answers no listing, and refuse old copies there.

**Cost.** Up to 49 reads at a lone coordinator's start and every five minutes, and a few more for each tally. The store keeps a note for each set bit of the count. One who deletes some of those by hand, with the coordinator down, can hide a later count, as deleting the one note did.
