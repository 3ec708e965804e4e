package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.Served;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.Version;
import dev.tidemark.model.VersionDiff;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A route that searches are, or were, admitted at. The gate holds one reference while it admits at
 * it, and each search holds another. It is reported as pinned until the last is gone.
 */
final class Admission {
  /** As its version defines it. */
  final CollectionSpec spec;

  final Route route;
  final Version version;
  final Served served;
  final Digests digests;
  final References references;

  /** The route's copies or, for pinned cursors, all that have been given the lease. */
  final List<Copy> copies;

  /** What keeps its slices if the barrier does not. */
  final Lease.@Nullable Id lease;

  /** When the entry left this version. */
  volatile long replacedAtMs = Long.MAX_VALUE;

  Admission(
      CollectionSpec spec,
      Route route,
      Version version,
      Served served,
      @Nullable Admission before,
      Runnable unpinned) {
    if (route.version() != version.number()) {
      throw new IllegalArgumentException(route + " is not at version " + version.number());
    }
    this.spec = spec.at(version);
    this.route = route;
    this.copies = route.copies();
    this.version = version;
    this.served = served;
    this.digests =
        before == null || !before.spec.continues(spec)
            ? new Digests(spec.shards(), version.pieces())
            : before.digests.after(VersionDiff.between(before.version, version));
    this.references = new References(unpinned);
    this.lease = null;
  }

  private Admission(
      Admission like,
      Route route,
      List<Copy> copies,
      Version version,
      Served served,
      References references,
      Lease.@Nullable Id lease) {
    this.spec = like.spec;
    this.route = route;
    this.copies = copies;
    this.version = version;
    this.served = served;
    this.digests = like.digests;
    this.references = references;
    this.lease = lease;
  }

  /** The same route with another length of the tail. The two are one to the barrier. */
  Admission at(Served other) {
    return new Admission(this, route, copies, version, other, references, lease);
  }

  /** The same route for the pages of pinned cursors. It pins nothing. */
  Admission under(Lease.Id id) {
    return new Admission(
        this, route, copies, version.withoutPieces(), served, new References(() -> {}), id);
  }

  /** The same at a later route. No two of its copies then have one node's same shard. */
  Admission following(Route later) {
    var all = new ArrayList<>(copies);
    for (Copy copy : later.copies()) {
      ShardSet leased =
          all.stream()
              .filter(known -> known.node().equals(copy.node()))
              .map(Copy::shards)
              .reduce(ShardSet.EMPTY, ShardSet::union);
      if (!leased.containsAll(copy.shards())) {
        all.add(new Copy(copy.node(), copy.shards().minus(leased)));
      }
    }
    return new Admission(this, later, List.copyOf(all), version, served, references, lease);
  }

  ReplicaReport.Pin pin() {
    return new ReplicaReport.Pin(route.id(), route.version());
  }
}
