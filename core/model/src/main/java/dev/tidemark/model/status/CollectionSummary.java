package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.Residency;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One line of the list of collections.
 *
 * @param saved the newest seal
 * @param lagMs how long the oldest seal that is not yet in service has waited
 * @param bytes the charge of one copy of current
 * @param quotaBytes the most that writes may bring {@code bytes} to, or null for no bound
 * @param problems the most serious first
 * @param cell null for a cluster on its own
 * @param ignoredLines the saved lines that had no effect, as far as its copies have counted them
 */
public record CollectionSummary(
    String name,
    int shards,
    int copies,
    Target current,
    @Nullable Target next,
    long saved,
    State state,
    @Nullable Wait blocked,
    long lagMs,
    int segments,
    long bytes,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long quotaBytes,
    List<Problem> problems,
    RecentFreshness recentFreshness,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String cell,
    long ignoredLines,
    Residency residency) {

  public CollectionSummary in(String home) {
    return with(problems, recentFreshness, home);
  }

  public CollectionSummary withFreshness(RecentFreshness recent) {
    return with(Problem.plusFreshness(problems, name, recent), recent, cell);
  }

  public CollectionSummary withProblems(List<Problem> found) {
    return with(found, recentFreshness, cell);
  }

  private CollectionSummary with(
      List<Problem> found, RecentFreshness recent, @Nullable String home) {
    return new CollectionSummary(
        name,
        shards,
        copies,
        current,
        next,
        saved,
        state,
        blocked,
        lagMs,
        segments,
        bytes,
        quotaBytes,
        found,
        recent,
        home,
        ignoredLines,
        residency);
  }
}
