package dev.tidemark.core.planner;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.Waiting;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says which jobs a collection needs: folds, compactions and index rebuilds, in that order. */
final class Chores {
  /** Outputs wait in the store until there is room to stage them. This bounds how many. */
  private static final int MAX_OUTSTANDING = 64;

  /** A backlog of this many small seals is folded, once it has stood for {@link #FOLD_AFTER_MS}. */
  private static final int FOLD_AT = 64;

  private static final long FOLD_AFTER_MS = 1_000;
  private static final long MIN_SEGMENT_BYTES = 256 << 10;
  private static final long MAX_SPANNING_BYTES = 4 << 20;

  private final Cell cell;

  Chores(Cell cell) {
    this.cell = cell;
  }

  BuildRules rules(Plan plan) {
    long cap = Math.min(cell.settings.maxSegmentBytes(), cell.buildableBytes);
    for (Holder holder : plan.holders.values()) {
      cap = Math.min(cap, Math.max(MIN_SEGMENT_BYTES, holder.node.ledger.segmentCap()));
    }
    return new BuildRules(
        plan.state.spec(), cell.catalog.uploadEpoch(), cap, Math.min(cap / 2, MAX_SPANNING_BYTES));
  }

  /** Jobs work on current, or on a long backlog, so most records of a seal's way change nothing. */
  static boolean mayCallForJob(Plan plan, CatalogRecord record) {
    return switch (record) {
      case CatalogRecord.Saved _ -> plan.state.waiting().size() >= FOLD_AT;
      case CatalogRecord.NextChosen _, CatalogRecord.Retired _ -> false;
      default -> true;
    };
  }

  /** The jobs that could start now. Starting one may rule out the others. */
  Stream<Job> wanted(Plan plan) {
    if (plan.waste.size() > 2 * plan.state.newest().pieces().size()) {
      plan.waste
          .keySet()
          .retainAll(
              plan.state.newest().pieces().stream().map(Piece::id).collect(Collectors.toSet()));
    }
    BuildRules rules = rules(plan);
    var compactions = new Compactions(plan, cell.settings, rules);
    long outstanding =
        plan.jobs.size()
            + plan.state.waiting().stream()
                .filter(change -> !(change instanceof Waiting.Seal))
                .count();
    Stream<Job> replacements =
        Stream.concat(compactions.wanted(), rebuilds(plan, rules, compactions));
    return Stream.concat(
        fold(plan, rules, compactions).stream(),
        replacements.filter(
            job ->
                outstanding < MAX_OUTSTANDING
                    || mendsLoss(plan, job)
                    || (job instanceof Job.Compact compact && compact.gather())));
  }

  /** No version loads until all its lost indexes are rebuilt, however many they are. */
  private static boolean mendsLoss(Plan plan, Job job) {
    return job instanceof Job.Rebuild rebuild
        && rebuild
            .segment()
            .content()
            .index(rebuild.field())
            .filter(index -> plan.lost.containsKey(index.object()))
            .isPresent();
  }

  private Stream<Job> rebuilds(Plan plan, BuildRules rules, Compactions compactions) {
    var jobs = new ArrayList<Job>();
    for (Piece piece : plan.state.current().pieces()) {
      for (Index index : piece.content().indexes()) {
        // A compaction that is due may be waiting for a next that cannot load without this index.
        boolean wanted =
            Losses.isGone(plan, index.object(), cell.now)
                || (!rules.spec().wants(index) && !compactions.willRewrite(piece));
        if (wanted && !isSwapping(plan, piece.id(), index.field())) {
          jobs.add(
              new Job.Rebuild(
                  rules,
                  piece.segment(),
                  index.field(),
                  piece.content().rowCount() <= Compactions.QUICK_ROWS / 4));
        }
      }
    }
    return jobs.stream();
  }

  private static boolean isSwapping(Plan plan, long segment, String field) {
    return plan.jobs.values().stream()
            .anyMatch(
                job ->
                    job instanceof Job.Rebuild running
                        && running.segment().id() == segment
                        && running.field().equals(field))
        || plan.state.waiting().stream()
            .anyMatch(
                change ->
                    change instanceof Waiting.Swap swap
                        && swap.segment() == segment
                        && swap.index().field().equals(field));
  }

  private Optional<Job> fold(Plan plan, BuildRules rules, Compactions compactions) {
    List<Waiting.Seal> seals = plan.state.sealsBehindNext();
    if (seals.isEmpty() || plan.jobs.values().stream().anyMatch(job -> job instanceof Job.Fold)) {
      return Optional.empty();
    }
    List<Segment> inputs =
        foldable(plan, seals, rules, compactions).stream()
            .flatMap(seal -> seal.segments().stream())
            .toList();
    boolean quick =
        inputs.stream().mapToLong(segment -> segment.content().rowCount()).sum()
            <= Compactions.QUICK_ROWS;
    return inputs.isEmpty() ? Optional.empty() : Optional.of(new Job.Fold(rules, inputs, quick));
  }

  private List<Waiting.Seal> foldable(
      Plan plan, List<Waiting.Seal> seals, BuildRules rules, Compactions compactions) {
    // Folding one seal alone builds its lost index again.
    for (Waiting.Seal seal : seals) {
      if (!plan.lost.isEmpty()
          && seal.segments().stream()
              .flatMap(segment -> segment.content().indexes().stream())
              .anyMatch(index -> Losses.isGone(plan, index.object(), cell.now))) {
        return List.of(seal);
      }
    }
    // Later seals may have deleted or replaced the rows that do not fit. It is the last resort:
    // a fold enters whole, where its seals might have passed one at a time.
    Plan.Shortage shortage = plan.shortage;
    if (shortage != null
        && shortage.lasting()
        && cell.now - shortage.since() >= FOLD_AFTER_MS
        && seals.size() > 1
        && seals.getFirst().hasRows()
        && !plan.ticket(seals.getFirst()).reserved
        && plan.jobs.isEmpty()
        && plan.state.next() == null
        && plan.staged().isEmpty()
        && plan.state.placement().moving().isEmpty()
        && compactions.wanted().findAny().isEmpty()) {
      return seals;
    }
    // On a full node, deletes can only pass a few at a time.
    if (seals.size() < FOLD_AT || new Headroom(plan).starved()) {
      return List.of();
    }
    // Large seals are left out of a backlog's fold, which would waste what they have loaded ahead.
    List<Waiting.Seal> small =
        seals.reversed().stream()
            .takeWhile(seal -> seal.chargeFor(plan.allShards()) <= rules.maxSpanningBytes() / 2)
            .toList()
            .reversed();
    return small.size() >= FOLD_AT
            && cell.now - plan.ticket(small.getFirst()).savedAt >= FOLD_AFTER_MS
        ? small
        : List.of();
  }
}
