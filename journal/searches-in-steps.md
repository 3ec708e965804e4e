# Searches that outgrow one pass

## The problem

A search asks all its shards at once, and holds every reply until it merges them. A page of 8 MiB from each of eight nodes is more than an entry may hold, although the answer is within every limit. So [placement decided](bugs/QUERY-7.md) whether a search was answered.

## Options

Only the last was built. The others were reasoned about.

| option | outcome |
| --- | --- |
| Raise the bounds, or let a search that is alone pass them. | Parts grow with the number of nodes, so one search could then end its entry. |
| Sum replies as they arrive. | They arrive together, and summing a million pairs must not run on an event loop. They would pile up in a queue instead. |
| Have a hybrid part send only the rows that can reach the page. | A part does not know its rows' places among all shards. It would still send several times the page, so the limit would stay inexact. |
| Always rank first and fetch in a second round. | Every hybrid or grouped search would pay a round for a case that few meet. |
| **Try one pass, and repeat in steps what outgrew it.** | Chosen. Nodes already treat a search that passes its heap allowance in this way. |

## The design

`Search` keeps its route pinned, and asks for the shards of one copy at a time. `SteppedCall` takes a call's searches in turn. `SearchSteps` sums each search's parts once they pass 16 MiB. A hybrid or grouped search runs without its rows' fields, and then looks up its page by id. One that is sorted by keywords [follows the cursors of short pages](bugs/FIND-15.md).

Every step is an ordinary search of some shards, so it needs no new message and no feature level.

An own engine's results cannot be summed without it, so its queries do not go in steps.
