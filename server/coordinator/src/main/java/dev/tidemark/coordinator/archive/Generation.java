package dev.tidemark.coordinator.archive;

import dev.tidemark.store.ArchiveStore;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A snapshot of the catalog, the unbroken log after it, and later snapshots. Its name begins that
 * of each of its files.
 *
 * @param number above that of every generation that was in the store when this one was claimed
 * @param historyMs the Unix time at which its <em>history</em> began. That is a run of generations
 *     of which each has all the changes of the one before. A break, such as a restore, ends it.
 */
record Generation(long number, long cluster, long historyMs) implements Comparable<Generation> {
  private static final Pattern NAME =
      Pattern.compile("[a-z]+/([0-9]{10})-([0-9a-f]{1,16})-([0-9]{1,18})(\\..*)?");

  /** Sorts after every character of a name. */
  static final String END = "~";

  /** The generation that a file of the archive belongs to. */
  static Optional<Generation> of(String key) {
    Matcher name = NAME.matcher(key);
    return name.matches()
        ? Optional.of(
            new Generation(
                Long.parseLong(name.group(1)),
                Long.parseUnsignedLong(name.group(2), 16),
                Long.parseLong(name.group(3))))
        : Optional.empty();
  }

  String name() {
    return String.format(Locale.ROOT, "%010d-%x-%d", number, cluster, historyMs);
  }

  String claimKey() {
    return ArchiveStore.INDEX + name();
  }

  /** What the names of the files that reach this position of the catalog begin with. */
  String at(long position) {
    return String.format(Locale.ROOT, "%s.%018d", name(), position);
  }

  /** Whether that file goes beyond this position, or is of a later generation. */
  boolean isShortOf(String key, long position) {
    return key.substring(key.indexOf('/') + 1).compareTo(at(position + 1)) >= 0;
  }

  boolean sharesHistoryWith(Generation other) {
    return cluster == other.cluster && historyMs == other.historyMs;
  }

  @Override
  public int compareTo(Generation other) {
    return number != other.number
        ? Long.compare(number, other.number)
        : name().compareTo(other.name());
  }
}
