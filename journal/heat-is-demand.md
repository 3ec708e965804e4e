# Heat is demand

## The problem

Heat was the CPU time that searches obtained, over the cores that a node was told it has. Beside a feed, a flooded node's load fell from 0.59 to 0.18, and beside a busy neighbour it was 0.12 with 88% of its searches lost. A copy needs 0.4, so none came.

## What is counted

`HeatMeter` has three sums for each collection, and one scale for the node.

| | how |
| --- | --- |
| served | the CPU time, as before |
| waiting or refused | Each search counts at its collection's usual price from its arrival until its turn, which for a refused one never comes. |
| applied | the time that appends took, up to what the collection's searches ask for |
| the cores that it really gets | The share of the work that waited 20 ms for its turn is the share of the time for which the node was full. All is scaled up until the load is at least that, and at most 16 times. |

The report has the same field as in 0.6.0, so either release's planner reads either's nodes.

**Not chosen: asking the operating system** for stolen time or run queues. That differs between systems and containers, the simulator could not have it, and it misses a node that is full of its own garbage collection or compiling. Waiting shows all of them.

**Applied writes are capped** because every copy applies every write. Uncapped, a feed that takes 30% of a node would ask for 32 copies, and a sleeper that is only written would count as searched. A feed that does take the cores shows in the searches' waits.

## Evidence

The simulator's nodes now have cores (`SimCores`). In `HeatTest`, two nodes get a tenth of theirs and are offered 0.3 nodes' worth. They get more copies, and without the scale they get none.

On four real nodes whose cores other work had nearly all taken, a flooded collection beside a feed got its third copy after 2.0 s, at a reported load of 1.17. That was one run.

**A wrong model.** A simulated search stands for dozens of real ones, and at first a node reported its backlog as a count of them. Backlogged nodes then passed most searches to each other, and six nodes could not answer four nodes' worth. Real nodes report hundreds there, and are left alone. The model now reports milliseconds of work.

## What it costs

- A search takes one more look-up of its collection, and four more additions to striped counters.
- A cold node is slow, so it is hot sooner. One collection had four copies in its first five seconds at 60 searches and 400 writes a second, while its nodes used 85% of their cores. They go after half a minute.
- `tidemark restart` reads the same load, and so waits longer before it leaves searches to a node that lacks cores.
- An own engine's queries still have no heat.
