# TAIL-10: A status that met a drop ended the planner's term

**Found by** the model of every call, once its small writes went to tails in the simulator too.

**How it showed.** The planner threw in about one seed of twenty.

**Cause.** A status waits until the copies have counted the rows of their tails. If the collection was dropped meanwhile, it was still described, although its copies had been forgotten.

**Fix.** Any read that waits for a tail gets `not_found` when its collection is dropped (`ModelTest`).
