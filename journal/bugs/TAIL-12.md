# TAIL-12: A full node could not lengthen its tail

**Found by** the simulator's scripts for full nodes, when they were run with small writes going to tails.

**How it showed.** A burst of deletes on a full node was saved and never served.

**Cause.** A copy joins the parts of its tail by building them again, beside the old ones. The planner keeps no room for that, and had given all that was free to compactions, which could be promoted only after that length. A measure was also not recorded while it raised the charge by less than an eighth.

**Fix.** A node with no room to spare joins nothing, and every measure that raises the charge is recorded (`MemoryTest`). The simulator's nodes used to build a whole tail as one part, which exaggerated the need. They now keep parts as real ones do.
