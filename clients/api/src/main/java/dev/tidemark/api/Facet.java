package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.StdConverter;

/**
 * Counts a search's matches by one field. In JSON, the field's name alone will do.
 *
 * @param ranges rising bounds of a number or date. It counts below, between and above them.
 * @param prefix counts only the values of a keyword that start with this
 * @param name its key in the answer, which is the field's if left out
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Facet(
    String field,
    @Nullable List<Object> ranges,
    @Nullable String prefix,
    Count count,
    String name) {
  /** What is counted. */
  public enum Count {
    @JsonProperty("rows")
    ROWS,
    /** Those of the search's {@code group_by} that have such a match. */
    @JsonProperty("groups")
    GROUPS
  }

  @JsonCreator(mode = JsonCreator.Mode.PROPERTIES)
  public Facet(
      String field,
      @Nullable List<Object> ranges,
      @Nullable String prefix,
      @Nullable Count count,
      @Nullable String name) {
    this.field = Checks.required("field", field);
    this.ranges = ranges == null ? null : Checks.list("ranges", ranges, Limits.MAX_FACET_BOUNDS);
    this.prefix = prefix;
    this.count = count == null ? Count.ROWS : count;
    this.name = name == null ? field : name;
    if (ranges != null && prefix != null) {
      throw Checks.bad("ranges and prefix cannot go together");
    }
    if (ranges != null && ranges.isEmpty()) {
      throw Checks.bad("ranges must hold at least one bound");
    }
    if (prefix != null) {
      Checks.text("prefix", prefix, Limits.MAX_KEYWORD_BYTES);
    }
    if (!this.name.equals(field)) {
      Checks.atMost("name", this.name.length(), Limits.MAX_NAME_CHARS);
      Checks.text("name", this.name, Integer.MAX_VALUE);
    }
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static Facet of(String field) {
    return new Facet(field, null, null, null, null);
  }

  public Facet withRanges(List<?> bounds) {
    return new Facet(field, List.copyOf(bounds), prefix, count, name);
  }

  public Facet withPrefix(String start) {
    return new Facet(field, ranges, start, count, name);
  }

  public Facet countingGroups() {
    return new Facet(field, ranges, prefix, Count.GROUPS, name);
  }

  public Facet named(String key) {
    return new Facet(field, ranges, prefix, count, key);
  }

  /** Writes a facet that says no more than its field as that field's name. */
  static final class ShortForm extends StdConverter<Facet, Object> {
    @Override
    public Object convert(Facet facet) {
      return facet.equals(of(facet.field)) ? facet.field : facet;
    }
  }
}
