package dev.tidemark.wire;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster's archive ended, by its leader's word. An archive that lacks its last files looks
 * whole. So every node and worker remembers the last such word, and a restore asks them for it
 * ({@code ArchiveRestoreTest}).
 *
 * @param lastKey the file that goes furthest, or null if the leader has yet to find or begin its
 *     generation
 * @param lagMs the age of the oldest change that it lacked
 * @param timeMs the Unix time at which the leader said so
 */
public record ArchiveEnd(long cluster, @Nullable String lastKey, long lagMs, long timeMs) {
  /** From the leader to its nodes and workers. */
  public static final Topic<ArchiveEnd> TOPIC = Topic.of(61, ArchiveEnd.class);

  /**
   * Any cluster may ask. A node or worker answers for itself, and a coordinator for all that are
   * connected to it. It takes any value.
   */
  public static final Method<Boolean, Heard> ASK = Method.of(62, Boolean.class, Heard.class);

  private static final long TIMEOUT_MS = 5_000;

  /** What some processes were last told. */
  public record Heard(List<ArchiveEnd> ends) {
    static final Heard NOTHING = new Heard(List.of());

    /**
     * One process's next word. If that names no file, it keeps the last one's file and the start of
     * its lag, of which a leader that has restarted knows nothing. A restored cluster does not take
     * on the lag of the one that it replaced, or the time of the restore would count as lost
     * changes ({@code ArchiveEndTest}).
     */
    Heard then(ArchiveEnd next) {
      if (next.lastKey != null || ends.isEmpty()) {
        return new Heard(List.of(next));
      }
      ArchiveEnd last = ends.getLast();
      long lagMs =
          last.lagMs == 0 || last.cluster != next.cluster
              ? next.lagMs
              : Math.max(next.lagMs, last.lagMs + next.timeMs - last.timeMs);
      return new Heard(List.of(new ArchiveEnd(next.cluster, last.lastKey, lagMs, next.timeMs)));
    }
  }

  /** Asks them all, and does without those that do not answer. */
  public static CompletableFuture<Heard> heardBy(List<Connection> peers) {
    List<CompletableFuture<Heard>> answers =
        peers.stream()
            .map(peer -> peer.call(ASK, true, TIMEOUT_MS).exceptionally(_ -> Heard.NOTHING))
            .toList();
    return CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                new Heard(
                    answers.stream().flatMap(it -> it.join().ends().stream()).distinct().toList()));
  }
}
