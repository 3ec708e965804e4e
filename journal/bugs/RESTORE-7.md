# RESTORE-7: A draft that lost a batch in a restore is published

**Found by** a model that reviewed the design.

**How it showed.** `import --replace` ran through a restore that lost one of its batches. It published the rest and exited 0, so 1,000 rows left the collection. A publish whose `expect_saved` named a lost write succeeded too.

**Cause.** `expect_saved` was tested against a range, and the numbers that a break skips lay within it. Nothing at all noticed a lost batch in the middle.

**Fix.** A lost `expect_saved` gets 409. A draft from before a restore or a forced start is published only as it came back, and only with `expect_saved`. `import` checks at its end that none of its batches is lost, with or without `--replace`, which also covers a start on older disks that the cluster cannot notice.

**Cost.** Such a draft cannot be filled further, and must be made again. A script that publishes it as it is must pass `expect_saved`.

**Tests.** `BegunBeforeABreakTest` and `LostBatchesTest`. The model of every call knows the rule.

**Older disks.** A group now [catches up from the archive](../catching-up-from-the-archive.md) before it answers. Its drafts get their batches back, and come under the rule for a forced start.

**The last fix.** If all that the disks lack never reached the store, the start is the same as one after a power cut, and a publish without `expect_saved` passed. We had left that open, to spare drafts at each full stop. Now any restart of a majority is a break for open drafts, so the rule no longer asks which kind a break was. It is one comparison, with the draft's first break.

That costs a draft that is being filled through a full stop, or through a restart of a lone coordinator: it must be made again. One that was complete needs `expect_saved`. Failovers and restarts of one member at a time cost nothing. A draft can be made again from its source, and the rows that its publish would delete cannot.

The tests in `BegunBeforeABreakTest` that left out older disks now take every kind of break, which replaces the two expected failures. The chaos check excuses one refused draft for each restart of a majority, and the model of every call knows of full restarts.
