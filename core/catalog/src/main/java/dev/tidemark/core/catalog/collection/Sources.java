package dev.tidemark.core.catalog.collection;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Sha256;
import dev.tidemark.model.SourceHistory;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The rules for the positions of streams. A position is saved in the same record as its rows and
 * never expires, so a reader can resume from it however long it was down.
 *
 * <p>A position's mark is one more entry among the positions, under a name that no source can have,
 * so it goes wherever they go. It holds the low bits of its position, and counts only beside that.
 */
public final class Sources {
  static final int MAX = 1_024;

  private static final String MARK = " mark";

  private Sources() {}

  /** Throws unless the write is the next that its source may save. */
  public static void check(CollectionState state, SourcePosition write) {
    if (write.history() != 0 && write.history() != historyId(state)) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "the collection has another history now; read its positions again");
    }
    Map<String, Long> saved = state.sources();
    Long at = saved.get(write.source());
    if (at != null && write.position() <= at) {
      throw new TidemarkException(
          ErrorCode.DUPLICATE, "source " + write.source() + " is at " + at + " already");
    }
    long last = Objects.requireNonNullElse(at, 0L);
    if (write.after() != null && write.after() != last) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "source %s is at %d, and not at %d".formatted(write.source(), last, write.after()));
    }
    if (at == null && positions(saved).size() >= MAX) {
      throw new TidemarkException(
          ErrorCode.CONFLICT, "a collection has at most " + MAX + " sources");
    }
  }

  /** The positions that one seal's writes reach. Each was checked as if it came alone. */
  public static Map<String, Long> of(List<Call.Write> writes) {
    var reached = new TreeMap<String, Long>();
    for (Call.Write write : writes) {
      SourcePosition source = write.source();
      if (source != null && reached.put(source.source(), source.position()) != null) {
        throw new TidemarkException(
            ErrorCode.CONFLICT, "two writes of one source cannot share a seal");
      }
      if (source != null && source.mark() != null) {
        reached.put(source.source() + MARK, (source.position() << Integer.SIZE) | source.mark());
      }
    }
    return reached;
  }

  /** A collection's {@link CollectionState#sources} without the marks. */
  public static Map<String, Long> positions(Map<String, Long> saved) {
    var positions = new TreeMap<>(saved);
    positions.keySet().removeIf(name -> name.endsWith(MARK));
    return Collections.unmodifiableMap(positions);
  }

  public static SourceHistory historyOf(CollectionState state) {
    Map<String, Long> saved = state.sources();
    var marks = new TreeMap<String, Long>();
    saved.forEach(
        (source, position) -> {
          Long mark = saved.get(source + MARK);
          if (mark != null && (int) (mark >>> Integer.SIZE) == position.intValue()) {
            marks.put(source, Integer.toUnsignedLong(mark.intValue()));
          }
        });
    FurthestPositions furthest = FurthestPositions.of(state).afterSwitch(Map.of(), saved);
    return new SourceHistory(
        historyId(state), marks, furthest.known() ? furthest.positions() : null);
  }

  /** It is above 0, and exact as a JSON number. Any gap in the numbers may have lost writes. */
  private static long historyId(CollectionState state) {
    CollectionSpec spec = state.newestSpec();
    long lastGap = spec.lost().isEmpty() ? 0 : spec.lost().getLast().through();
    String history = spec.id() + ":history " + spec.edition() + " " + lastGap;
    return 1 + (Sha256.first64Bits(history.getBytes(StandardCharsets.UTF_8)) >>> 12);
  }

  public static Map<String, Long> advance(Map<String, Long> saved, Map<String, Long> reached) {
    if (reached.isEmpty()) {
      return saved;
    }
    var all = new TreeMap<>(saved);
    reached.forEach(
        (name, value) ->
            all.merge(name, value, name.endsWith(MARK) ? (_, mark) -> mark : Math::max));
    return Collections.unmodifiableMap(all);
  }
}
