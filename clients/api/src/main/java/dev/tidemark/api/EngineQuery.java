package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A search of an opaque collection.
 *
 * @param query any JSON value, which only the collection's engine reads
 * @param pin whether its version is kept for a further query
 * @param cursor from an answer whose version was kept, to read that version again
 */
public record EngineQuery(
    RawJson query,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long minVersion,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long minChange,
    int timeoutMs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean pin,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cursor)
    implements SearchCall {
  public EngineQuery {
    Checks.required("query", query);
    timeoutMs = SearchChecks.checkWaiting(minVersion, minChange, timeoutMs);
  }

  public EngineQuery(RawJson query, long minVersion, long minChange, int timeoutMs) {
    this(query, minVersion, minChange, timeoutMs, false, null);
  }

  /** A query of anything that can be written as JSON, which waits for {@code minChange}. */
  public static EngineQuery of(Object query, long minChange) {
    return read(new RawJson(Json.write(query)), 0, minChange, null, false, null);
  }

  /** The same query, whose answer has a cursor for its version. */
  public EngineQuery pinned() {
    return new EngineQuery(query, minVersion, minChange, timeoutMs, true, cursor);
  }

  /** The same query, of the version that a {@link #pinned} one was answered from. */
  public EngineQuery at(EngineAnswer earlier) {
    String its = Checks.required("the earlier answer's cursor", earlier.cursor());
    return new EngineQuery(query, minVersion, minChange, timeoutMs, pin, its);
  }

  @JsonCreator
  static EngineQuery read(
      RawJson query,
      long minVersion,
      long minChange,
      @Nullable Integer timeoutMs,
      boolean pin,
      @Nullable String cursor) {
    int millis = timeoutMs == null ? SearchRequest.DEFAULT_TIMEOUT_MS : timeoutMs;
    return new EngineQuery(query, minVersion, minChange, millis, pin, cursor);
  }

  /** None, since those are the built-in engine's. */
  @Override
  public List<SearchRequest> searches() {
    return List.of();
  }

  @Override
  public EngineQuery withMinVersion(long version) {
    return new EngineQuery(query, version, minChange, timeoutMs, pin, cursor);
  }

  @Override
  public EngineQuery withTimeoutMs(int millis) {
    return new EngineQuery(query, minVersion, minChange, millis, pin, cursor);
  }
}
