package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How far an upgrade has come.
 *
 * @param level the feature level in the catalog, or the lowest of all cells'
 * @param newestLevel the highest that any running process supports
 * @param waitingFor the processes that do not support that one, or are absent
 */
public record UpgradeStatus(
    int level, int newestLevel, List<String> waitingFor, List<Member> processes) {
  private static final int NAMED = 10;

  /**
   * A coordinator, a query node or a running worker. An absent one has only its id.
   *
   * @param address where other processes reach it
   * @param incarnation differs for every start of the process
   * @param ready what its readiness probe said, about a second ago
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Member(
      String id,
      @Nullable String release,
      @Nullable FeatureLevels levels,
      @Nullable String address,
      @Nullable String incarnation,
      @Nullable Boolean ready) {
    public static Member absent(String id) {
      return new Member(id, null, null, null, null, null);
    }

    public Member in(String cell) {
      return new Member(cell + "/" + id, release, levels, address, incarnation, ready);
    }

    private boolean supports(int level) {
      return levels != null && levels.contains(level);
    }
  }

  public static UpgradeStatus of(int level, List<Member> processes) {
    int newest =
        processes.stream()
            .mapToInt(each -> each.levels == null ? 0 : each.levels.highest())
            .reduce(level, Math::max);
    List<String> waitingFor =
        processes.stream()
            .filter(each -> newest > level && !each.supports(newest))
            .map(Member::id)
            .toList();
    return new UpgradeStatus(level, newest, waitingFor, processes);
  }

  /** Throws unless the level is {@code target} already, or may be raised to it. */
  public void requireSupportFor(int target) {
    List<Member> behind = processes.stream().filter(each -> !each.supports(target)).toList();
    if (target <= level || behind.isEmpty()) {
      return;
    }
    String who =
        behind.stream()
            .limit(NAMED)
            .map(each -> each.id + (each.levels == null ? " is absent" : " runs " + each.release))
            .collect(Collectors.joining(", ", "", behind.size() > NAMED ? ", and more" : ""));
    throw new TidemarkException(
        ErrorCode.CONFLICT,
        "not every process is known to support feature level %d: %s. Start each on the new release, or forget a node that is gone for good"
            .formatted(target, who));
  }
}
