# TAIL-5: A new definition never opened beside a large tail

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** With a tail of 71% of a node, adding a field or changing an analyzer held up all later writes.

**Cause.** The copy built the whole tail again beside itself, and nothing had kept that room.

**Fix.** An added field keeps the parts. New index settings are refused until there is room (`AppendsTest`).
