# TAIL-31: One collection on a roomy node got `backlog` with cores to spare

**Found by** a comparison with other systems. Rank 2.

**How it showed.** A collection of 500,000 rows on a node of 4 GiB was offered 8,000 small writes a second. It saved 4,000 to 7,400, with over a core idle.

**A wrong lead.** The recorded refusal said "faster than they can be compacted". It was printed before the rows had been loaded, so it came from the import, and the harness printed only its first refusals. With all of them printed, every refusal under the feed said "too many changes are waiting to be served".

**Causes.** That is said when writes lag by 500 ms, or when 2,000 wait, which at this rate is a quarter of a second. The copy built one length at a time, on one thread. So we take it that one slow build began the refusals, and that their retries kept it behind: the same process held 8,000 for 20 s, and then fell to 4,000 on 3.2 cores.

**Fix.** A copy builds no lengths, since it has [a write buffer](../the-write-buffer.md). And waiting entries count against the 2,000 only once they lag, as their bytes are bounded anyway. The comparison has not been run again, so it is not known that 8,000 a second now hold. The next limit may be that a collection has one flush at a time, of at most 4 MiB of lines.

**Test.** `AppendsTest.anyNumberOfWritesMayWaitToBeServedUntilTheyLag`.
