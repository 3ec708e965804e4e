/**
 * The copy of the committed log that the leader keeps in the store. {@link
 * dev.tidemark.coordinator.archive.Archiver} has the protocol, and {@code verify/spec/archive.pml}
 * models it.
 *
 * <p>The leading coordinator writes its log to the store about once a second, through a worker or a
 * node, and adds a snapshot now and then. Where replies wait for that, as on a lone coordinator, it
 * writes as soon as one does. An idle cluster writes nothing. {@code tidemark status} shows the
 * archive's lag, and past 10 s that is a problem.
 *
 * <ul>
 *   <li>A file is deleted from the store only once no kept state needs it. So nothing is deleted
 *       while the archive cannot be written, and it keeps some room in reserve to record a drop in
 *       a full store. If its own files are deleted, the leader begins it again.
 *   <li>By default only the latest state is kept. The archive then has two snapshots and the log
 *       since the older one, which is up to about ten times the size of a snapshot, or 16 MiB. Each
 *       has page files of up to twice its tails. Deleted and dropped rows of small writes stay in
 *       it until two more snapshots have been taken.
 *   <li>With {@code --history}, the store also keeps that long's log and snapshots, and every file
 *       that was replaced or dropped in it. They go up to an hour and a half after that.
 *   <li>Through an outage of the store, each coordinator holds the unwritten log in up to a
 *       sixteenth of its heap. Past that, the archive goes on from a new snapshot, and lacks the
 *       states in between.
 *   <li>A restore, {@code replace-member --force}, {@code accept-loss} or a start on old disks
 *       begins a new history. The one before is kept with its files for a day, or for {@code
 *       --history} if that is longer, and {@code --at} reaches it.
 * </ul>
 */
package dev.tidemark.coordinator.archive;
