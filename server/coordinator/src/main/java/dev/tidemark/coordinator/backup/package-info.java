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
 * <p>A restore makes a copy, unless it is told to replace. {@link
 * dev.tidemark.coordinator.backup.Recovery} does either from a backup, and {@link
 * dev.tidemark.coordinator.backup.ArchiveRecovery} replaces from the archive. Neither asks the old
 * coordinators anything. The {@link dev.tidemark.coordinator.backup.Evictor} stops them through
 * their store, and {@link dev.tidemark.core.catalog.ServiceIdentity} says whose clients and cells
 * the new cluster takes.
 *
 * <p>Replay later writes from their source, using its saved position. A search whose {@code
 * min_change} names a lost write gets 409. An idempotency key from the twenty minutes before the
 * backup ended still counts if the backup has what its call did. For 10 s, changing calls without a
 * write token get the retryable {@code unavailable}.
 *
 * <p>Versions and change numbers jump to the Unix time in milliseconds times 100, so none is used
 * twice and clients go on working. The time is the later of the restoring machine's and the leading
 * coordinator's. A restore notes it under {@code restores/}, in the new store and in the old one,
 * and is refused if the machine's clock is behind such a note or the backup.
 */
package dev.tidemark.coordinator.backup;
