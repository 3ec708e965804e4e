package dev.tidemark.e2e;

import dev.tidemark.local.ClusterOptions;
import dev.tidemark.local.Role;

/** For a test that replaces a cluster, and so must wait its lease out. */
final class ShortLease {
  private ShortLease() {}

  static ClusterOptions cluster(String name) {
    return Clusters.named(name).arguments(Role.COORDINATOR, "--store-lease", "5s");
  }
}
