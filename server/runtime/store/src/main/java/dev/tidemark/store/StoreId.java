package dev.tidemark.store;

import java.io.IOException;

/**
 * Tells a cluster's store from every other place, such as a mount point without its volume.
 *
 * @param mark a random number, which the catalog records
 */
public record StoreId(long cluster, long mark) {
  static final String FOLDER = "stores/";

  /** Says which store is the cluster's. It may block. */
  public interface Source {
    /** Fails if that is not known yet. */
    StoreId get() throws IOException;
  }

  /** The file that marks the store. */
  public String key() {
    return prefix(cluster) + Long.toHexString(mark);
  }

  static String prefix(long cluster) {
    return FOLDER + Long.toHexString(cluster) + ".";
  }
}
