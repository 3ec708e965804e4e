# The manual's exceptions and disagreements

A model listed the promises of 0.4.0's documents, with 36 places where they made an exception and 21 where they disagreed. After most fixes of 0.5.0 had landed, another model went through that list.

The rule was to remove an exception that a fix had ended, and to settle a disagreement for the stronger promise if the code keeps it. A promise that the code does not keep stays as it is, and is marked **open** here.

All of it is by reading, and nothing was run. Where a verdict names a class, that code was read. The others rest on the manual, the changelog and [the bugs' files](bugs).

## Exceptions

| | 0.4.0's manual allowed that | verdict |
| --- | --- | --- |
| X1 | a replaced cell that is cut off goes on acknowledging writes | Narrowed: it must be found stopped, or fenced. **Open** in [CELL-8](bugs/CELL-8.md) for clusters that share nothing. |
| X2 | `--force` with an old disk loses changes, and a lone coordinator must not lose files | The first stands, at the operator's word. A lone one now refuses a damaged directory. It refuses an older copy too. One that is newer than its last note in the store is **open** in [LOG-21](bugs/LOG-21.md). |
| X3 | the scrub finds damage by chance, and skips drafts and checkpoints | Gone (`Scrub`, [STORE-6](bugs/STORE-6.md)). `drafts.md` still said so, and is corrected. What every holder has lost is still lost. |
| X4 | `import --replace` undoes a write made since the export, and a discard or rollback drops writes | Stands: the caller asks for it. A pipe's draft now begins before its first row. |
| X5 | a publish carries a line without its `_if`, and runs a delete by filter again | Stands, as the meaning of carrying over. A delete whose meaning would change now gets 409. |
| X6 | a line that is ignored gets 200 | Stands: the reply comes before the line's turn. |
| X7 | of two writes of a source in flight, the earlier can pass for a duplicate | Stands, and `after` prevents it. Such a write is no longer saved later ([CALL-1](bugs/CALL-1.md)). |
| X8 | a deleted row's revision is sure for a day only | Stands. It now goes after four days, which `memory.md` is corrected to say. |
| X9 | a key is sure for ten minutes, and some outcomes stay unknown | Stands. A retry across a drop is no longer saved twice ([CALL-9](bugs/CALL-9.md)). |
| X10 | a late plain write can overwrite a newer one | Narrowed: a fence now stops it. The rest is **open**, and CALL-9 shows why no node can cure it. |
| X11 | a restore loses later writes, and trusts a clock | The loss stands. A clock that is behind is mostly refused, and the rest is **open** in [STORE-7](bugs/STORE-7.md). |
| X12 | the sweep is safe only while claims stay, and a wrong store shows late | Gone, through marks and renewed claims. What an S3 server must honour stands. |
| X13 | an automatic checkpoint can end early | Fixed: [STORE-20](bugs/STORE-20.md). |
| X14 | an upgrade stops the cluster, with no way back | Stands. What 0.3.0's checkpoints lack cannot be added. |
| X15 | `import` guesses | Stands, with each guess stated. It now remarks on a decimal point that nothing shows. |
| X16 | one client may see older data than another has | Stands: the promise is to each client. A node that is cut off still has no time limit. |
| X17 | an unpinned cursor can repeat or miss a row that moves | Stands, and a pin prevents it. |
| X18 | a vector search may miss a near row | Stands. Repeated vectors and kinds of CPU no longer matter. |
| X19 | one answer mixes analyzers during a rebuild | Stands, for the reason in [FIND-8](bugs/FIND-8.md). A draft switches at once. |
| X20 | the TypeScript client rounds a `long` past 2⁵³ | Fixed: [CLIENT-21](bugs/CLIENT-21.md) |
| X21 | the cluster trusts an opaque engine's files, charges and results | Stands, as what opaque means. |
| X22 | pins end at a restart, a clock jump or the disk quota | Stands. Each gives a refusal, and no wrong page. |
| X23 | after a majority restarts together, all members must be up | Stands (`RollCall`): it is the price of surviving an old disk. |
| X24 | a patch can be saved and then not fit | Narrowed by [ROW-11](bugs/ROW-11.md) and [ROW-27](bugs/ROW-27.md). **Open** in [MEM-16](bugs/MEM-16.md): its room is an estimate, which `memory.md` says can be outgrown. |
| X25 | enough capacity means under 96%, and deletes can be refused | Stands, as a definition. Deletes are now refused only until compaction has run, unless a budget has shrunk ([MEM-4](bugs/MEM-4.md)) or 0.4.0 filled the node with tiny rows ([MEM-17](bugs/MEM-17.md)). |
| X26 | a change that an engine refuses cannot be withdrawn | Narrowed: a compaction or swap that it refuses gives way (`Losses`, [ENGINE-13](bugs/ENGINE-13.md), [ENGINE-14](bugs/ENGINE-14.md)). A refused seal still holds up later ones, and a change that lacks room cannot be withdrawn. |
| X27 | a draft that 4,096 waiting writes overrun can never be published | Stands (`SinceForkEdit`), and loses no write of the collection. 32 MiB of small writes do the same, which is now stated. |
| X28 | a node that cannot free needs a restart, and one that restarts without a majority serves nothing | Stands. |
| X29 | `drain --check` ignores the load of searches | Gone ([MEM-11](bugs/MEM-11.md)). The 0.89% was not measured again, and `--wait` may still never return under writes. |
| X30 | a call without a token, or a cell that was down, may have to wait | Stands: each is a retryable refusal that safety needs. |
| X31 | a backup fails if compaction outruns it, and an election loses traces | The first is fixed: [STORE-21](bugs/STORE-21.md). The second stands. |
| X32 | a node is ready with a collection that none can load, or without coordinators | Stands, so that the rest is still served. |
| X33 | a certificate makes a full member for good, and store and backups are not encrypted | Stands. Files are now made for their owner alone. |
| X34 | a bad token file keeps the old tokens | Gone ([GUARD-6](bugs/GUARD-6.md)). Open loopback, and rates for each node, stand. |
| X35 | a `write` token can replace all rows, and cannot roll back | Stands: it could delete them all too. |
| X36 | Amazon S3, its roles, the image and a kubelet are untested | Stands. |

## Disagreements

| | 0.4.0's documents said | verdict |
| --- | --- | --- |
| Y1 | that only lost disks or files lose a write, and that a replaced cell does | The promise stays, and is **open** as X1 is, and in [LOG-27](bugs/LOG-27.md). `failures.md` now points to both, and names the commands by which an operator gives writes up. |
| Y2 | that data never goes backwards, and that a restore takes it back | The README now gives the promise as `promotion.md` does, and lists the restore as a limit. Numbers that are used again are **open**, as in X2 and X11. |
| Y3 | that only vectors depend on segments, and that analyzers and format 2 do | `search.md` lists the first two. Format 2 is fixed in FIND-8. |
| Y4 | that a key with another body gets 409, or may be carried out | The stronger holds on one path (`CallRules`), and both documents say so. |
| Y5 | that a key is new after a drop, and that it still counts | Both, for different calls (`CallRules`). `api.md` has the table. |
| Y6 | that a failed condition gets 409, and that it is ignored | The 409 is for `after` and a publish's conditions, as `api.md` now says. |
| Y7 | that a 409 means no effect, though a reused key's first call had one | `api.md` now says that the first call stands. |
| Y8 | that only a change of type ends a cursor, and that any publish does | The first holds (`CursorText`). The second is of 0.3.0's cursors, which name no types, and stays in the changelog. |
| Y9 | that a pin ends with its node, and with a shard's copies | Both (`Search`), and `api.md` now gives both. |
| Y10 | that all coordinators must be up, and that an absent one need not | All must be if a majority restarts together, since only a member that is caught up vouches for an absence (`RollCall`). Both pages now say so. |
| Y11 | that a lost leader costs one or two seconds, and that it cost 4.1 | The promise stays, with a link to the miss. **Open** at 300 nodes, and not measured again. |
| Y12 | that deletes always pass, and that they stop at 98% | A quota never stops them (`Quota`). On full nodes they go as fast as compaction frees rows, as `failures.md` says. |
| Y13 | that searches go on when data does not fit, and that a collection may not load | The README now says what is served, and that a shard with no copy is not. Pinned readers were refused for other reasons ([MEM-10](bugs/MEM-10.md)). |
| Y14 | that a publish's checkpoint lasts a day, or less; that writers go on, or pause | The pause is now said in both places. The day now holds: [STORE-20](bugs/STORE-20.md). |
| Y15 | that a position is saved for good, and that it can move back | It goes with the rows (`CollectionEdit`), as the caller of a rollback asks. `rows.md` now says so. |
| Y16 | three things about small writes while the store is down | `backlog` comes from segments that are not compacted (`PushBack`). A full log sends a write to the store, where it fails (`Sealer`). Corrected, and `memory.md` lists two more causes of `backlog`. |
| Y17 | that `write` may publish, and that `import` changes types | Another definition needs `admin` (`PublishChecks`, `Drafts`). `import.md` and `openapi.yaml` now say so. |
| Y18 | that 650 MiB survives floods, and that one took 681 | The first holds again: [MEM-9](bugs/MEM-9.md) and [ROW-12](bugs/ROW-12.md) are fixed. |
| Y19 | 16 copies at most, and 32 | 16 may be asked for (`Limits`), and heat gives up to 32 (`Heat`). `api.md` now says so. |
| Y20 | that it is tested with MinIO, and only with SeaweedFS | No test uses MinIO. It was the store of 0.2.0's benchmarks. Corrected in both. |
| Y21 | that old data goes within a minute, and that pins and checkpoints keep it | The promise is of data that nothing uses. A pin holds no memory, and `promotion.md` now says that a draft or checkpoint uses its files. |
