# `prices` at full size

## The question

How many small writes a second does one cell of 300 nodes hold beside 40,000 searches, and what gives way first?

One machine cannot answer that. At 8,000 writes a second its 32 cores are three quarters busy while the planner's thread is at 55%, so the machine runs out before the design does. Its collections also have 2 MB and [merge their tails](tails-on-full-nodes.md) in one job. At full size they have 22 MB, which is five times a node's slot, and the store is slow.

The smallest cluster that answers it is `examples/topologies/tidewell.json`: 39 machines of 8 cores.
