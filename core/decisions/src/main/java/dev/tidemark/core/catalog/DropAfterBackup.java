package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Sha256;
import dev.tidemark.model.TidemarkException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * A collection moves to another cell by a backup, a drop and a restore. A write between the first
 * two was acknowledged and lost. Nothing tells that drop from the one of a spoiled collection, so
 * its caller has to ({@code MovedNameTest}).
 */
public final class DropAfterBackup {
  /**
   * What a collection's backups have.
   *
   * @param contents the {@link #contentsOf} that all of them are known to have
   * @param location a hash of where they are, or {@link #SEVERAL}
   */
  public record Mark(long contents, long location) {
    private static final long SEVERAL = 0;

    /** A scheduled backup says nothing of the one that a move will restore. */
    Mark after(@Nullable Mark earlier) {
      return earlier == null || earlier.location == location
          ? this
          : new Mark(earlier.contents, SEVERAL);
    }
  }

  /** So many records are a short step for the planner. */
  private static final int PER_CALL = 200;

  private DropAfterBackup() {}

  /**
   * A digest of what its users have given a collection: its writes, settings and checkpoints. It
   * leaves out what changes by itself, such as a checkpoint that expires. An own engine's
   * compactions and swaps count, as they are not ours.
   */
  private static long contentsOf(CollectionState state) {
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

  /** What to tell the catalog of a backup. It leaves out the idle, which are most of a cell. */
  public static List<Call.BackedUp> callsAfter(List<CollectionState> backup, long location) {
    return backup.stream()
        .filter(state -> state.draft() == null && changesMark(state, location))
        .map(it -> new Call.BackedUp.Contents(it.spec().name(), it.spec().id(), contentsOf(it)))
        .gather(Gatherers.windowFixed(PER_CALL))
        .map(some -> new Call.BackedUp(some, location))
        .toList();
  }

  private static boolean changesMark(CollectionState state, long location) {
    return !new Mark(contentsOf(state), location).after(state.backedUp()).equals(state.backedUp());
  }

  /** The marks of those of its collections that still exist. */
  public static List<CatalogRecord.BackedUp> recordsOf(Catalog catalog, Call.BackedUp call) {
    return call.collections().stream()
        .filter(
            it ->
                catalog.collection(it.name()).filter(now -> now.spec().id() == it.id()).isPresent())
        .map(it -> new CatalogRecord.BackedUp(it.name(), new Mark(it.digest(), call.location())))
        .toList();
  }

  /** A cluster that has no cells moves nothing, so its drops are never refused. */
  public static void requireNothingLost(Catalog catalog, CollectionState state) {
    Mark backedUp = state.backedUp();
    boolean hasDrafts = !catalog.draftsOf(state.spec().name()).isEmpty(); // No restore takes those.
    if (backedUp != null
        && (backedUp.contents() != contentsOf(state) || hasDrafts)
        && catalog.directory().cells().isPresent()) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          ("%1$s has drafts or has changed since a backup, so a move to another cell would lose"
                  + " changes. If you are moving it, run its backup with --collection %1$s --drop. If it is"
                  + " spoiled or unwanted, leave the backup as it is and run `tidemark drop %1$s"
                  + " --discard-changes`, or send {\"discard_changes\": true}")
              .formatted(state.spec().name()));
    }
  }
}
