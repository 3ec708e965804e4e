# TAIL-11: A flush of a long tail could not open on a full node

**Found by** a model that read the code of the tail and aimed at it on real processes.

**How it showed.** With no worker, a tail grew to 72% of a node of 32 MiB. Once the worker was back, another collection filled the rest. The first collection's flush then never opened, and its later writes were saved and not served.

**Cause.** A flush ended inside one of the parts that the copy had built, and the rest of that part had to be built again beside it. A part could be ten times the node's slot, and the ledger kept no room for it. The flush's own output was bounded only by the length of its lines.

**Fix.** Each of the two takes at most half of the slot, and the flush reserves both (`TailPartsTest`, `JobTest`).
