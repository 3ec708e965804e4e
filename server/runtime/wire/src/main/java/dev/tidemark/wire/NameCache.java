package dev.tidemark.wire;

import java.security.Security;

/**
 * How long the JVM remembers a host name's address. A restarted container has no address for a
 * moment and then a new one, and the JVM would keep those answers for 10 and 30 s (NameCacheTest).
 */
public final class NameCache {
  private NameCache() {}

  /** Must come before the first look-up. A flag cannot do it: the JDK's own file would win. */
  public static void shorten() {
    Security.setProperty("networkaddress.cache.ttl", "2");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }
}
