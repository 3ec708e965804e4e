package dev.tidemark.core.planner.jobs;

import java.util.AbstractList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A list that its first reader works out. The source must read only what is immutable. */
final class LazyList<E> extends AbstractList<E> {
  private final Supplier<List<E>> source;
  private @Nullable List<E> list;

  LazyList(Supplier<List<E>> source) {
    this.source = source;
  }

  private synchronized List<E> list() {
    if (list == null) {
      list = source.get();
    }
    return list;
  }

  @Override
  public E get(int index) {
    return list().get(index);
  }

  @Override
  public int size() {
    return list().size();
  }
}
