package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.status.CollectionUsage;
import dev.tidemark.model.status.Unreachable;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A page of the usage of the collections that the caller may see, by name. */
public record UsageList(
    List<CollectionUsage> collections,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<Unreachable> unreachable,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cursor)
    implements CollectionPage<CollectionUsage> {

  public UsageList {
    unreachable = Objects.requireNonNullElse(unreachable, List.of());
  }
}
