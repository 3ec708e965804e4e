package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteLog;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * A collection's small writes that are in no segment of current.
 *
 * <p>Applying the log <em>releases</em> each entry that passes no waiting seal or definition, and
 * gives it a version. A leader may offer any released length, and logs nothing for that. A
 * <em>ceiling</em> takes back the lengths that no leader has offered, and stops the releases until
 * it is lifted. A tail begins with one, as those of earlier releases always have.
 *
 * @param entries the stored form of its {@link #log}, which only the codec reads
 * @param length the number of the last entry that has been released, flushed since or not
 * @param version the number that was given out with that length, or with a base beneath it
 * @param measured what nodes of 0.6.0 took for its entries, newest first. It is read only by the
 *     digest of that release's logs, and goes with those entries.
 * @param uncapped false while {@code length} is a ceiling
 */
public record Tail(
    List<TailEntry> entries,
    long length,
    long version,
    List<Measure> measured,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean uncapped) {
  public static final Tail EMPTY = new Tail(List.of(), 0, 0, List.of(), false);

  /**
   * What a node took for the lines of just these shards.
   *
   * @param through the last entry that it has built
   * @param ratio its bytes over their {@link TailEntry#charge}
   */
  public record Measure(ShardSet shards, long through, double ratio) {}

  /**
   * The most of one, whatever the heap. A new copy is sent the whole tail, and a checkpoint has it
   * as one object.
   */
  public static final long MAX_BYTES = 48 << 20;

  /** The most lines that one job takes from a tail. */
  public static final long JOB_BYTES = 4 << 20;

  public Tail {
    entries = WriteLog.of(entries).readAll();
  }

  public WriteLog log() {
    return WriteLog.of(entries);
  }

  Tail with(WriteLog other) {
    return with(other.readAll());
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  public boolean hasServed() {
    return log().countThrough(length) > 0;
  }

  public int unservedCount() {
    return entries.size() - log().countThrough(length);
  }

  public List<TailEntry> served() {
    return log().read(0, length);
  }

  public List<TailEntry> unserved() {
    return log().readAfter(length);
  }

  /** Whether an entry that came before this change is not in service. */
  public boolean waitsBefore(long change) {
    return log().lastThrough(change) > length;
  }

  /** {@code previous} is the number of the write before it, as an entry or as a seal. */
  public Tail append(
      long change, long previous, long age, long patchCharge, List<ShardLines> lines) {
    long stretch = log().has(previous) ? entries.getLast().stretch() : previous;
    return with(log().append(new TailEntry(change, age, stretch, patchCharge, lines)).readAll());
  }

  public Tail promoted(long newLength, long newVersion) {
    return new Tail(entries, newLength, newVersion, measured, uncapped);
  }

  @JsonIgnore
  public boolean isCapped() {
    return !uncapped;
  }

  public Tail capped(boolean capped) {
    return new Tail(entries, length, version, measured, !capped);
  }

  public Tail with(Measure newest) {
    Stream<Measure> others = measured.stream().filter(old -> !old.shards().equals(newest.shards()));
    return new Tail(
        entries, length, version, Stream.concat(Stream.of(newest), others).toList(), uncapped);
  }

  public Tail trimmed(long flushed) {
    if (log().lastThrough(flushed) == 0) {
      return this;
    }
    List<Measure> left = measured.stream().filter(each -> each.through() > flushed).toList();
    return new Tail(log().trim(flushed).readAll(), length, version, left, uncapped);
  }

  public Tail withoutUnserved() {
    return with(log().freeze(length).readAll());
  }

  /**
   * Without a run whose place a seal has taken. That seal ends the stretch of the entries before
   * it.
   */
  public Tail without(long first, long last) {
    long parted = log().read(last - 1, last).getFirst().stretch();
    var rest = new ArrayList<>(log().read(0, first - 1));
    for (TailEntry later : log().readAfter(last)) {
      long stretch = later.stretch() == parted ? last : later.stretch();
      rest.add(
          new TailEntry(later.change(), later.age(), stretch, later.patchCharge(), later.lines()));
    }
    return with(rest);
  }

  private Tail with(List<TailEntry> others) {
    return new Tail(others, length, version, measured, uncapped);
  }
}
