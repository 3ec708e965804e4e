package dev.tidemark.core.planner;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Gives a hot collection more copies, and takes them away when it has cooled. */
final class Heat {
  /** A node whose searches use this share of its cores sheds load, if the others are calmer. */
  private static final double HOT = 0.25;

  /** A hot collection gets enough copies to use this share of each of its nodes. */
  private static final double WARM = 0.1;

  /** A copy goes if those that stay would then use less than this share of their nodes. */
  private static final double COOL = 0.06;

  private static final long COOL_FOR_MS = 30_000;

  /** Lets the last copy take its load, and the reports show it, before another is added. */
  private static final long SETTLE_MS = 2_000;

  /** Every copy loads every seal, so there is a limit to what more of them can gain. */
  private static final int MAX_COPIES = 32;

  private final Cell cell;
  private final Set<Plan> widened = new LinkedHashSet<>();

  Heat(Cell cell) {
    this.cell = cell;
  }

  /** A new planner takes the copies that it finds beyond the spec's to be there for heat. */
  void adopt(Plan plan) {
    plan.extraCopies = Math.max(0, placedCopies(plan) - plan.state.spec().copies());
    if (plan.extraCopies > 0) {
      widened.add(plan);
    }
  }

  void adjust() {
    List<Node> nodes = cell.nodes.values().stream().filter(Node::open).toList();
    double mean = nodes.stream().mapToDouble(node -> node.load).average().orElse(0);
    for (Node node : nodes) {
      if (node.load > Math.max(HOT, 1.3 * mean)) {
        node.holders.values().stream()
            .max(Comparator.comparingDouble(Heat::load))
            .filter(holder -> load(holder) > COOL)
            .ifPresent(holder -> widen(holder.plan, nodes.size()));
      }
    }
    widened.removeIf(plan -> plan.dropped || plan.extraCopies == 0);
    widened.forEach(this::narrowIfCool);
  }

  /**
   * Goes straight to as many copies as the heat needs, since the two that it had may be drowning.
   */
  private void widen(Plan plan, int nodes) {
    int most = Math.min(nodes, MAX_COPIES);
    boolean settled =
        placedCopies(plan) == plan.wantedCopies()
            && plan.inSync().containsAll(plan.state.placement().serving());
    if (!settled) {
      plan.widenAt = cell.now + SETTLE_MS;
    } else if (cell.now >= plan.widenAt && plan.wantedCopies() < most) {
      long needed = Math.round(plan.wantedCopies() * meanLoad(plan) / WARM);
      plan.extraCopies =
          Math.clamp(needed, plan.wantedCopies() + 1, most) - plan.state.spec().copies();
      plan.widenAt = cell.now + SETTLE_MS;
      plan.hotAt = cell.now;
      widened.add(plan);
      cell.wake(plan);
    }
  }

  private static double meanLoad(Plan plan) {
    return plan.holders.values().stream().mapToDouble(Heat::load).average().orElse(0);
  }

  private void narrowIfCool(Plan plan) {
    if (meanLoad(plan) * plan.wantedCopies() / (plan.wantedCopies() - 1) >= COOL) {
      plan.hotAt = cell.now;
    } else if (cell.now - plan.hotAt >= COOL_FOR_MS) {
      plan.extraCopies--;
      plan.hotAt += COOL_FOR_MS / 10;
      cell.wake(plan);
    }
  }

  private static double load(Holder holder) {
    return holder.node.heat.getOrDefault(holder.plan.name(), 0L) / (1e6 * holder.node.info.cores());
  }

  private static int placedCopies(Plan plan) {
    return plan.allShards().stream()
        .map(shard -> Placer.count(plan.state.placement().serving(), shard))
        .min()
        .orElse(0);
  }
}
