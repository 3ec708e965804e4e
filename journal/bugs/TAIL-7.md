# TAIL-7: Many unbuilt tails overran a node

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** 220 collections each took one row of Chinese text on a busy node of 32 MiB. Searches of 124 of them then got 503.

**Cause.** The margin for an estimate was checked for one collection at a time, and was not booked. It was also too small for such text.

**Fix.** An entry is booked at its worst until a node has measured it (`AppendsTest`).
