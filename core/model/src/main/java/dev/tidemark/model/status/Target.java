package dev.tidemark.model.status;

import dev.tidemark.model.Served;
import dev.tidemark.model.Version;

/** A version's number and watermark. */
public record Target(long version, long through) {
  public static Target of(Served served) {
    return new Target(served.version(), served.through());
  }

  public static Target of(Version version) {
    return new Target(version.number(), version.through());
  }
}
