# The journal

Each entry records one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry tells of the code at its time, so its class names and figures may be old. One that a later decision overtook, wholly or in part, is marked †. Its line here or a note at its top names the later entry. The reviewers and testers that some entries mention were models, and their scripts were not kept in this repository. [The manual](../README.md#the-manual) describes the present.

## Bugs

[`bugs`](bugs) has a file for each bug that was found in 0.4.0 or since: who found it, how it showed, its cause, and its fix or why it is open. All were found by models.

## Versions and the barrier

- [The barrier retains intervals, and safety does not rest on it](barrier.md): retain exactly the versions that entries may read, and leave safety to reference counts.
- [The barrier beside epoch-based and interval-based reclamation](reclamation-schemes.md): what one stalled reader holds under each.
- [Slices and stamps instead of per-shard views](slices-and-stamps.md) †: one reference and one number for all of a node's shards. See [Promoting on the leaders' reports](leaders-that-matter.md).
- [Promoting on the leaders' reports](leaders-that-matter.md): why promotion waits for no follower.
- [A version names its definition](definitions-in-versions.md): fields, index settings and synonyms change with the version.
- [One way to recover: the session](sessions.md): every break between a node and the planner is mended in the same way.
- [A copy that is behind](catching-up.md): how a restarted copy gets in sync under writes.
- [The obvious policies, tried in the simulator](naive-policies.md): how each of them fails.

## The planner: memory, placement and compaction

- [One ledger, one allocator, one compaction policy](planner-rewrite.md) †: an order of rights, one cost to lower, and tiers by size. See [One memory rule](one-memory-rule.md).
- [A higher claim takes room anywhere in the cluster](room-anywhere.md) †: why full clusters stalled with memory to spare, and when pins end. See [One memory rule](one-memory-rule.md).
- [The fixed cost of a collection](many-collections.md): dormant sleepers, shared definitions, and what 100,000 showed.
- [Counting what each tenant uses](usage.md): totals in the log, and reports that count once.
- [Sleeping and waking](sleeping-and-waking.md): what a sleeper is, the room that is kept for it, and whom to put to sleep.
- [One memory rule](one-memory-rule.md): three kinds of claim, two lines, and no write saved in the hope of moves.
- [One room check, and holds as leases](one-room-check.md): what each record must fit before it is saved, and why a retry holds nothing.
- [Headroom for writers, and a script for each rule](headroom.md): why writes were refused with room in the cell, and the drills at 85% memory.
- [A full node can be emptied](emptying-a-full-node.md): what the room that is kept for deletes took for granted.
- [Work that lacks room holds nothing](work-that-lacks-room.md): why a rebuild that grows could stop every compaction, and a script that asked the impossible.
- [Advisers: choices leave the promoting thread](advisers.md): placement and compaction are chosen on other threads.
- [Making a step cost what it changes](what-a-step-costs.md): shared pieces, a share of the thread for each collection, a freeze, and a target that was missed.
- [The planner runs ahead of the log](speculative-planner.md) †: decide at once, and hold the outputs until the commit.
- [A reserve in two halves](reserve.md) †: room that lets a full node compact and delete. See [One memory rule](one-memory-rule.md).
- [Pinned cursors yield to changes that wait for room](cursors-and-room.md) †: when a pin ends early. See [Pinned versions go to the disk](pins-on-disk.md).
- [Pinned versions go to the disk](pins-on-disk.md): cursors hold no memory, and patched rows are counted.
- [One segment for a wide batch](spanning-segments.md) †: a small batch is not cut by shard.
- [Eager or lazy compaction](eager-or-lazy-compaction.md) †: what segments cost searches, against what merges cost workers. See [Compaction by yield in bytes](compaction-by-yield.md).
- [Compaction by yield in bytes](compaction-by-yield.md): fewer rewrites, and waste that rows did not show.
- [A copy on one node, or spread](packed-or-spread.md): a copy stays whole until its size forces a split.
- [Dead rows that nobody reported](dead-rows-on-split-copies.md): an emptied collection that kept full nodes full.
- [Keeping copies in different zones](zones.md) †: what a zone cut showed.
- [Copies for a collection that turns hot](hot-collections.md) †: how fast they come and go. See [Copies for heat cost freshness](heat-and-freshness.md).
- [Copies for heat cost freshness](heat-and-freshness.md): why a hot collection gets fewer copies, and seldom split ones.
- [Balancing the room that is left](balancing-the-room.md): room for each copy's writes, and swaps between full nodes.
- [Heat is demand](heat-is-demand.md): searches that wait or are refused, over the cores that a node really gets.
- [A reserve for heat](a-reserve-for-heat.md): room gathered on a few nodes, against copies of many parts.
- [Placement and compaction in one sitting](reading-placement.md): how they were parted, and the rules that went.

## Coordinators and cells

- [The log: Apache Ratis, on our own network](ratis.md) †: which Raft, and what was replaced in it.
- [Opening a directory](opening-a-directory.md): one snapshot and the entries after it, and how a torn end is told from a lost one.
- [A digest of what was applied](digests.md): how a member finds that it differs, and why the leader is not trusted.
- [The start-up gate](start-up-gate.md) †: a member with an old or empty disk.
- [Restarting a coordinator while another is dead](absent-members.md): the leader marks members absent.
- [Restarting a majority while another is dead](recorded-absences.md): why the store may not vouch for an absence, and `--force` alone.
- [What may cost a leader its office](staying-in-office.md): busy threads, pauses, and a save that outlasted a cut.
- [Failure at peak, and retries that multiply](failure-at-peak.md): cuts, rehearsed take-overs, and one layer that retries.
- [A node that has the data but cannot carry the load](warming-up.md): why `safe_to_stop` waits for the compilers.
- [What one commit costs](one-commit.md) †: wake-ups, pipelining and the floor. See [The hops of a small seal](the-hops-of-a-small-seal.md).
- [Load beside the first entry, and keep the second](one-entry-or-two.md): nodes load a next while its entry commits.
- [Reads are confirmed by a round of heartbeats](reads-by-heartbeat.md): no entry and no disk for a read.
- [Reads go through the log](reads-through-the-log.md) †: the way before that.
- [Cells behind one address](cells.md) †: several groups, and one directory of names.
- [Fencing a cell that has been replaced](ghost-cells.md) †: what a cell must learn before it acknowledges anything. See [A reply is final, and a name says which one it means](final-replies.md).
- [Stopping one request, and a drop under a stream of writes](stopping-one-request.md): why a hang-up does not fence the whole call.
- [What guards a name goes with the name](what-guards-a-name.md): fences, keys, tokens and ids, when a name changes cell.
- [When two cells have one name](two-cells-one-name.md): refuse before a restore, and let the operator choose after one.
- [Backup under compaction, and numbers after a restore](backup.md): copy each collection alone, and jump the numbers.
- [Backups in a bucket, and restoring one collection](restoring-one-collection.md): numbered manifests in place of a lock, a lease on an id, and a clock for each collection.
- [The archive](the-archive.md): the log in the store, when a file may go, and how running nodes pass to a restored cluster.
- [One history number](one-history-number.md): all that nodes, workers and clients keep through a restore, and what keeps it out.
- [What a cut holds, and what it costs](cuts-of-what-was-saved.md): what goes into checkpoints, drafts and backups.
- [Feature levels, and how a change is gated](feature-levels.md): two releases side by side.
- [Handing the lead over](handing-over.md): a leader that stops or is killed costs no election timeout.
- [A new leader's first second](a-new-leaders-first-second.md): why writes fell behind after an election, turn by turn.
- [A leader that gives way](giving-way.md): to a member with a quicker disk or better links.
- [Restarting everything under load](rolling-restart.md): draining a node, and which nodes may stop together.
- [A lease from the store](a-lease-from-the-store.md): why a leader needs the store every 30 s, and what the model refuted.
- [Replying from the archive](replying-from-the-archive.md): a lone coordinator waits for the store, and what that costs.
- [A replacement waits the lease out](outwaiting-the-old-cluster.md): evicting through the store, in place of asking the old coordinators.
- [A restore is a copy unless told to replace](a-restore-is-a-copy.md): one identity for a service, and who inherits it.
- [What a drop keeps](what-a-drop-keeps.md): why the restore, and not the drop, guards a move between cells.
- [One upgrader](one-upgrader.md): old logs, drafts and receipts leave live code.
- [Catching up from the archive](catching-up-from-the-archive.md): coordinators whose disks are behind their archive.

## Writes

- [One token on every changing call](write-tokens.md) †: no late call undoes a later one. See [A reply is final, and a name says which one it means](final-replies.md).
- [A reply is final, and a name says which one it means](final-replies.md): fences, keys and breaks in history.
- [Upload epochs carry both the sweep and idempotency](receipts-and-epochs.md) †: how long keys and uploads count.
- [Receipts at the full rate](receipts-at-the-full-rate.md): numbered writes, and users' keys in 18 bytes.
- [Where a Kafka feeder resumes](kafka-feeder.md): positions in the collections, and a bookmark that may be lost.
- [How the Kafka feeder shows that it has missed nothing](kafka-feeder-exactness.md): a scan ahead of the writes, and a check of each read.
- [Small seals in the log](small-seals-in-the-log.md) †: taking the store off a small write's path. See [A small write is an entry in a tail](the-tail.md).
- [Tails beside drafts](tails-beside-drafts.md): a trail that lags, a draft's writes as lines, and the end of shared seals.
- [The path of a small seal, hop by hop](the-path-of-a-small-seal.md) †: where its time and CPU go, and what each step gained. See [The hops of a small seal](the-hops-of-a-small-seal.md).
- [The hops of a small seal](the-hops-of-a-small-seal.md): the floor, the hops that stay, and the targets that were missed.
- [Emptying the log of 12,000 collections](emptying-the-log.md): room for each collection, and where one group saturates.
- [Concurrent small writes share a seal](shared-seals.md) †: group commit in the worker.
- [The seal's path: hedged uploads, delivery to nodes, parallel builds](seal-path.md) †: where a seal's time goes. See [The path of a bulk seal](the-path-of-a-bulk-seal.md).
- [The path of a bulk seal](the-path-of-a-bulk-seal.md): the roofline, and what each overlap gained.
- [Tracing every seal](tracing-a-seal.md): a critical path without comparing clocks.
- [Patches in layers over a column](column-layers.md): new values without ordinals, and what searches pay for them.
- [The cost of a patch](the-cost-of-a-patch.md): cheaper lookups, the opens that made the p99, and two missed targets.
- [Storing a patch at its own size](pruning-patches.md): patch segments, why their steps cannot be collapsed without the row, and their bytes.
- [Patches and revisions](patches-and-revisions.md) †: edits that need no read. See [Pinned versions go to the disk](pins-on-disk.md), and the next two.
- [Forgetting a revision in two steps](forgetting-a-revision.md): a live row keeps its revision, and no compaction changes an answer.
- [A revision may expire where a trail cannot see it](expiry-beside-a-draft.md): when a late write's outcome is certain, and a 409 for the rest.
- [Weighing a build by its heap](weighing-a-build.md): neither the stored nor the sent length says what rows take to build.
- [Drafts are collections, and a publish is a seal](drafts-and-editions.md) †: publishing, resharding and rollback at one instant. See [A publish carries the collection's history over](carrying-a-publish-over.md).
- [A publish carries the collection's history over](carrying-a-publish-over.md): a draft's trail, and rollbacks that load first.
- [What a publish still got wrong](what-a-publish-still-got-wrong.md): deleted rows' revisions, partly filled copies, deletes by filter, and a breach that was not traced.
- [Importing files](import.md) †: order under parallel batches, and types that lose nothing. See [Types that leave room for tomorrow's file](types-for-tomorrow.md).
- [Types that leave room for tomorrow's file](types-for-tomorrow.md): import takes the wide type, and reads conventions from the file.
- [A condition is saved as it was written](conditions-as-written.md): days as ranges, and when a delete by filter may run under another type.
- [One job replays many deletes by filter](replaying-deletes.md): a publish whose cost grew with their square, and where old revisions go.
- [A small write is an entry in a tail](the-tail.md): a version as a base and a length, and charging without credit.
- [When a copy indexes its tail](tail-on-a-copy.md) †: at once, in spare time, or when a search asks. See [Copies on the write buffer](copies-on-the-buffer.md).
- [Copies on the write buffer](copies-on-the-buffer.md): threads, charges, replay and pins around the buffer.
- [A small write is charged what its line says](exact-charges.md): no guess, and no measurement.
- [What flushes cost with exact charges](flushes-with-exact-charges.md): store writes, and an overload.
- [Promoting a length without a record](promotion-by-position.md): floors, ceilings and one position for each node.
- [Lines in pages](lines-in-pages.md): append-only pages, in files that snapshots name.
- [One form of write in the log](one-form-of-write.md): drafts' writes go to workers, and no segment stays in the log.
- [An upgrade that pauses small writes](paused-small-writes.md): how 0.6.0 rolls to 0.7.0 with one write path.
- [Turning without room](turning-without-room.md): the one cure that we built for four blocked collections, and why it lost.
- [Tails on full nodes](tails-on-full-nodes.md): why `prices` collapsed, and merging a tail into its segments.
- [Tails after a burst](tails-after-a-burst.md): why a failover got writes refused for seconds, and which tails are flushed.
- [Charging the catalog's heap](catalog-heap.md): the rooms for definitions, collections and copied tails.
- [`prices` at full size](prices-at-full-size.md): what gives way first on 300 nodes.
- [The cost of a small write](the-cost-of-a-small-write.md): where the CPU goes, shared wake-ups, and a missed target.
- [Why `tidewell` was dearer and less fresh than in 0.5.0](tidewell-beside-0.5.0.md): guides, compilers and a second commit.
- [Revisions in drafts](revisions-in-drafts.md): how a rebuild keeps the rows' revisions.
- [A guess may only stop an import](import-guesses.md): no line is dropped, and no value is chosen.
- [A home for the small write](a-home-for-the-small-write.md): three interfaces, and the core's modules.

## The object store

- [The store's requests, and finding what it has lost](one-hedger-and-the-scrub.md): hedges, back-off and the scrub.
- [What S3, the SDK and Kubernetes really do](hedges-and-rollouts.md): 409s for hedges, interrupted refreshes, and rollouts by eviction.
- [Slow saves on an S3 store](saving-on-s3.md) †: which part was the store's, and which ours.
- [When a worker may delete its own upload](uploads-in-doubt.md) †: only when no change can name it.
- [Replacing only what is known to be stopped](known-to-be-stopped.md) †: why silence proves nothing, and what does. See [A replacement waits the lease out](outwaiting-the-old-cluster.md).
- [Whose word opens the first cell](whose-word-opens-the-first-cell.md) †: how a restore keeps the old one closed. See [A replacement waits the lease out](outwaiting-the-old-cluster.md).
- [Recording which store, and which backup](recorded-identity.md): a mark in the store, and descent in the catalog.
- [Putting back one object of a lost file](restoring-lost-objects.md): side files that reads fall back to.
- [Finding a lost file early, and mending only what is lost](finding-a-loss-early.md): probes of queued files, and rebuilding one index.
- [Building on the disk](building-on-disk.md): segments of 512 MiB in a heap of 4 GiB, reading parts of objects, and why small writes were slow in `big`.
- [Compacting large segments](compacting-large-segments.md): the longest chain of a merge, and what a slow replacement waits for.
- [One cache, with ranges, parts and peers](the-object-cache.md): moving segments of 512 MB, fetching ahead of room, and a node that returns.

## The engine

- [Coordinating someone else's engine](engine-protocol.md): a sidecar in any language.
- [Atomic changes, metadata and pins for an own engine](what-an-own-engine-lacked.md): why a seal removes, and a compaction does not add.
- [What is in an object, and how much of it is Lucene's](engine-and-index-objects.md) †: flat arrays against Lucene's postings and columns.
- [Each value once: objects format 3](each-value-once.md) †: a hit is put together from its columns.
- [Bulk work](bulk-work.md): one segment for a batch, and what an import still costs.
- [Live rows, for each slice](live-rows.md) †: which rows a version hides.
- [Visiting only the ids that changed](visiting-only-changed-ids.md): opening a version at the cost of its change.
- [The search loop](search-loop.md) †: exact counts, cheaply.
- [Shop search](shop-search.md) †: typos, compounds and BM25 from a frozen summary. See [Typos, forms, synonyms and sizes that work together](composed-expansions.md).
- [Scores without collection statistics](scores-without-statistics.md) †: why `text` ignores rarity.
- [One analyzer for every way to write a word](folded-analyzer.md) †: case, accents, codes and scripts. See [Typos, forms, synonyms and sizes that work together](composed-expansions.md).
- [Typos, forms, synonyms and sizes that work together](composed-expansions.md): how expansions compose, and revisions of analyzers.
- [A query loosens by counts that it takes itself](loosening-in-rounds.md) †: why the summary decides no match, and what that costs. See [A query matches by tiers](tiers.md).
- [Graphs without a second copy of the vectors](vectors-once.md) †: our own HNSW layout.
- [A query at every keystroke of a large catalogue](searching-while-typing.md): matching from the rarest word, and one dictionary for typos.
- [The keys of a shop's page](keys-of-a-shops-page.md): a scope as dead rows, promoted rows as a level, and groups as pairs.
- [Broad filters and facets without a visit to each row](broad-filters-and-facets.md): masks, walks in order, and ordinals that segments share.
- [Sketches from 128 dimensions, and vectors in 8 bits](smaller-vectors.md): what each saves, and how recall is kept in tight clusters.
- [The write buffer](the-write-buffer.md): a tail that is searched in place at any length, its charge, and what each change gained.
- [The size of a summary](summary-size.md): what it lists, and how that was made smaller.
- [A query matches by tiers](tiers.md): no other row changes whether a row matches.

## The query node

- [Which threads run a search](search-threads.md) †: light searches stay on the network thread. See [Collectors, pauses and who goes first](collectors.md).
- [Where a flood waits](overload.md) †: one queue for each collection.
- [Shared limits, slow nodes and large pages](shares-and-slow-nodes.md): no collection holds more than stays free.
- [What a search costs a node](what-a-search-costs.md) †: the roofline, and a target that was missed.
- [Eight times box load](eight-times-box-load.md) †: where the cores go, and why nodes inline less.
- [Searches that outgrow one pass](searches-in-steps.md): how a search with large parts is answered wherever its shards lie.
- [Searching twice](searching-twice.md): why eight times box load fails, and what is left of a search, a small seal and `feed`.
- [The price of a wake-up](the-price-of-a-wake-up.md): what is left of `feed`, a search, `text` and `large`, which all miss their targets.
- [A search waits for memory](waiting-for-memory.md): fetching together what was read in chains, and what the flags cost.
- [What a small seal costs a node](what-a-seal-costs-a-node.md) †: a profile under many small writes.
- [Small objects on the heap](small-objects.md): no file or mapping for a tiny seal.
- [Lanes, and telling a hung load from a slow one](loading.md) †: a seal never waits behind a large load.
- [Keeping memory flat](flat-memory.md) †: the heap in a long run. See [Collectors, pauses and who goes first](collectors.md).
- [Collectors, pauses and who goes first](collectors.md): G1 on nodes, ZGC, the cause of full collections, and control threads.
- [A new cluster's slow seconds](cold-start.md): what the JVM compiles again.
- [Searching copies in memory](copies-in-memory.md): why no search reads a file, and what a load costs.
- [Loans to pinned pages](loans-to-pages.md) †: keeping what a page loads, which was built and removed. See the next entry.
- [A pinned version stays open until its room is wanted](pins-in-memory.md): the open slice as an optional claim.

## Networks, clients and tools

- [Frames on Netty, not gRPC](frames-not-grpc.md) †: the cost of one exchange.
- [What the wire costs beside the message](wire-overhead.md): idle connections and timers.
- [Connections name their cluster and their process](who-is-at-the-other-end.md): reused addresses and ids.
- [A client names its cluster](a-client-names-its-cluster.md) †: a reused address, cells, and a restore. See [A restore is a copy unless told to replace](a-restore-is-a-copy.md).
- [The HTTP server: Netty on the node's own event loops](http-server.md): against Vert.x, and refusing on the headers.
- [Clients that take room and do not use it](stalled-clients.md): room for bodies is only lent.
- [The Java client: transport and hedging](java-client.md) †: hedge on silence. See [Failure at peak, and retries that multiply](failure-at-peak.md).
- [Tokens, browsers, metrics and the console](access-and-monitoring.md) †: tokens in a file, and bounded series. See [One account of health, and quotas](health-and-quotas.md).
- [One account of health, and quotas](health-and-quotas.md): one list of problems, and why a quota counts dead rows.
- [Counting failed writes where they are answered](counting-failed-writes.md): why the node counts, and why a write with no answer counts too.
- [The launcher, local clusters and start-up time](launcher-and-start-up.md) †: builds that never change.
- [A manual that starts from tasks](a-manual-from-tasks.md): what stayed in the docs, and where each tuning rule is.
- [A launcher for many machines, and what the machines did to it](many-machines-launcher.md): one topology file, and why the first runs timed the machines.
- [One codec, which two releases can share](one-codec.md): Protocol Buffers' wire format with Java records as the schema, against CBOR, Kryo and Fory.

## Checking

- [A simulator around the real state machines](simulator.md) †: its choices, and what it found.
- [The simulator judges a busy cluster](judging-under-load.md): the faults that a quiet end hid.
- [One model for every call](a-model-of-every-call.md): replies are judged by the docs, not by the code.
- [Checking answers without holding the rows](answer-checker.md): each row is a function of its batch.
- [The independent check](chaos.md) †: faults on real processes, and every finding.
- [The independent check of 0.4.0](independent-check-0.4.0.md): a model with its own client and checker, what it found, and what it left out.
- [Real groups under seeded faults](real-groups-under-faults.md): which of the log's bugs it finds in 0.4.0, and upgrades from their states.
- [Chaos gives commands, and meets strangers](chaos-commands.md): drops, SIGTERM, long pauses and reused addresses.
- [Fault tests that changed after they were written](changed-fault-tests.md): an audit of each change.
- [The drills of 0.6.0](drills-0.6.0.md): small runs on a busy machine, and the two faults that they showed.
- [Three hangs before 0.3.0](three-hangs.md) †: a stream, a queue and a class initialiser. See [Making a step cost what it changes](what-a-step-costs.md).
- [Followers that were left behind](followers-left-behind.md): two ways in which a brief fault stopped replication for good.
- [A new operator's trial](new-user-trial.md): a model installs it from the manual alone.
- [A review of the layout](layout-review.md) †: a model reads the code.
- [Plain names, the engine's packages and one upgrader](plain-names.md): what moved before 0.6.0, and what could not.
- [The independent checks of 0.5.0](independent-check-0.5.0.md): what testers found in 0.4.0 and in its fixes, and the leads.
- [The independent check of 0.6.0](independent-check-0.6.0.md): the promises, the recorded histories, and what was not tried.
- [The manual's exceptions and disagreements](exceptions-and-disagreements.md): which of 0.4.0's are gone, stand or are open.
- [Spin models of the tail](models-of-the-tail.md): six counterexamples to the design, and the rules of what was built.
- [Failures that showed only on a busy machine](flaky-under-load.md): a pause that had not begun, a command that had failed, and a rule and a test that asserted a speed.
- [Finding racy tests](finding-racy-tests.md): how we shook the timing, and what each way found.
- [Running CI's steps side by side](ci-side-by-side.md): where its time went, and what may overlap.

## Measurements

- [The baseline](baseline.md) †: the first run that met every guard.
- [Running 0.4.0 at full size](full-size-0.4.0.md): the peak, faults and power loss, with the targets met and missed.
- [Running 0.3.0 on many machines](scale-and-faults.md) †: what stopped each attempt, the faults at full size, and the chaos seeds that still fail. See [Making a step cost what it changes](what-a-step-costs.md).
- [What broke at 300 and at 1,000 nodes](scale.md) †: the runs on many machines. See [Making a step cost what it changes](what-a-step-costs.md).
- [Comparing with OpenSearch](opensearch.md): making the comparison fair.
- [The figures of 0.3.0](figures-0.3.0.md) †: every table of that release.
- [The figures of 0.2.0](figures-of-0.2.0.md) †: every table of that release.
- [Measuring small writes with `prices`](measuring-prices.md): a generator on event loops, a judge of racing patches, and what 0.5.0 holds.
- [What closing the losses cost](cost-of-closing-the-losses.md): the main job beside 0.6.0, and a summary that filled the nodes.
- [`prices` with the write buffer](prices-with-the-buffer.md): 12,000 holds, 20,000 is saved but late, and the planner's thread is the limit.
- [Surges with the write buffer](surges-with-the-buffer.md): which are handled now, and which are not.

The figures of 0.4.0, 0.5.0 and early builds of 0.6.0 are [kept together](figures-before-0.6.0.md). So is [what the fixes after 367849ef cost](cost-of-the-fixes.md).
- [Where the time goes at full size](where-the-time-goes.md): each stage of a write beside its limit, and what the machines did meanwhile.
