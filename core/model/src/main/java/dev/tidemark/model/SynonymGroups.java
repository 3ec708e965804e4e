package dev.tidemark.model;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A collection's synonyms, packed into one text. As lists of strings the largest took 450 KB and
 * more, again in each definition that was read. Packed they take a sixth of that, and equal lists
 * are one instance in a process.
 */
public final class SynonymGroups extends AbstractList<List<String>> implements RandomAccess {
  private static final Interner<SynonymGroups> INSTANCES = new Interner<>();
  private static final SynonymGroups NONE = new SynonymGroups(List.of());
  private static final int HEADER_BYTES = 192;

  private final String text;

  /** Where each phrase starts in the text, and then where the last ends. */
  private final int[] phraseStarts;

  /** The number of each group's first phrase, and then how many phrases there are. */
  private final int[] groupStarts;

  private final int hash;
  private final long heapBytes;

  private SynonymGroups(List<List<String>> groups) {
    var all = new StringBuilder();
    phraseStarts = new int[groups.stream().mapToInt(List::size).sum() + 1];
    groupStarts = new int[groups.size() + 1];
    int phrases = 0;
    for (int group = 0; group < groups.size(); group++) {
      for (String phrase : groups.get(group)) {
        phraseStarts[++phrases] = all.append(phrase).length();
      }
      groupStarts[group + 1] = phrases;
    }

    text = all.toString();
    hash = groups.hashCode();
    long perChar = text.chars().allMatch(each -> each <= 0xFF) ? 1 : 2;
    heapBytes =
        HEADER_BYTES + perChar * text.length() + (long) Integer.BYTES * (phrases + groups.size());
  }

  public static SynonymGroups of(List<List<String>> groups) {
    if (groups instanceof SynonymGroups packed) {
      return packed;
    }
    return groups.isEmpty() ? NONE : INSTANCES.intern(new SynonymGroups(groups));
  }

  public long heapBytes() {
    return heapBytes;
  }

  @Override
  public List<String> get(int group) {
    return IntStream.range(groupStarts[group], groupStarts[group + 1])
        .mapToObj(phrase -> text.substring(phraseStarts[phrase], phraseStarts[phrase + 1]))
        .toList();
  }

  @Override
  public int size() {
    return groupStarts.length - 1;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof SynonymGroups packed
        ? text.equals(packed.text)
            && Arrays.equals(phraseStarts, packed.phraseStarts)
            && Arrays.equals(groupStarts, packed.groupStarts)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
