# WAKE-1: A caller who can never be answered holds its collection awake

**Found by** a model that tested on-demand collections.

**How it showed.** Retried searches or publishes of a draft that did not fit, or searches of a sleeper with a lost file, kept other sleepers from waking and a saved write from loading.

**Cause.** A collection was held for as long as anybody asked for it. So were the drafts on its nodes.

**Fix.** A hold is a lease of 2 s. Only a load that makes progress renews it, and the first search that is let in. A draft's load gives a lease of 12 s, which outlasts one attempt to publish. A wake that has been placed goes to the back of the line.

**Cost.** A collection that is asked for in vain is loaded again at each of its turns.

**Tests.** `HoldsTest`.
