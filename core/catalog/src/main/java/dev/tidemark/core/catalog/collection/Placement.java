package dev.tidemark.core.catalog.collection;

import dev.tidemark.model.Copy;
import dev.tidemark.model.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/**
 * Where a collection's copies are. A copy only ever goes down this list, unless it is wanted again:
 *
 * @param serving the copies that are wanted, at most one on a node
 * @param moving no longer wanted, but kept up to date until the serving copies are in sync
 * @param leaving given no new versions, and kept until no retained route uses them
 * @param leaders for each node that leads any shard, the shards that it leads
 */
public record Placement(
    List<Copy> serving, List<Copy> moving, List<Copy> leaving, List<Copy> leaders) {
  public static final Placement NONE = new Placement(List.of(), List.of(), List.of(), List.of());

  public Placement {
    serving = List.copyOf(serving);
    moving = List.copyOf(moving);
    leaving = List.copyOf(leaving);
    leaders = List.copyOf(Objects.requireNonNullElse(leaders, List.of())); // Format 1 names none.
  }

  /** The copies that follow current and next. */
  public List<Copy> following() {
    return moving.isEmpty() ? serving : plus(serving, moving);
  }

  public List<Copy> all() {
    return leaving.isEmpty() ? following() : plus(following(), leaving);
  }

  /** Whether both have the same copies, whichever of them lead. */
  public boolean hasCopiesOf(Placement other) {
    return Objects.equals(serving, other.serving)
        && Objects.equals(moving, other.moving)
        && Objects.equals(leaving, other.leaving);
  }

  /** The nodes that admit searches. */
  public List<String> entries() {
    return following().stream().map(Copy::node).distinct().toList();
  }

  public ShardSet servedBy(String node) {
    for (Copy copy : serving) {
      if (copy.node().equals(node)) {
        return copy.shards();
      }
    }
    return ShardSet.EMPTY;
  }

  /**
   * The copies that the user asked for. Of a shard's serving copies those are the oldest, and the
   * rest are extra.
   */
  public List<Copy> asked(int copies) {
    if (serving.size() <= copies) {
      return serving;
    }
    var asked = new ArrayList<Copy>();
    var coverage = new Coverage();
    for (Copy copy : serving) {
      ShardSet shards = copy.shards().minus(coverage.atLeast(copies));
      if (!shards.isEmpty()) {
        asked.add(new Copy(copy.node(), shards));
        coverage.add(shards);
      }
    }
    return asked;
  }

  /** Has each node serve exactly these shards. Its present copy starts to move. */
  public Placement assign(List<Copy> copies) {
    Placement result = this;
    for (Copy copy : copies) {
      result = result.assign(copy.node(), copy.shards());
    }
    return result;
  }

  /** The same for one node. The copy keeps its age, so one that was asked for stays so. */
  public Placement assign(String node, ShardSet shards) {
    var old = new Copy(node, servedBy(node));
    var wanted = new Copy(node, shards);
    var nowServing = new ArrayList<>(minus(serving, old));
    nowServing.addAll(
        old.shards().isEmpty() ? serving.size() : serving.indexOf(old), unlessEmpty(wanted));
    return new Placement(
        nowServing, minus(plus(moving, unlessEmpty(old)), wanted), minus(leaving, wanted), leaders);
  }

  public Placement leave(Copy copy) {
    return new Placement(serving, minus(moving, copy), plus(leaving, List.of(copy)), leaders);
  }

  /** Has a node go on following with some shards that it is to lose. */
  public Placement keepMoving(Copy copy) {
    return following().contains(copy)
        ? this
        : new Placement(serving, plus(moving, unlessEmpty(copy)), minus(leaving, copy), leaders);
  }

  public Placement remove(Copy copy) {
    ShardSet kept =
        Copy.shardsOf(
            minus(all(), copy).stream().filter(other -> other.node().equals(copy.node())).toList());
    return new Placement(
        serving,
        moving,
        minus(leaving, copy),
        ledBy(
            leader ->
                leader.node().equals(copy.node())
                    ? leader.shards().intersection(kept)
                    : leader.shards()));
  }

  /** Makes {@code node} the leader of {@code shards} too. */
  public Placement lead(String node, ShardSet shards) {
    var led =
        new Copy(
            node,
            Copy.shardsOf(leaders.stream().filter(leader -> leader.node().equals(node)).toList())
                .union(shards));
    return new Placement(
        serving,
        moving,
        leaving,
        plus(ledBy(leader -> leader.shards().minus(led.shards())), unlessEmpty(led)));
  }

  /**
   * The same nodes for another number of shards. A copy whose share comes to no shard leaves. Those
   * that leave keep their old shards, by which the retained routes know them.
   */
  public Placement scaled(int from, int to) {
    List<Copy> nowServing = scaled(serving, from, to);
    List<Copy> nowMoving =
        scaled(moving, from, to).stream().filter(copy -> !nowServing.contains(copy)).toList();
    List<Copy> emptied =
        following().stream().filter(copy -> copy.shards().scaled(from, to).isEmpty()).toList();
    return new Placement(
        nowServing,
        nowMoving,
        plus(leaving, emptied).stream()
            .filter(copy -> !nowServing.contains(copy) && !nowMoving.contains(copy))
            .toList(),
        scaled(leaders, from, to));
  }

  /** See {@link ShardSet#scaled}. */
  public static List<Copy> scaled(List<Copy> copies, int from, int to) {
    return copies.stream()
        .flatMap(
            copy -> unlessEmpty(new Copy(copy.node(), copy.shards().scaled(from, to))).stream())
        .distinct()
        .toList();
  }

  /** Where a draft of {@code shards} belongs: beside its collection, so a publish loads nothing. */
  public Placement beside(CollectionState owner, int shards) {
    List<Copy> wanted = scaled(owner.placement().serving(), owner.spec().shards(), shards);
    return wanted.equals(serving)
        ? this
        : new Placement(
            wanted,
            List.of(),
            all().stream().filter(copy -> !wanted.contains(copy)).toList(),
            leaders);
  }

  private List<Copy> ledBy(Function<Copy, ShardSet> kept) {
    return leaders.stream()
        .flatMap(leader -> unlessEmpty(new Copy(leader.node(), kept.apply(leader))).stream())
        .toList();
  }

  private static List<Copy> unlessEmpty(Copy copy) {
    return copy.shards().isEmpty() ? List.of() : List.of(copy);
  }

  private static List<Copy> plus(List<Copy> copies, List<Copy> more) {
    var all = new ArrayList<>(copies);
    all.addAll(more);
    return all;
  }

  private static List<Copy> minus(List<Copy> copies, Copy gone) {
    return copies.stream().filter(copy -> !copy.equals(gone)).toList();
  }
}
