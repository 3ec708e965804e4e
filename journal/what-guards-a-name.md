# What guards a name goes with the name

## The problem

A dropped name can go to another cell. Only a floor of version numbers went with it, so the new cell knew nothing of its fences and receipts, and took the old cell's tokens and ids for its own. [MOVE-1](bugs/MOVE-1.md) to [MOVE-5](bugs/MOVE-5.md) and [MOVE-8](bugs/MOVE-8.md) follow from that. The options below were reasoned, unless it says that one was built.

## Fences and the receipts of calls

| option | flaw |
| --- | --- |
| Let a name move only ten minutes after its drop | A collection that moves would be down for as long. |
| Have the new cell ask the old one about each call | Its writes would need another cell. |
| **Pass them through the first cell** | Chosen. |

A move already waits for the old cell's report, and a create already brings its home from the first cell. The guards ride on those two messages, and `NameGuards` has the steps. They keep their ages, or a key would outlive its 21 minutes. Cells begin their epochs at different moments, so each hop can shift that by up to a minute either way. Rounding each hop up would have let a few quick moves expire a fence.

Finding a name's receipts takes one pass over the recent ones, on the planner's thread. An index would cost every cell memory, for something that happens only when a lately dropped or fenced name is reported or given out.

## Tokens

We first thought that order would do. A name's revisions rise from cell to cell, so the new cell marks the name's arrival, and a token from before that has expired. That part needs no feature level. But marks are forgotten after ten epochs, and another cell's epoch says nothing here: a token from an older cell becomes good when this one has counted as far.

So a token also names its cell. Released Java clients parse it as two numbers of 18 digits, of which 15 are used until the year 2286. The six spare digits hold a number made from the cell's random origin, and 0 for the first cell, whose tokens are unchanged. Two cells share one once in a million, and then have the rule of order alone.

## Ids

An id need not name its cell. It only has to differ from those of its name's predecessors, and the floor that raises versions does that with no new field in the log.

## The keys of writes

A write's receipt is a hash of an id and a key, and says nothing of its collection. To spend 16 of the key's bits on that would give a collection with 5,000 keys a second a false 409 about every three hours. So a restore takes every recent receipt whose change could be the collection's, but for those of files.

The first version put them in the cell's own table, under keys that were mixed with the new id. Each restore then copied the copies, and the table doubled every time: the seeded test went past 100,000 receipts within a hundred steps. `InheritedKeys` keeps them apart, for each collection and former id.

## What showed that it works

`MovedNameTest` plays the same 40 seeds of repeated and fenced calls in four ways: in one cell and in three, with names that are created again and with collections that are restored. It runs real planners. The nodes' routing is only in `MovedCollectionTest`, without faults.
