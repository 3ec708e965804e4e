/**
 * Who gets the nodes' memory. {@code docs/memory.md} argues why a version can always turn, and
 * {@code verify/spec/memory.pml} checks that. Read it in this order:
 *
 * <ol>
 *   <li>{@code Claim}: the three kinds of claim.
 *   <li>{@code Ledger}: one node's two lines, and its sum of each replica's {@code Share}. It alone
 *       says whether a claim fits. What does not is a {@code Shortage} on its {@code Waitlist}.
 *   <li>The three that ask it, for one collection: {@code WriteAdmission} before a write is saved,
 *       {@code Reservations} before a saved change is loaded, and {@code ReplicaAdmission} before a
 *       copy is.
 *   <li>{@code Accounts}, which books the result, with the bytes that {@code Footprint} adds up.
 * </ol>
 *
 * <p>All of these are retryable, and nothing is saved.
 *
 * <ul>
 *   <li>503 {@code no_room}: The write would take one of its nodes past its line. In a large write,
 *       a patch of text or a vector, or an upsert, needs room for two whole rows, until a
 *       compaction has stored it.
 *   <li>429 {@code backlog}: Four or more of the collection's writes wait to be served, and the
 *       oldest has for 500 ms. It then takes one write a second. Behind one load that has run for 5
 *       s, and in a new leader's first 5 s, up to 256 may wait.
 *   <li>429 {@code backlog}: It has 512 segments more than compaction would leave, or unmerged ones
 *       of 8% of a node's budget, and a compaction is running.
 *   <li>429 {@code backlog}: Its tail takes 8% of a node's budget, or tails have filled a node up
 *       to its headroom for 2 s, and flushes are getting through.
 *   <li>429 {@code backlog}: 2,000 of its writes wait to be served, or 4,000 for a batch of nothing
 *       but deletes.
 *   <li>429 {@code backlog}: Its publish or rollback is slow to be served, or it has had its share
 *       of keys or of the tails' room.
 * </ul>
 *
 * <p>{@code no_room} also starts the cure. For the next 5 s the node's collections compact away any
 * waste that they have, and shards move as if the write had been saved, with the rows that its
 * patches give. A retry therefore succeeds if other nodes have room for a shard outside their
 * headroom. Until it does, the same write is refused without being built again.
 *
 * <p>The catalog knows no ids, so a batch of such patches needs room for the largest rows that it
 * could meet, and for the values that it adds, with their indexes. An index that is yet to be
 * rebuilt counts ten times in that, so new index settings get {@code no_room} too while patches
 * wait that could then lack room. On a full node, send a large one in parts. A segment that does
 * not say which of its rows are large, as those of 0.4.0 do not, counts at its worst. A refused
 * patch has such segments rewritten, so its retry is weighed by their real rows.
 *
 * <p>A full cluster takes deletes until they fill the 2% between the lines. The next get {@code
 * no_room} until compaction has freed their rows, so retry them. A delete is charged about the
 * length of its id, and a batch at least 768 bytes for its rows and for each index. Send them in
 * batches that hold nothing else, of under 1% of a budget.
 *
 * <p>A delete with a revision stays in memory for about four days, even if there was no such row. A
 * batch with such a delete of a row that does not exist therefore gets only the first half of that
 * room. If those have filled it, delete some rows that do exist, and they go on. A deleted row's
 * revision takes less room than the row did, but for a row of a few bytes hardly less.
 *
 * <p>A node whose budget has shrunk may owe room to saved writes, or to a copy. Deletes do not wait
 * for that, and what it owes loads as they make room. But a collection's changes take effect in
 * order. Its own deletes help a write that waits only if they delete the rows that this write
 * brings.
 *
 * <p>If a node's only copies take over 98% of a smaller budget, deletes get half of what is free.
 * They help if what they leave of some segment fits the other half. Otherwise the refusal advises
 * more room, or dropping a collection.
 *
 * <p>A node can come back with a smaller budget, or be lost, after a write was saved. The cluster
 * then does these things in order:
 *
 * <ol>
 *   <li>Shards move to nodes with room, and segments that were built for the larger budget are
 *       split. A split needs its segment's room twice. If no node has that, one is cleared for it,
 *       and may give up second copies meanwhile.
 *   <li>If a shard's only copy still lacks room after 3 s, or the node has no slot, it gives up
 *       shards that have a copy elsewhere. Budgets that hold one copy but not two thus go on
 *       serving, and the copies come back when there is room.
 *   <li>A collection that has no copy of some shard is flushed and compacted in the store, as a
 *       sleeper is. So its tail comes to need room only for its live rows.
 *   <li>If nothing helps, the collection keeps serving its current version and is {@code blocked},
 *       naming the node and the bytes missing. Other collections go on answering. It clears by
 *       itself when you add a node, give one a larger budget, lower {@code copies}, drop a
 *       collection or delete rows.
 * </ol>
 *
 * <p>Each segment has an overhead of up to 20 KB for its rows and for each index. On budgets of a
 * few megabytes the splits can thus fill a node. A collection whose writes are then refused is
 * {@code blocked} too.
 */
package dev.tidemark.core.planner.memory;
