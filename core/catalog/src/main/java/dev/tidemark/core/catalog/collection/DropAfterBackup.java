package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Sha256;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A collection moves to another cell by a backup of it alone, a drop and a restore. A write between
 * the first two was acknowledged and lost. Nothing tells that drop from the one of a spoiled
 * collection, so its caller has to ({@code MovedNameTest}).
 */
public final class DropAfterBackup {
  /**
   * What a collection's backups of it alone have.
   *
   * @param contents the {@link #contentsOf} that all of them are known to have
   * @param location a hash of where they are, or {@link #SEVERAL}
   */
  public record Mark(long contents, long location) {
    private static final long SEVERAL = 0;

    /** A scheduled backup says nothing of the one that a move will restore. */
    public Mark after(@Nullable Mark earlier) {
      return earlier == null || earlier.location == location
          ? this
          : new Mark(earlier.contents, SEVERAL);
    }
  }

  private DropAfterBackup() {}

  /**
   * A digest of what its users have given a collection: its writes, settings and checkpoints. It
   * leaves out what changes by itself, such as a checkpoint that expires. An own engine's
   * compactions and swaps count, as they are not ours.
   */
  public static long contentsOf(CollectionState state) {
    CollectionSpec spec = state.newestSpec();
    List<?> contents =
        Arrays.asList(
            spec.opaque() ? state.counters().change() : state.counters().seal(),
            spec.definition(),
            spec.copies(),
            spec.quotaBytes(),
            spec.residency(),
            state.checkpoints().stream()
                .filter(each -> !each.expires())
                .map(it -> List.of(it.name(), it.rows().through(), it.rows().spec().definition()))
                .toList());
    return Sha256.first64Bits(contents.toString().getBytes(StandardCharsets.UTF_8));
  }
}
