/**
 * The log's files as Ratis 3.3.0 lays them out, and how a member checks them before it starts.
 *
 * <p>It belongs to one member of one cluster. {@code raft/} holds the log, the vote and the latest
 * snapshot of the catalog with its page files, {@code applied} says how far that log went, and
 * {@code member} and {@code roster} say whose it is. Entries, snapshots and backups begin with a
 * format number. A release opens all earlier formats, and refuses later ones.
 *
 * <p>At every start a member checks its files. It keeps the newest sound snapshot and the unbroken
 * entries after it. A kill or a power cut never keeps it from starting.
 *
 * <ul>
 *   <li>Half an entry at the end: It catches up. It goes on without that entry, which nobody was
 *       told is saved.
 *   <li>Any other bad end, past all that it is known to have saved: It catches up. It goes on
 *       without that end, and numbers jump as after a restore.
 *   <li>That a saved entry, its snapshot or a page file is damaged or gone: It catches up, and
 *       until then counts as empty. It refuses to start, and changes nothing.
 * </ul>
 *
 * <p>If a lone coordinator refuses, put its files back as they last were, or restore from the
 * archive. To go on from the entries before the damage instead, create the empty file {@code
 * accept-loss} in its directory. That holds for one start. It then catches up from the archive, and
 * numbers jump. Only if the archive cannot give them back are the later changes lost. Copy the
 * directory and the store first if you hope for a repair.
 *
 * <p>A member refuses to start on a damaged {@code roster}, which holds the cluster's identity.
 * Delete it, and a member of a group gets another from the rest. A lone coordinator refuses to
 * start without one. With {@code accept-loss} it keeps its catalog, as a new cluster. Restart the
 * nodes and workers, and create the store's mark that status names.
 *
 * <p>Whenever numbers jump in a running cluster, the sweep leaves all older files alone for a day,
 * since the lost changes may have named them. Calls that were under way fail with an unknown
 * outcome.
 *
 * <p>Files that were damaged are kept in {@code set-aside/}. Status has a warning for that member
 * until you delete the folder.
 *
 * <p>A snapshot is also checked before it is sent and before it is installed. A running member that
 * cannot read one of its files writes a new snapshot from memory, and has a warning until it
 * restarts.
 */
package dev.tidemark.coordinator.log.files;
