package dev.tidemark.store;

import java.time.Duration;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Says for how long a coordinator acknowledges writes after a look in the store. Each member of a
 * group leaves its own, since their flags may differ.
 */
public record LeaseNote(String member, Duration length) {
  /** The length that a coordinator takes unless it is given another. */
  public static final Duration DEFAULT = Duration.ofSeconds(30);

  private static final Pattern TEXT = Pattern.compile("lease ([0-9]{1,18}) (.+)");

  public static Optional<LeaseNote> parse(String note) {
    return Optional.of(TEXT.matcher(note))
        .filter(Matcher::matches)
        .map(it -> new LeaseNote(it.group(2), Duration.ofMillis(Long.parseLong(it.group(1)))));
  }

  /** As it stands among the group's notes. */
  public String text() {
    return "lease " + length.toMillis() + " " + member;
  }
}
