# WRITE-2: A publish drops a patch that would make the draft's row too large

**Found by** a model that tested patches and drafts.

**How it showed.** The draft's row had 800 KB of text. The collection took and served a patch of 400 KB with a new price. The publish got 200, and the price was gone.

**Cause.** A carried line lost its condition, but kept the limit on a row's size. So it was judged a second time, on the draft's row.

**Fix.** `WriteStep.judged` takes both off a line that is known to take effect. Compactions that prune patches did so already, and share it.

**Cost.** A published row can be over 1 MiB. It is served and rewritten as any other, and takes only patches that make it no longer. Refusing the publish would have needed the draft's rows in every job that carries a patch, and those jobs one at a time.

**Tests.** `CarriedPatchesTest` has patches, upserts, revisions and conditions, alone and among deletes by filter.
