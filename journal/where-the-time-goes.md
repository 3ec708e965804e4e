# Where the time goes at full size

## The question

Before the write path is rebuilt: on 300 nodes, how does a write's time divide among its stages, how far is each from what the hardware allows, and are the machines computing or waiting meanwhile? [Earlier runs](prices-at-full-size.md) gave freshness and the planner's load, but no stages and nothing of the other machines.

One machine cannot answer that. Its cores run out before the design does, it has no network, and its collections are small enough to merge their tails. The smallest cluster that can is `examples/topologies/tidewell.json`: 39 machines of 8 cores.
