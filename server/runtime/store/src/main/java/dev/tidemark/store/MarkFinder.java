package dev.tidemark.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds a cluster's mark before its catalog can say what that is called. Only a listing can find it
 * at first, so its key is then left in a file with a known name. That is only a hint: the mark
 * itself is read each time.
 */
final class MarkFinder {
  private static final Logger LOG = LoggerFactory.getLogger(MarkFinder.class);
  private static final int MAX_KEY_BYTES = 64;

  private final Backend place;
  private volatile String lastFound = "";

  MarkFinder(Backend place) {
    this.place = place;
  }

  boolean hasMark(long cluster) throws IOException {
    if (isMark(cluster, lastFound) || isMark(cluster, readHint(cluster))) {
      return true;
    }
    for (String key : place.listAll(StoreId.FOLDER, StoreId.prefix(cluster))) {
      if (isMark(cluster, key)) {
        leaveHint(cluster, key);
        return true;
      }
    }
    return false;
  }

  private boolean isMark(long cluster, String key) throws IOException {
    boolean found = StoreId.clusterOf(key).equals(Optional.of(cluster)) && place.has(key);
    if (found) {
      lastFound = key;
    }
    return found;
  }

  private String readHint(long cluster) throws IOException {
    try (InputStream hint =
        place.open(hintKey(cluster), 0, MAX_KEY_BYTES).orElseGet(InputStream::nullInputStream)) {
      return new String(hint.readNBytes(MAX_KEY_BYTES), UTF_8);
    }
  }

  private void leaveHint(long cluster, String mark) {
    try {
      if (place.has(hintKey(cluster))) {
        place.delete(List.of(hintKey(cluster)));
      }
      place.put(hintKey(cluster), Payload.of(mark.getBytes(UTF_8)));
    } catch (IOException e) {
      LOG.debug("the next process must list the marks too", e);
    }
  }

  private static String hintKey(long cluster) {
    return Tenancy.GROUPS + Long.toHexString(cluster) + "-mark";
  }
}
