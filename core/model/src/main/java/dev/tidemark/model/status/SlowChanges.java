package dev.tidemark.model.status;

import java.util.List;
import java.util.stream.Stream;

/** The slowest seals of the last hour, served yet or not, the slowest first. */
public record SlowChanges(List<ChangeTrace> changes) {
  public static final int MOST = 50;

  public static SlowChanges of(Stream<ChangeTrace> any) {
    return new SlowChanges(any.sorted(ChangeTrace.SLOWEST_FIRST).limit(MOST).toList());
  }
}
