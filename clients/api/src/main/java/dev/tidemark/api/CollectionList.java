package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.model.status.Unreachable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A page of the collections that the caller may see, by name. */
public record CollectionList(
    List<CollectionSummary> collections,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Unreachable> unreachable,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cursor)
    implements CollectionPage<CollectionSummary> {

  public CollectionList {
    unreachable = Objects.requireNonNullElse(unreachable, List.of());
  }
}
