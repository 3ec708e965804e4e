package dev.tidemark.core.entry;

import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Served;
import dev.tidemark.model.Version;
import dev.tidemark.model.VersionDiff;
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
      Version version,
      Served served,
      References references,
      Lease.@Nullable Id lease) {
    this.spec = like.spec;
    this.route = like.route;
    this.version = version;
    this.served = served;
    this.digests = like.digests;
    this.references = references;
    this.lease = lease;
  }

  /** The same route with another length of the tail. The two are one to the barrier. */
  Admission at(Served other) {
    return new Admission(this, version, other, references, lease);
  }

  /** The same route for the pages of pinned cursors. It pins nothing. */
  Admission under(Lease.Id id) {
    return new Admission(this, version.withoutPieces(), served, new References(() -> {}), id);
  }

  ReplicaReport.Pin pin() {
    return new ReplicaReport.Pin(route.id(), route.version());
  }
}
