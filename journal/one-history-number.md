# One history number

## The problem

A restore, a forced start and a start on older disks each take the catalog back, while nodes, workers and clients may run on. Numbers jump at such a *break*, so none is used twice. We took that to be enough. It is not, because code compared numbers by order: "this view is older, so I can build on it", or "these inputs are still there, so the output is valid". [RESTORE-1](bugs/RESTORE-1.md), [RESTORE-2](bugs/RESTORE-2.md) and [RESTORE-7](bugs/RESTORE-7.md) came of that. No test saw them, since the model's restore crashed every process.

## The rule

`CollectionSpec.history` is the base of the collection's last break. It is compared only for equality, and what was worked out under one is unusable under another. It comes from the gaps that the definition already had, so no stored format changes.

| who | keeps through a break | what keeps it out |
| --- | --- | --- |
| node | open views, marks, patched rows, tail entries and their segments, routes | Released when the number differs. |
| node | loaded objects, the disk cache | They are immutable, and named with their checksums. |
| node | running searches, pinned cursors, last pages | They name the old version, and answer exactly that. No view is built on them. |
| node | the definition by which it checks small writes | The catalog compares id, edition and layout. Lines depend on nothing else. |
| node | the matches of a delete by filter | They carry the number. |
| node | all of a lost cluster's versions, while its coordinators are new | The new numbers are higher, after a restore or a first collection, so it answers `behind`. |
| worker | the store's stamp | A full break forgets the catalog's, and the worker makes a new one. |
| worker | compactions, flushes, folds, conversions, summaries, index builds, large writes | They carry the number. |
| worker | spills, read-backs | Only the leader that ordered them hears their result. |
| worker | an order to delete files | It has no file of a state that the archive keeps. After a forced start it does only what it could have done a moment before. |
| pipeline | uploaded files | Their upload epoch has ended. |
| pipeline | the segments that it has listed | A worker verifies a compaction against its inputs. An own engine's segments [get new ids](bugs/RESTORE-27.md). |
| client | its cluster's name | It passes only to a cluster that was restored in that one's place. |
| client | the highest version that it has seen | Every later version is above it. |
| client | write tokens | A restore or forced start fences them all. |
| client | `min_change`, `expect_saved` | A lost number gets 409. |
| client | the belief that a draft has all its batches | Such a draft is published only as it came back, with `expect_saved`. |

A collection that is restored alone gets a new id, which all of these compare too.

A write that a client decided on before a break, and sends after it, is a new write.

## Options

| option | why not |
| --- | --- |
| Check each cache against the lost range | A node was wrong after a restore that lost no write: one history had a write in the tail, and the other in a seal. |
| Refuse a job whose term is below the history number | A collection that is restored alone has a number above every term, so none of its jobs would ever be saved. |
| Take a job only from the leader that ordered it | Every failover would waste every running job. It is the rule only for workers that do not send the number. |
| Release a node's state at every break | Each restart of a lone coordinator would refuse searches, though it nearly never loses anything. A history that has the node's own version has all that led to it. |
| Refuse drafts after every break | The same restart, and the full stop of an upgrade, would end every draft. |
| Refuse a pipeline's compaction whose token is from before the break | Only writes renew a client's token, so it would be refused again and again. |

A group [compares its log with the archive](catching-up-from-the-archive.md) before it answers. If that shows nothing, a start on older disks is a full break only once a node shows the loss. Until then the number keeps out nodes' state and jobs, and a lost `expect_saved` is refused. But a publish without one, and an own engine's compaction, cannot be told from those after a harmless restart.
