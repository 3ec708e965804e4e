package dev.tidemark.core.protocol;

import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cells of a service, as one of them knows them. Only the first cell changes the list. Every
 * other keeps a copy in its own catalog, so that its nodes find the rest whoever else is down.
 *
 * @param revision rises with each change of the list
 * @param all with the first cell first. It is empty in a cell that has yet to join.
 * @param forgotten the cells that were written off
 * @param clashes the names that two cells have, and that none serves
 * @param homesFrom a home that was given before this revision may have been freed since
 */
public record Cells(
    CellId self,
    long revision,
    List<Member> all,
    List<CellId> forgotten,
    List<Clash> clashes,
    long homesFrom,
    Lineage lineage) {
  public Cells {
    forgotten = Objects.requireNonNullElse(forgotten, List.of()); // Format 1 has none.
    clashes = Objects.requireNonNullElse(clashes, List.of()); // Nor have formats 2 and 3.
    lineage = Objects.requireNonNullElse(lineage, Lineage.NONE);
  }

  /**
   * A directory that has lost its end gave a name out again. Both collections may have acknowledged
   * writes, so only an operator can choose between them.
   *
   * @param base where the numbers of both cells resume, so that whichever collection stays is above
   *     every version that a client has seen of the other
   */
  public record Clash(String name, String home, String rival, long base) {
    public boolean involves(String cell) {
      return home.equals(cell) || rival.equals(cell);
    }

    /** What is wrong, and its cure. */
    public String describe() {
      return "cells %s and %s each have a collection %s, so neither serves it. Back up both cells, and drop one with: tidemark drop %s --cell CELL"
          .formatted(home, rival, name, name);
    }
  }

  /**
   * Refuses a call about a collection, or one of its drafts, whose name two cells have. The refusal
   * is not final, since the call may repeat one that was saved before the clash (CellCuresTest).
   */
  public void requireNoClash(String collection) {
    for (Clash clash : clashes) {
      if (clash.name().equals(DraftName.owner(collection))) {
        throw new TidemarkException(ErrorCode.UNAVAILABLE, clash.describe());
      }
    }
  }

  public Cells(CellId self, long revision, List<Member> all) {
    this(self, revision, all, List.of(), List.of(), 0, Lineage.NONE);
  }

  /** After a break, which ends every create that was under way. */
  public Cells resumed(CellId id, List<Member> members) {
    return new Cells(id, revision, members, forgotten, clashes, 0, lineage);
  }

  /** With those groups on record as former first cells. */
  public Cells replacing(List<Long> groups) {
    return new Cells(self, revision, all, forgotten, clashes, homesFrom, lineage.replacing(groups));
  }

  /** As a list of that service. */
  public Cells of(long service) {
    return new Cells(self, revision, all, forgotten, clashes, homesFrom, lineage.of(service));
  }

  /** The identity of the service that gave out this list, or 0 in a cell that has yet to join. */
  public long service() {
    return lineage.service() != 0 ? lineage.service() : firstCoordinators().group();
  }

  /**
   * The identity of a cluster's service. A first cell that no other has joined has no list, and
   * goes by what a restore has recorded, or else by its own group.
   *
   * @param ancestor with {@code replaces}, as in {@link ToPeer.Leading}
   */
  public static long serviceOf(
      @Nullable Cells cells, long ancestor, List<Long> replaces, long group) {
    if (cells != null && (cells.lineage.service() != 0 || !cells.self.isFirst())) {
      return cells.service();
    }
    return ancestor != 0 && replaces.isEmpty() ? ancestor : group;
  }

  public boolean hasReplaced(long group) {
    return lineage.replaced().contains(group);
  }

  /** The later cells that have been in touch with this list's first cell. */
  public List<Member> met() {
    return all.stream().filter(cell -> !cell.id().isFirst() && !cell.isUnmet()).toList();
  }

  /** Whether that group is one of this list's cells, whose word opens its first cell. */
  public boolean lists(String cell, long group) {
    return all.stream().anyMatch(member -> member.is(cell, group));
  }

  /** Whether that cell was written off, and has not been restored since. */
  public boolean hasForgotten(CellId id) {
    return forgotten.stream().anyMatch(gone -> gone.succeeds(id.beforeBreaks()));
  }

  /**
   * One cell.
   *
   * @param gateways the addresses of a few of its query nodes
   * @param awaited whether the directory was restored, and has yet to hear this cell's names
   */
  public record Member(
      CellId id, List<String> gateways, boolean awaited, Coordinators coordinators) {
    public Member {
      coordinators = Objects.requireNonNullElse(coordinators, Coordinators.UNKNOWN); // Before 4.
    }

    public Member(CellId id, List<String> gateways, boolean awaited) {
      this(id, gateways, awaited, Coordinators.UNKNOWN);
    }

    /**
     * Whether a restored directory knows it only from a backup, which gives no gateways. After a
     * break it is awaited too, but it has been met, and may since have left for another first cell.
     */
    public boolean isUnmet() {
      return awaited && gateways.isEmpty();
    }

    public String name() {
      return id.name();
    }

    /** Whether that group is this cell, as far as is known. */
    public boolean is(String cell, long group) {
      return name().equals(cell)
          && (coordinators.equals(Coordinators.UNKNOWN) || coordinators.group() == group);
    }
  }

  public Optional<Member> find(String name) {
    return all.stream().filter(member -> member.name().equals(name)).findFirst();
  }

  /** The coordinators of the first cell that gave out this list. */
  public Coordinators firstCoordinators() {
    return find(CellId.FIRST.name()).map(Member::coordinators).orElse(Coordinators.UNKNOWN);
  }

  /** Whether this cell has had a break, and has not been in touch with another cell since. */
  public boolean hasUnseenBreak() {
    return self.isFirst()
        ? all.stream().allMatch(cell -> cell.id().isFirst() || cell.awaited())
        : !self.equals(self.beforeBreaks())
            && all.stream().noneMatch(cell -> cell.id().equals(self));
  }

  public boolean isSelf(String name) {
    return self.name().equals(name);
  }

  /**
   * A first cell whose coordinators have lost their disks knows of no node. Its old nodes answer
   * searches that name a version until the restore, so they stay its gateways (AddresseeTest).
   */
  private Member withKnownGateways(Member heard) {
    return find(heard.name())
        .filter(_ -> heard.id().isFirst() && heard.gateways().isEmpty())
        .map(
            known ->
                new Member(heard.id(), known.gateways(), heard.awaited(), heard.coordinators()))
        .orElse(heard);
  }

  /**
   * Takes over the list of {@code other}, if that is newer. A restore changes who a cell is under
   * its running nodes, which would otherwise refuse every call that is meant for it
   * (AddresseeTest).
   */
  public Cells updatedFrom(Cells other) {
    boolean restored = other.isSelf(self.name()) && other.self.generation() > self.generation();
    Cells newer = other.revision > revision ? other : this;
    return restored || other.revision > revision
        ? new Cells(
            restored ? other.self : self,
            newer.revision,
            newer.all.stream().map(this::withKnownGateways).toList(),
            newer.forgotten,
            newer.clashes,
            // A break in the first cell resets its own, and ends no create on its way here.
            Math.max(homesFrom, newer.homesFrom),
            newer.lineage.replacing(lineage.replaced()))
        : this;
  }
}
