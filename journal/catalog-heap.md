# Charging the catalog's heap

## The problem

Calls within every stated limit could fill a coordinator's heap, with [definitions](bugs/HEAP-1.md) or with [copies of tails](bugs/HEAP-3.md). The catalog is read again at each start, so the cell stayed down.

## The design

`CatalogHeap` reads its charges from the collections' states. A record only marks its collection, which is weighed when a call next asks for room. So small writes pay nothing for it, nothing is added to the log, and a catalog that is past a bound starts, takes writes and can shrink.

| what | room | who is refused |
| --- | --- | --- |
| Fields, settings and synonyms, each instance once | An eighth of the heap | The last quarter is kept for calls that add 8 KiB or less. |
| Collections and drafts | One for each 10 KiB | Any new one. |
| Lines in checkpoints and in drafts' changes, until a worker stores them | An eighth | A switch whose collection would hold more than stays free. |
| Lines that drafts began with | A sixteenth | A new draft, by the same rule. |

A tenant has [a share](bugs/SHARE-6.md) of the first two rooms. [Following drafts](bugs/HEAP-8.md), [calls' receipts](bugs/HEAP-9.md) and [sources](bugs/HEAP-10.md) were charged later.

## What was not chosen

These were reasoned, and not built.

| option | why not |
| --- | --- |
| Only share equal lists of synonyms | That passes the case that was found, and fails once each list differs by a word. |
| Charge each collection for its whole definition | 100,000 shops with the same fields hold them once, and would be refused. |
| Refuse a first automatic checkpoint whenever checkpoints lack room | Under steady writes the tail is never empty, so others' checkpoints could keep a rollback out for good. |
| One room for both kinds of lines | A draft keeps its first lines until it is published, so they could refuse the very publish that frees them. |
