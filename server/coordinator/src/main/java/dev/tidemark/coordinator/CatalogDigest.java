package dev.tidemark.coordinator;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Draft;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.WriteLog;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A number for a whole catalog, by which members find that they have come apart. It walks the
 * records, so a new field counts without being named here. Snapshots keep digests of it, so it is
 * part of the log's format. An empty field adds nothing, as in the encoding, so one that waits for
 * its feature level changes no digest.
 *
 * <p>A new leader waits for it. So a piece counts by its name and a tail by its sums: the rest of
 * those is copied from log entries, whose bytes are compared anyway.
 */
final class CatalogDigest {
  /**
   * What differs between sound members that came from format 4 at different snapshots: the layout
   * of the receipts' table, and fields that no replay depends on. A version's span counts in {@link
   * #spanOf}.
   */
  private static final Set<String> LEFT_OUT =
      Set.of(
          "CatalogImage.receipts",
          "Counters.orderedAt",
          "Counters.unseen",
          "SavedRows.withdrawable",
          "Transfer.withdrawable",
          "Version.tail");

  private record Part(int place, Method accessor) {}

  /** A part of type Object is a user's JSON, whose numbers may change type when they are stored. */
  private static final ClassValue<List<Part>> PARTS =
      new ClassValue<>() {
        @Override
        protected List<Part> computeValue(Class<?> type) {
          List<RecordComponent> all = List.of(type.getRecordComponents());
          return all.stream()
              .filter(part -> part.getType() != Object.class)
              .filter(part -> !LEFT_OUT.contains(type.getSimpleName() + "." + part.getName()))
              .map(part -> new Part(all.indexOf(part) + 1, accessorOf(part)))
              .toList();
        }
      };

  private CatalogDigest() {}

  static long of(CatalogImage image) {
    return digest(image) + image.collections().stream().mapToLong(CatalogDigest::spanOf).sum();
  }

  /** No entry is older than its edition, so all spans up to that mean the same. */
  private static long spanOf(CollectionState state) {
    TailSpan span = state.current().tail();
    long edition = state.spec().edition();
    return at(
        state.spec().id(),
        at(1, Math.max(span.flushed(), edition)) + Math.max(span.through(), edition));
  }

  /** Items count in any order, since that of a set or a map differs from process to process. */
  private static long digest(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Double number -> Double.doubleToLongBits(number);
      case Number number -> number.longValue();
      case Boolean flag -> flag ? 1 : 0;
      case String text -> text.hashCode();
      case Enum<?> constant ->
          List.of(constant.getDeclaringClass().getEnumConstants()).indexOf(constant);
      case Piece piece ->
          at(
              piece.id(),
              at(piece.segment().change(), digest(piece.shards()))
                  + piece.content().rows().crc32c());
      case WriteLog log -> at(log.count(), log.rows());
      // Releases 0.4.0 and 0.5.0 replayed format 2 with fields that its snapshots lack.
      case Draft draft when draft.sinceFork() == null -> ofParts(draft.asInFormat2());
      case Collection<?> items -> items.stream().mapToLong(item -> at(1, digest(item) + 1)).sum();
      case Map<?, ?> map ->
          map.entrySet().stream()
              .mapToLong(it -> at(digest(it.getKey()), digest(it.getValue()) + 1))
              .sum();
      case Record record -> ofParts(record);
      default -> 0; // Bytes have their checksum beside them.
    };
  }

  private static long ofParts(Record value) {
    long sum = 0;
    for (Part part : PARTS.get(value.getClass())) {
      sum += at(part.place(), digest(read(part, value)));
    }
    return sum;
  }

  private static long at(long place, long value) {
    long mixed = value * (2 * place + 1) * 0x9E3779B97F4A7C15L;
    return mixed ^ (mixed >>> 29);
  }

  private static Method accessorOf(RecordComponent part) {
    Method accessor = part.getAccessor();
    accessor.setAccessible(true);
    return accessor;
  }

  private static @Nullable Object read(Part part, Object record) {
    try {
      return part.accessor().invoke(record);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + part.accessor(), e);
    }
  }
}
