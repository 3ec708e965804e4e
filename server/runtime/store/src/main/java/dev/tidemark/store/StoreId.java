package dev.tidemark.store;

import java.io.IOException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Tells a cluster's store from every other place, such as a mount point without its volume.
 *
 * @param mark a random number, which the catalog records
 */
public record StoreId(long cluster, long mark) {
  static final String FOLDER = "stores/";

  /** One reason why a directory lacks the mark, and its cure. */
  public static final String LATE_MOUNT =
      "If the volume was mounted only after the cluster's first start, the files lie under the mount: stop the cluster, unmount the volume, and move them onto it";

  private static final Pattern KEY =
      Pattern.compile(FOLDER + "([0-9a-f]{1,16})\\.([0-9a-f]{1,16})");

  /** Says which store is the cluster's. It may block. */
  public interface Source {
    /** Fails if that is not known yet. */
    StoreId get() throws IOException;
  }

  /** The file that marks the store. */
  public String key() {
    return prefix(cluster) + Long.toHexString(mark);
  }

  /** Whose mark a file in the folder is, if it is one. */
  static Optional<Long> clusterOf(String key) {
    return of(key).map(StoreId::cluster);
  }

  static Optional<StoreId> of(String key) {
    Matcher mark = KEY.matcher(key);
    return mark.matches()
        ? Optional.of(
            new StoreId(
                Long.parseUnsignedLong(mark.group(1), 16),
                Long.parseUnsignedLong(mark.group(2), 16)))
        : Optional.empty();
  }

  static String prefix(long cluster) {
    return FOLDER + Long.toHexString(cluster) + ".";
  }
}
