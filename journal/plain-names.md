# Plain names, the engine's packages and one upgrader

Before 0.6.0, the engine's root package had 85 files, 43 names stood for two or three classes of the product, and seven meant something only to their authors. The catalog forked by the log's format in the middle of today's rules. None of the changes below alters behaviour.

## The engine

| option | outcome |
| --- | --- |
| Move every class to its job's package, and leave only `Engine` | Not done. Every Java engine and pipeline would have to change its imports. |
| Keep in the root what engines and pipelines compile against | Chosen. 44 classes went to nine packages, and `KeyValueEngine` compiles unchanged. |

The nine point one way, which `ArchitectureTest` checks. The root and they do not: `SegmentBuilder`, `LiveRows` and `Query` call into packages that use the root's types. The split also made public what now crosses a package. A script over javac's symbols widened only those members.

## The upgrader

Converting the catalog once and then forgetting the old rules does not work. A killed cluster leaves old entries after each member's snapshot, at different places, so each member must replay them with their old meaning. `Upgrader` does that for the six records whose meaning changed, and for the drafts of format 3. `OlderDrafts` stays in the planner, since it writes records. A draft of format 2 has nothing to convert, so `Draft.sinceFork` can still be null.

The stored samples reach only some of those branches. So we also took the 61,000 records of these kinds from 300 seeds of `simulate --patches`, and applied each with the code before and after: as formats 2 to 5, and with its drafts marked as old and as new. The checksums of the catalogs were equal.

## Names

A sealed subtype's name is hashed into its encoding, so none was renamed. The file and the store's notes called `tally`, and the key `trail` of CBOR snapshots, keep their names. Classes in `verify` may still share a name with another module's.

| was | in | is |
| --- | --- | --- |
| `Admission` | `coordinator.group` | `PollAdmission` |
| `Arrears` | `coordinator.log` | `ApplyLag` |
| `Attempts` | `store` | `RunningAttempts` |
| `Batch` | `core.catalog` | `RecordBatch` |
| `Batch` | `engine.flat` | `CandidateBatch` |
| `Batches` | `worker` | `BatchSplitter` |
| `Calls` | `client` | `ApiCalls` |
| `Claim` | `core.keeper` | `ObjectClaim` |
| `Closeness` | `cli.imports` | `NameFit` |
| `Connection` | `cli` | `ConnectionOptions` |
| `Courier` | `coordinator` | `OutputSender` |
| `Courier` | `worker` | `DirectDelivery` |
| `Definition` | `cli` | `DefinitionOptions` |
| `Digests` | `coordinator.log` | `AppliedDigests` |
| `FieldValues` | `cli.imports` | `ColumnConverter` |
| `Garbage` | `core.planner.state` | `UnusedFiles` |
| `Groups` | `core.planner.compaction` | `ShardGroups` |
| `Hindsight` | `core.write` | `DelayedTokenSource` |
| `Hold` | `coordinator.backup` | `FileHold` |
| `Intake` | `node.search` | `TurnRunner` |
| `Layout` | `local` | `SavedMembers` |
| `Member` | `local` | `LocalMember` |
| `Outcome` | `node.relay` | `Completer` |
| `Pages` | `client` | `CursorPages` |
| `Parts` | `engine.parallel` | `WriteCores` |
| `Passage` | `core.write` | `ForwardedWrite` |
| `Peers` | `core.entry` | `PeerHealth` |
| `Predecessors` | `core.catalog` | `RecreatedCollections` |
| `Range` | `store` | `TransferRange` |
| `Replacement` | `cli` | `ReplacingDraft` |
| `Replica` | `coordinator.log` | `ReplicatedState` |
| `Reply` | `client` | `ApiReply` |
| `Request` | `client` | `ApiRequest` |
| `Role` | `node.http` | `AccessLevel` |
| `Room` | `node.http` | `ByteBudget` |
| `RowConverter` | `cli.imports` | `RowTyper` |
| `RowSource` | `engine.flat` | `CandidateSource` |
| `Search` | `engine.flat` | `SingleLevelSearch` |
| `Segments` | `engine.flat` | `SearchedSegments` |
| `Share` | `local` | `MachineShare` |
| `Sizes` | `core.planner.status` | `CollectionSizes` |
| `Snapshots` | `coordinator.log` | `SnapshotStore` |
| `Step` | `engine.history` | `WriteStep` |
| `Survey` | `coordinator.log.files` | `LogSurvey` |
| `Tally` | `coordinator` | `DirectoryGeneration` |
| `TallyFile` | `coordinator.disk` | `GenerationFile` |
| `TallyLadder` | `coordinator` | `GenerationLadder` |
| `Trail` | `core.catalog` | `ChangesSinceFork` |
| `TrailEdit` | `core.catalog` | `SinceForkEdit` |
| `TrailFeed` | `core.planner.draft` | `SinceForkFeed` |
| `TrailFolds` | `core.planner.jobs` | `SinceForkFolds` |
| `Trails` | `core.planner.draft` | `CarryOver` |
| `Transfer` | `store` | `ObjectTransfer` |
| `Understudy` | `coordinator` | `PlannerJitWarmup` |
| `Uploads` | `core.planner` | `WriteUploads` |
| `Uploads` | `core.planner.state` | `JobUploads` |
| `Window` | `client` | `InFlightWindow` |
| `Write` | `engine.history` | `RowWrite` |
| `CellFence.Spell` | `coordinator.cells` | `CellFence.AwakePeriod` |
