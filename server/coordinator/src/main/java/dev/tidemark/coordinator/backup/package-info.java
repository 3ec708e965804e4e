/**
 * Backing up the catalog with its objects while the cluster runs, and restoring them.
 *
 * <p>The location has a store's options and needs its permissions, and {@code restore} takes it
 * too. Give each backup an empty prefix of its own, in another bucket than the store. The command
 * needs temporary space for 16 objects. An update uploads only new objects, and reads again only
 * those whose ETag has changed. If two runs overlap, the first to finish counts and the other
 * fails. You can copy a backup between a directory and a bucket, as with {@code aws s3 sync
 * --delete}.
 *
 * <p>The old cluster must be out of the way. What that takes depends on what the new one takes
 * over:
 *
 * <ul>
 *   <li>a store that another cluster has used: Must be stopped. Once the backup has been checked,
 *       it is evicted: if it starts again it takes no call, and says why.
 *   <li>the place of a first cell that has other cells: Must be stopped, as must any that this
 *       backup was restored into before, or that a cell follows. Every other cell is told.
 *   <li>the place of a later cell: Must be stopped or fenced.
 *   <li>anything else: Must be stopped, or answer that it has no other cells, and is left alone.
 *       The new cluster is a copy, so move your clients over yourself. Nothing shuts the old one
 *       out: if it runs on or starts again, the writes that it takes are not in the new one.
 * </ul>
 *
 * <p>A cluster counts as stopped if the machines of all its coordinators refuse a connection from
 * {@code restore}, or other clusters' coordinators have their addresses. A firewall that rejects
 * connections passes for the machine, so run {@code restore} where it can reach them. If they are
 * silent, the restore is refused. It is also refused if a release before 0.5.0 did not record their
 * addresses, except in the last case above. {@code --assume-stopped} overrides that, for machines
 * that are gone, and for a trial copy of a first cell or of a cluster that is out of reach. It is
 * your word that no client of the service can reach the old cluster, and that it will not start
 * again if it is a first cell or of an earlier release.
 *
 * <p>A restore leaves its coordinators' addresses in the backup's {@code restores/}, where they
 * outlast updates. So make a trial from a copy of the directory, or a later restore of a first cell
 * needs the trial's machines to be found stopped too.
 *
 * <p>Replay later writes from their source, using its saved position. A search whose {@code
 * min_change} names a lost write gets 409. An idempotency key from the twenty minutes before the
 * backup ended still counts if the backup has what its call did. For 10 s, changing calls without a
 * write token get the retryable {@code unavailable}.
 *
 * <p>Versions and change numbers jump to the Unix time in milliseconds times 100, so none is used
 * twice and clients go on working. The time is the later of the restoring machine's and the leading
 * coordinator's. A restore notes it under {@code restores/}, in the store and in a backup that is
 * writable, and is refused if the machine's clock is behind such a note or the backup. So check
 * both clocks first. If both are behind an earlier restore that left no note in this store or this
 * copy of the backup, nothing shows that, and its numbers can be used again.
 */
package dev.tidemark.coordinator.backup;
