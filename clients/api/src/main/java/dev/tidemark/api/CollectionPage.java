package dev.tidemark.api;

import dev.tidemark.model.status.Unreachable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of a listing that has a line for each collection. */
public interface CollectionPage<T> {

  List<T> collections();

  /** The cells that did not answer, if the caller allowed that. */
  List<Unreachable> unreachable();

  /** Asks for the next page, and is null on the last. */
  @Nullable String cursor();
}
