# DOC-1: the manual contradicted the product, and itself

**Found by** a model that tested the manual.

**Cause.** Pages were not rewritten when what they described changed. Each point was read again against the present text and code.

| point | outcome |
| --- | --- |
| Small writes share a number. | Corrected: only writes that a worker builds together do. |
| An upsert is no column patch. | True (`LayerSizes`), and no page says otherwise now. |
| failures.md omits older disks, and small writes that need the store. | Added. |
| promotion.md omits the archive, and the clock at a restart. | Added. |
| A draft never slows writers. | Corrected. |
| The nightly recipe is refused beside the feed. | drafts.md now says that upserted rows count towards the share. That cause is from reading, and was not reproduced. |
| The README's memory, repeated issue and old figures; placement.md; readiness; `--at` | They no longer conflict. |

**Test.** None: these are sentences.
