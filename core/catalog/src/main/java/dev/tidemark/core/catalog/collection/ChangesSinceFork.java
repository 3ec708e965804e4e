package dev.tidemark.core.catalog.collection;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection's history from the point where one of its drafts began. The draft's publish carries
 * all of it over, or is refused. No node loads it.
 *
 * @param start the collection at that point. With the entries, it says what each line did there.
 * @param source the collection's definition, which reads all the entries
 * @param entries the collection's writes since, in order and under the collection's own numbers
 * @param carried the entries through this number have become seals of the draft
 * @param overlay null unless they lie on top of the draft's own rows, and can be lifted off again
 * @param missed something else that the collection acknowledged, which cannot be carried over
 * @param ownSources those of which the draft has saved a position. The collection's never move
 *     them.
 * @param noRevisions whether it is known that no row of the start or an entry has a revision
 * @param inFormat4 false if 0.4.0 began it, until it is {@code CatalogRecord.Upgraded}. Until then
 *     the {@code Upgrader} applies its records.
 * @param began the {@link BuildRules#age} of the start, or an earlier one if 0.4.0 began it
 * @param inherited the older definition up to which the draft has taken it over, or null if it has
 *     all of {@code source}
 */
public record ChangesSinceFork(
    SavedRows start,
    CollectionSpec source,
    List<Entry> entries,
    long carried,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Overlay overlay,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String missed,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> ownSources,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean noRevisions,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean inFormat4,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long began,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CollectionSpec inherited) {
  /** Workers keep its {@link #loggedBytes} under about this. */
  public static final long USUAL_LOGGED_BYTES = 2 << 20;

  public ChangesSinceFork {
    ownSources = Objects.requireNonNullElse(ownSources, List.of());
  }

  /**
   * A seal, a cut of the tail, or a folded run of those, under the number of its last write.
   *
   * @param byFilter whether it is one delete by filter, which is to run again on the draft's rows
   * @param folded null unless it is a folded run that has such deletes
   */
  public record Entry(
      long through,
      List<Segment> segments,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean byFilter,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Filters folded) {
    /** The seals in it that are deletes by filter, in order. */
    public List<Long> filters() {
      return folded != null ? folded.seals() : byFilter ? List.of(through) : List.of();
    }

    /** No less than the length of their filters, which a replay holds on a worker's heap. */
    public long filterBytes() {
      if (folded != null) {
        return folded.bytes();
      }
      return byFilter ? segments.getFirst().content().rows().length() : 0;
    }

    public List<Piece> pieces() {
      return segments.stream().map(Piece::whole).toList();
    }
  }

  /** The deletes by filter in a folded run. See {@link Entry#filterBytes}. */
  public record Filters(List<Long> seals, long bytes) {}

  /**
   * What the draft goes back to if it gets another write of its own.
   *
   * @param beneath its rows before the first entry was laid on them
   * @param carried the {@link ChangesSinceFork#carried} then
   * @param tombstones whether the revisions that the collection had at the start are laid on too
   * @param taken the {@link ChangesSinceFork#taken} then, if the definitions that the draft has
   *     taken over since are lifted off too. One that follows keeps them.
   * @param allRevisions false if it was begun below feature level 3, which carries only the
   *     revisions of deletes and of rows that the draft gets
   */
  public record Overlay(
      SavedRows beneath,
      long carried,
      boolean tombstones,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable CollectionSpec taken,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean allRevisions) {}

  public static ChangesSinceFork from(SavedRows start, boolean inFormat4, long began) {
    return new ChangesSinceFork(
        start,
        start.spec(),
        List.of(),
        start.through(),
        null,
        null,
        List.of(),
        lackRevisions(start.pieces()),
        inFormat4,
        began,
        null);
  }

  private static boolean lackRevisions(List<Piece> pieces) {
    return pieces.stream()
        .noneMatch(piece -> !piece.isSummary() && piece.content().mayHaveRevisions());
  }

  /** Whether a row of the start may have a revision. Most patches are known to have none. */
  public boolean mayStartWithRevisions() {
    return start.pieces().stream()
        .filter(piece -> !piece.isSummary())
        .map(Piece::content)
        .anyMatch(it -> it.isOfPatches() ? it.needsEarlierRows() : it.mayHaveRevisions());
  }

  /** Whether the collection has had no publish or rollback since the start. */
  public boolean isOf(CollectionState collection) {
    return start.spec().edition() == collection.newestSpec().edition();
  }

  /** Whether any line on it has a revision or a condition, or is a patch. */
  public boolean hasEdits() {
    return entries.stream()
        .flatMap(entry -> entry.segments().stream())
        .anyMatch(segment -> segment.content().editCount() > 0);
  }

  /** Whether the collection may have let a revision expire by then that the start has not. */
  public boolean mayLackExpiries(long age) {
    return age > began + BuildRules.SURE_EPOCHS;
  }

  /**
   * The last of the collection's writes that it has. Later ones are all in the collection's tail.
   */
  public long through() {
    return entries.isEmpty() ? start.through() : entries.getLast().through();
  }

  public boolean isBehind() {
    return !entries.isEmpty() && entries.getLast().through() > carried;
  }

  /** Whether a delete by filter is among the entries that it is behind by. */
  public boolean isBehindByAFilter() {
    return entries.reversed().stream()
        .takeWhile(entry -> entry.through() > carried)
        .anyMatch(entry -> !entry.filters().isEmpty());
  }

  /** Whether any entry lies on top of the draft's own rows. */
  public boolean hasEntriesOnTop() {
    return overlay != null && carried > overlay.carried();
  }

  /** The draft's own rows, and the entries on top of them. There must be an overlay. */
  public Stream<Piece> ownAndCarried() {
    Overlay over = Objects.requireNonNull(overlay);
    return Stream.concat(
        over.beneath().pieces().stream(),
        entries.stream()
            .filter(entry -> entry.through() > over.carried() && entry.through() <= carried)
            .flatMap(entry -> entry.pieces().stream()));
  }

  public List<Entry> notCarried() {
    return entries.reversed().stream()
        .takeWhile(entry -> entry.through() > carried)
        .toList()
        .reversed();
  }

  /** Pieces that have all the collection's writes through a seal, and maybe some later ones. */
  public List<Piece> rowsThrough(long seal) {
    var pieces = new ArrayList<>(start.pieces());
    pieces.removeIf(Piece::isSummary);
    long last = start.through();
    for (int at = 0; at < entries.size() && last < seal; at++) {
      pieces.addAll(entries.get(at).pieces());
      last = entries.get(at).through();
    }
    return pieces;
  }

  /** All that it keeps in the store. */
  public Stream<Piece> pieces() {
    return Stream.of(
            start.pieces().stream(),
            entries.stream().flatMap(entry -> entry.pieces().stream()),
            overlay == null ? Stream.<Piece>empty() : overlay.beneath().pieces().stream())
        .flatMap(pieces -> pieces);
  }

  /** The bytes of its entries that are in the log, and not yet in the store. */
  public long loggedBytes() {
    return entries.stream()
        .flatMap(entry -> entry.segments().stream())
        .mapToLong(segment -> segment.content().loggedBytes())
        .sum();
  }

  /**
   * Whether a run of entries can be folded across this one's end. A carry takes whole entries, and
   * one that is lifted off begins again where it began before.
   */
  public boolean mayFoldPast(Entry entry) {
    return entry.through() != carried && (overlay == null || entry.through() != overlay.carried());
  }

  /** The run of entries whose segments are exactly these. It is empty if there is none. */
  public List<Entry> runOf(Set<Long> segments) {
    List<Entry> run =
        entries.stream()
            .dropWhile(entry -> !segments.contains(entry.segments().getFirst().id()))
            .takeWhile(entry -> segments.contains(entry.segments().getFirst().id()))
            .toList();
    int count = run.stream().mapToInt(entry -> entry.segments().size()).sum();
    return count == segments.size() ? run : List.of();
  }

  public ChangesSinceFork with(Entry entry) {
    var longer = new ArrayList<>(entries);
    longer.add(entry);
    return new ChangesSinceFork(
        start,
        source,
        List.copyOf(longer),
        carried,
        overlay,
        missed,
        ownSources,
        noRevisions && lackRevisions(entry.pieces()),
        inFormat4,
        began,
        inherited);
  }

  public ChangesSinceFork folded(List<Entry> run, List<Segment> outputs) {
    var shorter = new ArrayList<>(entries);
    int at = shorter.indexOf(run.getFirst());
    shorter.subList(at, at + run.size()).clear();
    var filters =
        new Filters(
            run.stream().flatMap(entry -> entry.filters().stream()).toList(),
            run.stream().mapToLong(Entry::filterBytes).sum());
    shorter.add(
        at,
        new Entry(
            run.getLast().through(), outputs, false, filters.seals().isEmpty() ? null : filters));
    return new ChangesSinceFork(
        start,
        source,
        List.copyOf(shorter),
        carried,
        overlay,
        missed,
        ownSources,
        noRevisions,
        inFormat4,
        began,
        inherited);
  }

  public ChangesSinceFork carriedThrough(long seal, @Nullable Overlay over) {
    return new ChangesSinceFork(
        start,
        source,
        entries,
        seal,
        over,
        missed,
        ownSources,
        noRevisions,
        inFormat4,
        began,
        inherited);
  }

  /** The collection's definition, as far as the draft has taken it over. */
  public CollectionSpec taken() {
    return Objects.requireNonNullElse(inherited, source);
  }

  public ChangesSinceFork withSource(CollectionSpec newer, boolean takenOver) {
    return new ChangesSinceFork(
        start,
        newer,
        entries,
        carried,
        overlay,
        missed,
        ownSources,
        noRevisions,
        inFormat4,
        began,
        takenOver ? null : taken());
  }

  public ChangesSinceFork upgraded(long age) {
    return new ChangesSinceFork(
        start,
        source,
        entries,
        carried,
        overlay,
        missed,
        ownSources,
        noRevisions,
        true,
        age,
        inherited);
  }

  /** The draft has gone back to an earlier one of the collection's definitions. */
  public ChangesSinceFork takenOnlyUpTo(CollectionSpec older) {
    return older.hasLayoutOf(source)
        ? withSource(source, true)
        : withSource(older, true).withSource(source, false);
  }

  public ChangesSinceFork missing(String what) {
    return new ChangesSinceFork(
        start,
        source,
        entries,
        carried,
        overlay,
        what,
        ownSources,
        noRevisions,
        inFormat4,
        began,
        inherited);
  }

  public ChangesSinceFork owning(Set<String> sources) {
    return withOwnSources(
        Stream.concat(ownSources.stream(), sources.stream()).distinct().sorted().toList());
  }

  public ChangesSinceFork disowning(List<String> sources) {
    return withOwnSources(ownSources.stream().filter(it -> !sources.contains(it)).toList());
  }

  private ChangesSinceFork withOwnSources(List<String> all) {
    return new ChangesSinceFork(
        start,
        source,
        entries,
        carried,
        overlay,
        missed,
        all,
        noRevisions,
        inFormat4,
        began,
        inherited);
  }
}
