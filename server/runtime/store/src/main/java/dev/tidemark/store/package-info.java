/**
 * The object store: immutable, checksummed files in a directory or behind the S3 API.
 *
 * <p>Give each cluster a directory or prefix of its own, since a sweep deletes the files that its
 * catalog does not know.
 *
 * <ul>
 *   <li>{@code stores/}: A mark for each cluster, with a random number that its catalog records.
 *       The first worker makes it. From then on, no process uploads to a place without it, deletes
 *       there, or counts a file there as lost. So a volume that is not mounted, or a wrong {@code
 *       --store}, loses nothing. If it was deleted, create the file that status names, empty.
 *   <li>{@code stamps/}: A stamp, which tells the store from copies of it. A worker that uploads
 *       adds a new one every few seconds, if most of up to five query nodes see it, and removes
 *       older ones. Only a place with the latest stamp takes uploads. To move a store, stop the
 *       cluster, copy all of it, and start with the new {@code --store}. A worker that is left on
 *       the old place refuses uploads, and says so.
 *   <li>{@code clusters/}: A claim for each cluster. Status warns of another's within five minutes,
 *       and {@code restore} refuses the store. Delete a claim once its cluster is gone. A running
 *       cluster renews its own within seconds.
 *   <li>{@code histories/}, {@code archive/}: The archive: its index, and its log and snapshots.
 *       Leave them. The leader deletes what it no longer keeps.
 *   <li>{@code groups/}, {@code addresses/}, {@code restores/}: The coordinators that were replaced
 *       or evicted, a lone one's directory generation, where they listen, and the restores. Leave
 *       them. Coordinators that have all restarted, a lone one too, wait until a node or worker has
 *       read {@code groups/} in a place with the mark.
 * </ul>
 *
 * <p>While another cluster's mark or claim is there, the sweep deletes only files that this
 * cluster's workers named, and status says so. Deleting the mark of a cluster that is gone gives up
 * its files.
 *
 * <p>For a day after the coordinators went on without a part of their log, as with {@code
 * accept-loss} or {@code replace-member --force}, it deletes no file from before that.
 *
 * <p>A store limits the speed of each request, so an object of 8 MiB or more is read in up to 16
 * ranges at once. A read that is interrupted goes on from the bytes that it has, unless its process
 * restarts. No byte is used until the ranges' checksums add up to the object's. If they do not,
 * ranges are read again until they do.
 *
 * <p>A worker reads whole only the segments that it rewrites. Of the others it reads the ids, and a
 * field only once it needs a value of it. An index rebuild reads the ids and its own field. For
 * this, a rows object of 4 MiB or more that has a file to itself is followed by a checksum for each
 * 64 KiB, and those must add up to the object's. An object without them is read whole.
 *
 * <p>A worker builds large objects on its disk, in files without names, which go when their job or
 * process ends. A file of over 16 MiB goes up in parts of 8 MiB, 16 at once. An upload that fails
 * deletes its parts, and the sweep deletes those of a process that was killed.
 */
package dev.tidemark.store;
