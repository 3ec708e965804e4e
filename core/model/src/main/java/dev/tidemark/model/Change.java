package dev.tidemark.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One atomic entry of a collection's catalog. Its objects are durable before it is submitted. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
public sealed interface Change {
  /** The objects that it brings in. */
  List<StoredObject> objects();

  /**
   * Adds rows. No id occurs twice among its segments. In an opaque collection it may also
   * <em>alter</em> older segments, in the same version.
   *
   * @param remove the ids of the segments that go
   */
  @JsonTypeName("seal")
  record Seal(
      List<Content> segments,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Long> remove,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Reindex> reindex)
      implements Change {
    public Seal {
      segments = Objects.requireNonNullElse(segments, List.of());
      remove = Objects.requireNonNullElse(remove, List.of());
      reindex = Objects.requireNonNullElse(reindex, List.of());
    }

    public Seal(List<Content> segments) {
      this(segments, List.of(), List.of());
    }

    public boolean alters() {
      return !remove.isEmpty() || !reindex.isEmpty();
    }

    @Override
    public List<StoredObject> objects() {
      List<StoredObject> objects = objectsOf(segments);
      reindex.forEach(each -> objects.addAll(each.objects()));
      return objects;
    }
  }

  /** Takes back all of an opaque collection's seal that is not yet served. */
  @JsonTypeName("withdraw")
  record Withdraw(long seal) implements Change {
    @Override
    public List<StoredObject> objects() {
      return List.of();
    }
  }

  /**
   * Replaces parts of current by segments with the same visible rows.
   *
   * @param gather whether this only gathers small segments, for a later compaction to merge into
   *     each shard's own
   */
  @JsonTypeName("compact")
  record Compact(List<Input> inputs, List<Content> outputs, boolean gather) implements Change {
    @Override
    public List<StoredObject> objects() {
      return objectsOf(outputs);
    }
  }

  /** The rows that a compaction takes from one segment: all that it has for {@code shards}. */
  record Input(long segment, ShardSet shards) {}

  /** Replaces one index of a segment of current. */
  @JsonTypeName("swap")
  record Swap(long segment, Index index) implements Change {
    @Override
    public List<StoredObject> objects() {
      return List.of(index.object());
    }
  }

  /**
   * Replaces a run of waiting seals, given by the ids of all their segments, with one that enters
   * whole. It keeps every delete.
   */
  @JsonTypeName("fold")
  record Fold(List<Long> inputs, List<Content> outputs) implements Change {
    @Override
    public List<StoredObject> objects() {
      return objectsOf(outputs);
    }
  }

  /**
   * Replaces a run of tail entries by segments with the same writes.
   *
   * @param cut the name of the {@link TailCut} that has them, or null if the tail itself does
   * @param inputs the segments that it has merged them with, and replaces too
   */
  @JsonTypeName("flush")
  record Flush(
      long first, long last, @Nullable String cut, List<Content> outputs, List<Input> inputs)
      implements Change {
    @Override
    public List<StoredObject> objects() {
      return objectsOf(outputs);
    }
  }

  private static List<StoredObject> objectsOf(List<Content> segments) {
    var objects = new ArrayList<StoredObject>();
    segments.forEach(content -> objects.addAll(content.objects()));
    return objects;
  }
}
