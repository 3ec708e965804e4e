package dev.tidemark.core.catalog;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.WriteToken;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers at which revision each subject of a call last changed, so that a call whose {@link
 * WriteToken} is from before that can be refused. A subject is forgotten once every such token has
 * expired, so dropped names do not pile up.
 */
public final class Revisions {
  /** When a subject last changed. */
  public record Mark(long revision, long epoch) {
    Mark laterBy(long epochs) {
      return new Mark(revision, epoch + epochs);
    }
  }

  /** A collection that was dropped. Tokens from then on are above the revision of {@code last}. */
  public record Dropped(String name, long id, Mark last) {}

  /** A {@link Breaks break} at which the epoch went from {@code epoch} to that of {@code to}. */
  public record Jump(long epoch, Mark to) {}

  /** The revisions as an immutable value. */
  public record Image(
      long latest,
      Map<String, Mark> marks,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Dropped> dropped,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Jump> jumps) {
    public Image {
      dropped = Objects.requireNonNullElse(dropped, List.of());
      jumps = Objects.requireNonNullElse(jumps, List.of());
    }
  }

  private long latest;
  private final Map<String, Mark> marks = new LinkedHashMap<>();
  private final List<Dropped> dropped = new ArrayList<>();

  /** Oldest first. */
  private final List<Jump> jumps = new ArrayList<>();

  public Revisions(@Nullable Image image) {
    load(image);
  }

  private void load(@Nullable Image image) {
    if (image != null) {
      latest = image.latest();
      marks.putAll(image.marks());
      dropped.addAll(image.dropped());
      jumps.addAll(image.jumps());
    }
  }

  @Nullable Image image() {
    return latest == 0 && dropped.isEmpty()
        ? null
        : new Image(latest, new LinkedHashMap<>(marks), List.copyOf(dropped), List.copyOf(jumps));
  }

  long latest() {
    return latest;
  }

  /** The revision at which it last changed, or 0 if no token that is still good predates that. */
  public long of(String subject) {
    Mark mark = marks.get(subject);
    return mark == null ? 0 : mark.revision();
  }

  /**
   * @param floor above every revision that these subjects can have had in a forgotten cell
   */
  void mark(List<String> subjects, long epoch, long floor) {
    latest = Math.max(latest, floor) + 1;
    subjects.forEach(subject -> marks.put(subject, new Mark(latest, epoch)));
  }

  void drop(String name, long id, long epoch) {
    dropped.add(new Dropped(name, id, new Mark(latest, epoch)));
  }

  /** The ids of the collections of this name that have been dropped since the token. */
  public LongStream droppedSince(WriteToken token, String name) {
    return dropped.stream()
        .filter(each -> each.last().revision() >= token.revision() && each.name().equals(name))
        .mapToLong(Dropped::id);
  }

  public Stream<String> droppedNames() {
    return dropped.stream().map(Dropped::name);
  }

  /** The rest of each subject that begins so. */
  public Stream<String> subjectsAfter(String prefix) {
    return marks.keySet().stream()
        .filter(subject -> subject.startsWith(prefix))
        .map(subject -> subject.substring(prefix.length()));
  }

  public int subjects() {
    return marks.size();
  }

  /** Goes on after a break, at which no time passed, from what the catalog had before it. */
  public void resume(CatalogImage before, long base) {
    load(before.revisions());
    long skipped = base - before.uploadEpoch();
    marks.replaceAll((_, mark) -> mark.laterBy(skipped));
    dropped.replaceAll(each -> new Dropped(each.name(), each.id(), each.last().laterBy(skipped)));
    latest = Math.max(latest + 1, base);
    jumps.add(new Jump(before.uploadEpoch(), new Mark(latest, base)));
  }

  /** The first revision after the last break that a good token can predate, or 0. */
  public long lastBreak() {
    return jumps.isEmpty() ? 0 : jumps.getLast().to().revision();
  }

  /**
   * The same moment in today's numbering of epochs, so that a break makes no token older. One from
   * the part of the log that was lost is as young as the part that was kept.
   */
  public WriteToken pastBreaks(WriteToken token) {
    if (token.revision() >= lastBreak()) {
      return token;
    }
    long epoch = token.epoch();
    for (Jump jump : jumps) {
      if (token.revision() < jump.to().revision()) {
        epoch = jump.to().epoch() - Math.max(0, jump.epoch() - epoch);
      }
    }
    return new WriteToken(
        epoch, token.revision(), token.requestId(), token.lent(), token.cell(), token.scoped());
  }

  void forgetBefore(long oldestOpenEpoch) {
    marks.values().removeIf(mark -> mark.epoch() < oldestOpenEpoch);
    dropped.removeIf(each -> each.last().epoch() < oldestOpenEpoch);
    if (!jumps.isEmpty() && jumps.getLast().to().epoch() < oldestOpenEpoch) {
      jumps.clear();
    }
  }
}
