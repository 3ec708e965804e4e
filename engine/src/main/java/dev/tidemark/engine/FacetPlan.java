package dev.tidemark.engine;

import dev.tidemark.api.Checks;
import dev.tidemark.api.Facet;
import dev.tidemark.api.FacetCount;
import dev.tidemark.api.Filter;
import dev.tidemark.api.Values;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A facet that has been checked against its collection. It counts each value under a <em>key</em>,
 * which is the number of its range, or else the value itself.
 */
public final class FacetPlan {
  private final Facet facet;
  private final Field field;
  private final byte @Nullable [] prefix;

  /** As {@link SortableBytes}. Range 0 lies below the first. */
  private final List<byte[]> bounds = new ArrayList<>();

  FacetPlan(Facet facet, CollectionSpec spec) {
    this.facet = facet;
    field = Checks.field(spec, "facets", facet.field());
    prefix = facet.prefix() == null ? null : SortableBytes.of(facet.prefix());
    for (Object given : Objects.requireNonNullElse(facet.ranges(), List.of())) {
      byte[] bound = SortableBytes.of(Values.of(field, given));
      if (!bounds.isEmpty() && Arrays.compareUnsigned(bounds.getLast(), bound) >= 0) {
        throw Checks.bad(
            "facets: the ranges of field %s must rise".formatted(Checks.quote(field.name())));
      }
      bounds.add(bound);
    }
  }

  public Field field() {
    return field;
  }

  public String name() {
    return facet.name();
  }

  public boolean countsGroups() {
    return facet.count() == Facet.Count.GROUPS;
  }

  /** 0 if it counts values. */
  public int ranges() {
    return bounds.isEmpty() ? 0 : bounds.size() + 1;
  }

  /** The lowest value of any range but the first. */
  public byte[] startOf(int range) {
    return bounds.get(range - 1);
  }

  /** What chooses a range. It has not been {@link Filter#check checked}. */
  public Filter filterOf(int range) {
    List<Object> given = Objects.requireNonNull(facet.ranges());
    Object gte = range == 0 ? null : given.get(range - 1);
    Object lt = range == given.size() ? null : given.get(range);
    return new Filter(field.name(), null, null, null, gte, lt, null, null);
  }

  public boolean hasPrefix() {
    return prefix != null;
  }

  /** Null for a value that is not counted. */
  public byte @Nullable [] keyOf(byte[] value) {
    if (!bounds.isEmpty()) {
      int found = Collections.binarySearch(bounds, value, Arrays::compareUnsigned);
      return keyOfRange(found < 0 ? ~found : found + 1);
    }
    int differs = prefix == null ? -1 : Arrays.mismatch(prefix, value);
    return prefix == null || differs < 0 || differs == prefix.length ? value : null;
  }

  public static byte[] keyOfRange(int range) {
    return SortableBytes.ofLong(range);
  }

  /** All its ranges in order, or else its {@code size} most frequent values. */
  public List<FacetCount> answer(FacetCounts counts, int size) {
    if (bounds.isEmpty()) {
      return counts.top(field.type(), size);
    }
    var byRange = new long[ranges()];
    for (FacetCount each : counts.top(FieldType.LONG, ranges())) {
      byRange[((Long) each.value()).intValue()] = each.count();
    }
    var all = new ArrayList<FacetCount>();
    for (int range = 0; range < byRange.length; range++) {
      Filter ends = filterOf(range);
      all.add(FacetCount.ofRange(ends.gte(), ends.lt(), byRange[range]));
    }
    return all;
  }
}
