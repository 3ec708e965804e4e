# STORE-32: slow listings keep restarted coordinators closed

**Found by** a model that tried other examples of [STORE-30](STORE-30.md), on real processes. The wait for several listings in a row is fixed. The wait for one is open.

**How it showed.** With every listing taking 6 s, a lone coordinator took its first write 39 s after it had restarted. With 25 s it took none in two minutes.

**Cause.** An exchange of notes listed `stores/` and then `groups/`. A lone coordinator waited for two exchanges, one to read its tally and one to raise it, so for four listings in a row. A listing also had a read's limit of 20 s of silence, so a slower one never ended.

**Fix.** A start lists only for names that are not known yet, and does so side by side.

- A node or worker remembers the name of the mark that it has found, and reads it from then on. Until then it lists a bucket's marks beside the notes. A directory keeps the old order, since its volume could be mounted between the two.
- The tally is compared with the one listing, and then raised without another. The start still waits for that note. The next note lists, compares and tidies up as before.
- A listing may be silent for a minute, which is as long as a coordinator waits for it.

| each listing takes | first write before | now |
| --- | --- | --- |
| 6 s | 39 s | 6.6 s |
| 25 s | none in two minutes | 26 s |

Each is one run on a busy machine, beside a node and a worker that kept running. By the code, a lone coordinator waits for a second listing if its tally goes through a process that has yet to find the mark.

**Why one listing stays.** The start must prove that the store has no later tally and no unknown replacement, and the notes' names are their contents. So with listings of over a minute it never opens.

| option | why not |
| --- | --- |
| Read the directory's own tally and the next by name. | Only the highest is kept. A failed delete, or a slow exchange that writes its note late, leaves an old tally without its successor. An old copy would then pass. |
| Keep every tally, so that the next is always there. | Up to 86,400 files a day, for good. A store of 0.5.0 has no such chain either. |
| One file under a known name, overwritten. | A late write could take it back, unless the store compares and swaps. We ask only `If-None-Match` of S3 servers, and a directory has no such operation. Older stores would still need one listing. |
| Open first, and list meanwhile. | An old copy would acknowledge writes. |

**Tests.** `SlowListingsTest.aRestartedGroupListsSideBySideAndThenRaisesItsTallyWithoutListing` and `TallyTest.aStartWaitsForOneListingAndHasRaisedTheTallyByThen`. No test waits out the longer limit. `SlowListingsTest.norDoesAGroupThatHasRestarted` allows no listing at all, and is expected to fail.
