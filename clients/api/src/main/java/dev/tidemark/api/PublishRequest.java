package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a publish.
 *
 * @param expectSaved the change that must be the draft's newest write
 * @param minRowsShare the least share of the collection's rows that the draft must have. The
 *     default is 0.9, and 0.5 for a collection of under 100 rows.
 * @param discardChanges whether to drop what the collection acknowledged after the draft began
 * @param discardRevisions whether a draft that began empty goes without the revisions that the
 *     collection had then
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record PublishRequest(
    @Nullable Long expectSaved,
    @Nullable Double minRowsShare,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean discardChanges,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean discardRevisions) {
  public static final PublishRequest DEFAULTS = new PublishRequest(null, null);

  public PublishRequest {
    if (minRowsShare != null && !(minRowsShare >= 0 && Double.isFinite(minRowsShare))) {
      throw Checks.bad("\"min_rows_share\" must be a number that is not negative, such as 0.5");
    }
  }

  /** One that discards nothing. */
  public PublishRequest(@Nullable Long expectSaved, @Nullable Double minRowsShare) {
    this(expectSaved, minRowsShare, false);
  }

  /** One that keeps the revisions. */
  public PublishRequest(
      @Nullable Long expectSaved, @Nullable Double minRowsShare, boolean discardChanges) {
    this(expectSaved, minRowsShare, discardChanges, false);
  }

  public PublishRequest discardingRevisions() {
    return new PublishRequest(expectSaved, minRowsShare, discardChanges, true);
  }

  public PublishRequest discardingChanges() {
    return new PublishRequest(expectSaved, minRowsShare, true, discardRevisions);
  }
}
