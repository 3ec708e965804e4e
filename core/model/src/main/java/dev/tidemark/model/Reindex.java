package dev.tidemark.model;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * What a seal does to the indexes of an older segment.
 *
 * @param add each takes the place of any index of its name
 * @param remove the names of the indexes that go
 */
public record Reindex(long segment, List<Index> add, List<String> remove) {
  public Reindex {
    add = Objects.requireNonNullElse(add, List.of());
    remove = Objects.requireNonNullElse(remove, List.of());
  }

  /** Of the indexes that it adds or removes. */
  public List<String> names() {
    return Stream.concat(add.stream().map(Index::field), remove.stream()).toList();
  }

  public List<StoredObject> objects() {
    return add.stream().map(Index::object).toList();
  }

  public Segment applyTo(Segment old) {
    List<String> names = names();
    Stream<Index> kept = old.content().indexes().stream().filter(it -> !names.contains(it.field()));
    Content content = old.content().withIndexes(Stream.concat(kept, add.stream()).toList());
    return new Segment(old.id(), old.change(), old.origin(), content);
  }
}
