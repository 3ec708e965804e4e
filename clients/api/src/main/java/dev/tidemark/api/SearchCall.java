package dev.tidemark.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One or several searches that are answered from one version. */
public sealed interface SearchCall permits SearchRequest, MultiSearchRequest, EngineQuery {
  List<SearchRequest> searches();

  /** The newest version that the caller has seen, or 0 to confirm current with the coordinators. */
  long minVersion();

  /** A seal that the answer must include, or 0. */
  long minChange();

  int timeoutMs();

  /** Whether its version is to be kept for a further call. */
  default boolean pin() {
    return false;
  }

  /** From an earlier answer, which this call goes on from. */
  default @Nullable String cursor() {
    return null;
  }

  SearchCall withTimeoutMs(int millis);

  SearchCall withMinVersion(long version);
}
