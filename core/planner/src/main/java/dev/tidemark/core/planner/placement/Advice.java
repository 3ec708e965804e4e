package dev.tidemark.core.planner.placement;

import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The adviser's answer.
 *
 * @param proposals in order. Each builds on those before it.
 * @param verdicts the collections of which there is something new to say, by name
 * @param open the nodes that were open to new copies
 * @param lackToDrain for each draining node, what the others lack to take its copies
 * @param more whether it stopped early while it was still finding moves
 */
record Advice(
    List<Proposal> proposals,
    Map<String, Verdict> verdicts,
    Set<String> open,
    Map<String, Long> lackToDrain,
    boolean more) {

  /**
   * New serving copies for one collection. It names no version, since a busy collection would
   * reject every proposal.
   *
   * @param before the serving copies that it was made for
   * @param assignments the shards that some nodes are to serve instead
   * @param overdraws whether it may take a node past its line, as a shard that is not served may
   */
  record Proposal(
      CollectionSpec spec, List<Copy> before, List<Copy> assignments, boolean overdraws) {}

  /**
   * How a collection's placement stands.
   *
   * @param askedCopies its spec's copies when this was said
   * @param wantedCopies those, and any for heat
   * @param unhelped whether something is wrong, and the last search found nothing to do about it
   * @param toPart the runs of shards that could leave a full node, if they had their own segments
   */
  record Verdict(
      int askedCopies,
      int wantedCopies,
      boolean unhelped,
      List<Crowding> crowding,
      List<ShardSet> toPart) {}
}
