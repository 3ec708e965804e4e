package dev.tidemark.core.protocol;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Background work that the planner gives to a worker. A job that is lost is simply planned again.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
public sealed interface Job {
  /** A quick job mostly waits for the store and the log, so a worker runs more of those at once. */
  int QUICK_PER_SLOT = 8;

  /** Whether it is small, and so runs beside the long jobs instead of behind them. */
  boolean quick();

  /**
   * Rewrites {@code inputs} without the rows that they or {@code context} hide, and submits a
   * {@link Change.Compact} of exactly those inputs.
   *
   * @param context all other pieces of current for the same shards, or null if the job does not
   *     look at them. It may drop a delete only if it has them and none holds the id.
   * @param parts cover the inputs' shards, and each gets outputs of its own: one that spans them if
   *     it has several shards, and otherwise as few as the rules allow
   * @param gather is passed on to the change
   * @param packs whether each part gets as few outputs as the rules allow, which then span its
   *     shards. All but its last are full.
   */
  record Compact(
      BuildRules rules,
      List<Piece> inputs,
      @Nullable List<Piece> context,
      List<ShardSet> parts,
      boolean gather,
      boolean quick,
      boolean packs)
      implements Job {
    public Compact(
        BuildRules rules,
        List<Piece> inputs,
        @Nullable List<Piece> context,
        List<ShardSet> parts,
        boolean gather,
        boolean quick) {
      this(rules, inputs, context, parts, gather, quick, false);
    }

    public Compact {
      ShardSet covered = parts.stream().reduce(ShardSet.EMPTY, ShardSet::union);
      if (!inputs.stream().map(Piece::shards).allMatch(covered::containsAll)) {
        throw new IllegalArgumentException("the rows of shards outside the parts would be lost");
      }
    }
  }

  /**
   * Keeps the newest row or delete of each id of waiting seals, and submits a {@link Change.Fold}.
   *
   * @param deletes the seals among them that are deletes by filter since a draft's fork
   * @param earlier has the collection's writes through seal {@code after}, which say what those did
   */
  record Fold(
      BuildRules rules,
      List<Segment> inputs,
      boolean quick,
      List<Long> deletes,
      List<Piece> earlier,
      long after)
      implements Job {
    public Fold(BuildRules rules, List<Segment> inputs, boolean quick) {
      this(rules, inputs, quick, List.of(), List.of(), 0);
    }
  }

  /**
   * Builds the segments of some tail entries, and submits a {@link Change.Flush}.
   *
   * @param cut the name of the {@link TailCut} that has them, or null if the tail itself does
   * @param merge null if they are to get segments of their own
   */
  record Flush(
      BuildRules rules, List<TailEntry> entries, @Nullable String cut, @Nullable Merge merge)
      implements Job {
    public Flush(BuildRules rules, List<TailEntry> entries, @Nullable String cut) {
      this(rules, entries, cut, null);
    }

    /**
     * Has the entries rewritten together with the collection's segments, so that nothing hidden
     * stays.
     *
     * @param context current's other segments of rows, which are being rewritten already
     * @param parts as for {@link Compact}
     * @param maxCharge if the outputs come to more, the job is done without the merge
     */
    public record Merge(
        List<Piece> inputs, List<Piece> context, List<ShardSet> parts, long maxCharge) {}

    public Flush withoutMerge() {
      return new Flush(rules, entries, cut);
    }

    /** All that a merge rewrites for one of its parts. */
    public List<Piece> mergedIn(ShardSet part) {
      List<Piece> inputs = Objects.requireNonNull(merge).inputs();
      List<TailEntry> its = TailEntry.cutTo(part, entries);
      long unusedId =
          1
              + Stream.concat(inputs.stream(), merge.context().stream())
                  .mapToLong(Piece::id)
                  .max()
                  .orElse(0);
      Stream<Piece> lines =
          its.isEmpty() ? Stream.empty() : Stream.of(TailCut.of(rules.spec().id(), unusedId, its));
      return Stream.concat(Piece.cutTo(part, inputs).stream(), lines).toList();
    }

    /** The segments that it replaces. */
    public List<Piece> inputs() {
      return merge == null ? List.of() : merge.inputs();
    }

    @Override
    public boolean quick() {
      return true;
    }

    /**
     * The job for fewer of its entries, if all of them have come to more than half a node's slot.
     */
    public Optional<Flush> shortened(long charge) {
      long most = rules.maxSegmentBytes() / 2;
      if (cut != null || entries.size() == 1 || charge <= most) {
        return Optional.empty();
      }
      int count = (int) Math.max(1, entries.size() * Math.min(0.5, (double) most / charge));
      return Optional.of(new Flush(rules, entries.subList(0, count), null));
    }

    public Change.Flush changeOf(List<Content> outputs) {
      return new Change.Flush(
          entries.getFirst().change(),
          entries.getLast().change(),
          cut,
          outputs,
          inputs().stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList());
    }
  }

  /**
   * Builds one index from the rows alone, with the rules' settings, and submits a {@link
   * Change.Swap}.
   */
  record Rebuild(BuildRules rules, Segment segment, String field, boolean quick) implements Job {}

  /**
   * Builds a {@link Content#isSummary summary} of {@code segments}, and submits it as the only
   * output of a {@link Change.Compact} of {@code replaced}, which is the last summary or nothing.
   */
  record Summarize(
      BuildRules rules,
      List<Content> segments,
      List<Change.Input> replaced,
      Content.Basis basis,
      boolean quick)
      implements Job {
    public Change.Compact changeOf(StoredObject summary) {
      return new Change.Compact(
          replaced, List.of(Content.summary(rules.spec(), summary, basis)), false);
    }
  }

  /**
   * Rewrites waiting seals that were built for {@code source} by the rules' own definition, and
   * submits a {@link Change.Fold}.
   *
   * @param whole whether the inputs are all the rows of their shards, so that edits are settled
   * @param carry null if they are rewritten line for line
   * @param keeps whether a publish waits, whose next jobs will go to the same worker and read the
   *     same rows
   */
  record Convert(
      BuildRules rules,
      CollectionSpec source,
      List<Piece> inputs,
      boolean whole,
      boolean quick,
      @Nullable Carry carry,
      boolean keeps)
      implements Job {

    public Convert(
        BuildRules rules,
        CollectionSpec source,
        List<Piece> inputs,
        boolean whole,
        boolean quick,
        @Nullable Carry carry) {
      this(rules, source, inputs, whole, quick, carry, false);
    }

    /** What its worker keeps for {@link Carry#KEPT_MS} after it, as far as it has read them. */
    public List<StoredObject> keptObjects() {
      if (!keeps || carry == null) {
        return List.of();
      }
      List<Piece> draftRows = carry.replay() == null ? List.of() : carry.replay().draftRows();
      return Stream.of(inputs, carry.context(), draftRows)
          .flatMap(List::stream)
          .map(piece -> piece.content().rows())
          .filter(rows -> rows.logged() == null)
          .toList();
    }
  }

  /**
   * What a {@link Convert} makes of inputs from a draft's changes since the fork.
   *
   * @param number the seal number that every row of its outputs gets
   * @param after the collection's last seal before the writes that are carried
   * @param began the {@link BuildRules#age} at which the draft began
   * @param replay null unless the kind is {@link Kind#REPLAY}
   */
  record Carry(
      Kind kind,
      long number,
      long after,
      long began,
      List<Piece> context,
      @Nullable Replay replay) {
    public static final long KEPT_MS = 30_000;

    public Carry(Kind kind, long number, long after, long began, List<Piece> context) {
      this(kind, number, after, began, context, null);
    }

    /**
     * What else a replay needs.
     *
     * @param filters the seal numbers of the inputs that are deletes by filter, in order
     */
    public record Replay(List<Long> filters, List<Piece> draftRows) {}

    /** What is kept, and what the context is. */
    public enum Kind {
      /** The lines that took effect after the context, which is the collection's earlier writes. */
      OUTCOMES,
      /** A delete for each row of the context, which is the draft, that passes their filter. */
      MATCHES,
      /** As {@link #REVISIONS}, for ids with no row on either side. For below feature level 3. */
      TOMBSTONES,
      /** As {@link #OUTCOMES}, but each delete by filter runs again at its place among them. */
      REPLAY,
      /** What gives the context, which is the draft, the revisions that the inputs have. */
      REVISIONS
    }
  }

  /**
   * Puts the bytes of a checkpoint's logged objects in one file, one after another, and names that
   * when it {@linkplain FromPeer.JobEnded ends}. Only a leader of release 0.6.0 gives it.
   */
  record Spill(BuildRules rules, String checkpoint, List<StoredObject> objects) implements Job {
    @Override
    public boolean quick() {
      return false;
    }
  }

  /** Reads a waiting change's objects from the store, and has the engine open each. */
  record Verify(long change, List<StoredObject> objects) implements Job {
    private static final long QUICK_BYTES = 16 << 20;

    @Override
    public boolean quick() {
      return objects.stream().mapToLong(StoredObject::length).sum() <= QUICK_BYTES;
    }
  }

  /** Deletes files for which the catalog has no use. */
  record Delete(List<String> files) implements Job {
    @Override
    public boolean quick() {
      return true;
    }
  }

  /**
   * Lists the store, passes the files of upload epochs below {@code uploadFloor} to {@link
   * Call.Unused} a page at a time, and deletes those that come back.
   */
  record Sweep(long uploadFloor) implements Job {
    @Override
    public boolean quick() {
      return false;
    }
  }
}
