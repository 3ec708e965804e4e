package dev.tidemark.sim.reference;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A draft: how things stood when it began, and all that it and its collection have acknowledged
 * since. What it shows and what its publish comes to are worked out from those (docs/drafts.md).
 *
 * @param origin the collection's table when it began
 * @param log in the order in which they apply
 * @param overtaken whether the collection has acknowledged a call that left its table as it was
 * @param restored whether it has been through a restore, a forced start or a full restart
 */
record Draft(
    Action.CreateDraft made, Table origin, List<Entry> log, boolean overtaken, boolean restored) {
  /**
   * One acknowledged change.
   *
   * @param own whether it was made to the draft, and not to the collection
   * @param lines its own as they were sent, and the collection's by their outcome there
   * @param change the draft's number for one of its own, if that is known
   */
  record Entry(boolean own, Action action, List<Line> lines, long change) {
    static Entry of(Action action) {
      return new Entry(false, action, List.of(), 0);
    }

    boolean isWrite() {
      return action instanceof Action.Write || action instanceof Action.DeleteWhere;
    }

    @Nullable String source() {
      return action instanceof Action.Edit edit && edit.position() != null
          ? edit.position().source()
          : null;
    }

    boolean isSwitch() {
      return action instanceof Action.Publish || action instanceof Action.Rollback;
    }

    boolean defines() {
      return action instanceof Action.AddField || action instanceof Action.SetAnalyzer;
    }
  }

  static Draft of(Action.CreateDraft made, Table live) {
    return new Draft(made, live, List.of(), false, false);
  }

  Draft afterRestore() {
    return new Draft(made, origin, log, overtaken, true);
  }

  private boolean isCopyThatFollows() {
    return made.copy() && made.follow();
  }

  /** Its own rows are the base. Only a copy that follows takes changes in order of arrival. */
  Draft with(Entry entry) {
    var longer = new ArrayList<>(log);
    boolean goesFirst = entry.own && !isCopyThatFollows();
    longer.add(goesFirst ? (int) log.stream().filter(Entry::own).count() : log.size(), entry);
    return new Draft(made, origin, longer, overtaken, restored);
  }

  /**
   * What an opaque draft may be once its pipeline has compacted or swapped in it. That has seen the
   * collection's files that the draft showed, which are then its own.
   */
  List<Draft> adopting(Entry change) {
    var drafts = new ArrayList<>(List.of(this));
    Draft adopted = this;
    for (Entry entry : isCopyThatFollows() ? List.<Entry>of() : log) {
      if (!entry.own && entry.action instanceof Action.Write write) {
        var rest = new ArrayList<>(adopted.log);
        rest.remove(entry);
        var seal = new Action.Write(write.lines(), write.path(), null);
        adopted =
            new Draft(made, origin, rest, true, restored)
                .with(new Entry(true, seal, entry.lines, 0));
        drafts.add(adopted);
      }
    }
    // One that lacks the change's files would multiply the search until a settled read ruled it
    // out.
    List<Draft> fitting = drafts.stream().filter(each -> each.takes(change)).toList();
    return fitting.isEmpty() ? drafts : fitting;
  }

  private boolean takes(Entry change) {
    return base().stream().anyMatch(table -> after(table, change) != null);
  }

  Draft overtake() {
    return new Draft(made, origin, log, true, restored);
  }

  /**
   * What a search of it may show: all its own changes, and some first part of the collection's. It
   * may be unable to carry over any change but a write. It then stops following, or leaves out that
   * compaction or swap.
   *
   * @param tried whether a publish of it may have been tried
   */
  List<Table> views(boolean tried) {
    return views(tried, true);
  }

  /**
   * @param withBlocked whether to count a copy that a write has blocked, which still notes the
   *     positions of later ones. No publish gives that.
   */
  private List<Table> views(boolean tried, boolean withBlocked) {
    Set<Table> following = starts(made.follow() || tried);
    Set<Table> stopped = new LinkedHashSet<>();
    Set<Table> lagging = new LinkedHashSet<>();
    Set<Table> blocked = new LinkedHashSet<>();
    boolean lacksRevisions = tried && takesRevisions();
    for (Entry entry : log) {
      if (lacksRevisions && !entry.own) {
        lacksRevisions = false;
        following.addAll(withRevisions(following));
      }
      if (entry.own) {
        following = afterOrWithout(following, entry);
        stopped = afterOrWithout(stopped, entry);
        blocked = afterOrWithout(blocked, entry);
        lagging.clear();
      } else if (made.follow() || tried) {
        (entry.isWrite() ? lagging : stopped).addAll(following);
        if (entry.isWrite()) {
          if (isCopyThatFollows() && mayNotCarry(entry)) {
            // A publish that discards stops it at this write, or at an earlier one of the same job.
            stopped.addAll(lagging);
            blocked.addAll(following);
          }
          blocked = afterOrWithout(blocked, new Entry(false, moveOf(entry), List.of(), 0));
          following = afterIfAble(following, entry);
        } else if (entry.action instanceof Action.Edit) {
          following.addAll(afterOrWithout(following, entry));
        } else {
          stopped.addAll(withBlocked ? blocked : Set.of());
          following.removeIf(_ -> entry.isSwitch());
        }
      }
    }
    following.addAll(lacksRevisions ? withRevisions(following) : List.of());
    following.addAll(lagging);
    following.addAll(stopped);
    following.addAll(withBlocked ? blocked : Set.of());
    return List.copyOf(following);
  }

  private boolean takesRevisions() {
    return !made.copy() && !origin.isOpaque();
  }

  /** What a publish that was tried in any night may have made of its own rows. */
  private List<Table> withRevisions(Set<Table> own) {
    return own.stream()
        .flatMap(table -> table.withRevisionsOf(origin, Table.Revision.EVER).stream())
        .toList();
  }

  private List<Table> withRevisions(Table own, Action.Publish publish) {
    return takesRevisions() && !publish.discardRevisions()
        ? own.withRevisionsOf(origin, publish.night())
        : List.of(own);
  }

  private Set<Table> afterIfAble(Set<Table> tables, Entry entry) {
    var next = new LinkedHashSet<Table>();
    tables.stream().map(table -> after(table, entry)).filter(Objects::nonNull).forEach(next::add);
    return next;
  }

  private static Action moveOf(Entry write) {
    return new Action.Write(List.of(), Action.Path.LOG, ((Action.Edit) write.action).position());
  }

  private Set<Table> afterOrWithout(Set<Table> tables, Entry entry) {
    var next = new LinkedHashSet<Table>();
    tables.forEach(table -> next.add(Objects.requireNonNullElse(after(table, entry), table)));
    return next;
  }

  /** What it began with, before any of the collection's later definitions. */
  private Table start() {
    Table table =
        (made.copy() ? origin : origin.emptied())
            .withShards(Objects.requireNonNullElse(made.shards(), origin.shards()))
            .withFields(Objects.requireNonNullElse(made.fields(), origin.fields()));
    String analyzer = made.analyzer();
    return analyzer == null ? table : table.withAnalyzer(Schema.TITLE, analyzer);
  }

  /** The same with any of those definitions if it takes them, since it may be unable to. */
  private Set<Table> starts(boolean takes) {
    var starts = new LinkedHashSet<>(List.of(start()));
    log.stream()
        .filter(it -> takes && it.defines())
        .forEach(it -> starts.addAll(afterOrWithout(starts, it)));
    return starts;
  }

  /** What its own next write applies to. */
  List<Table> base() {
    return isCopyThatFollows()
        ? views(true)
        : starts(made.follow()).stream()
            .map(start -> Objects.requireNonNullElse(after(start, Entry::own), start))
            .toList();
  }

  /** What a publish with {@code discard_changes} may give. */
  List<Table> withoutChanges(Action.Publish publish) {
    Map<String, Long> positions = Maps.overlaid(origin.sources(), ownPositions());
    return isCopyThatFollows()
        ? views(true, false)
        : base().stream()
            .flatMap(own -> withRevisions(own.withSources(positions), publish).stream())
            .toList();
  }

  /** What a publish may give, which is nothing if some change cannot be carried over. */
  List<Table> withChanges(Table live, Action.Publish publish) {
    // A setting that has been changed and changed back is still the one that the draft saw.
    Predicate<Entry> undone =
        entry ->
            entry.action instanceof Action.SetAnalyzer(String field, _)
                && Objects.equals(origin.analyzers().get(field), live.analyzers().get(field));
    Predicate<Entry> defines = Entry::defines;
    return Stream.of(defines, defines.and(undone.negate()))
        .flatMap(taken -> withChanges(live, after(start(), taken), publish).stream())
        .distinct()
        .toList();
  }

  private List<Table> withChanges(Table live, @Nullable Table start, Action.Publish publish) {
    boolean misplaced = origin.isOpaque() && start().shards() != live.shards();
    if (start == null || (misplaced && !log.stream().allMatch(Entry::own))) {
      return List.of();
    }
    return afterChanges(start, publish)
        .map(table -> table.withSources(Maps.overlaid(live.sources(), ownPositions())))
        .toList();
  }

  /** The revisions from before it began lie between its own writes and the collection's. */
  private Stream<Table> afterChanges(Table start, Action.Publish publish) {
    if (!takesRevisions()) {
      return Stream.ofNullable(after(start, entry -> !entry.defines()));
    }
    return Optional.ofNullable(after(start, entry -> entry.own && !entry.defines())).stream()
        .flatMap(own -> withRevisions(own, publish).stream())
        .flatMap(own -> Stream.ofNullable(after(own, entry -> !entry.own && !entry.defines())));
  }

  boolean hasOwnWriteAfter(long change) {
    return log.stream().anyMatch(it -> it.action instanceof Action.Write && it.change > change);
  }

  /** Whether a publish may not be refused: the collection has had only writes that it can take. */
  boolean mustCarry() {
    return !mayBeStuck()
        && !(origin.isOpaque() && (overtaken || !log.stream().allMatch(Entry::own)))
        && log.stream().allMatch(entry -> entry.own || entry.isWrite());
  }

  /** Whether one of the collection's writes may be impossible to carry over. */
  boolean mayBeStuck() {
    return log.stream().anyMatch(this::mayNotCarry);
  }

  private boolean mayNotCarry(Entry entry) {
    return !entry.own
        && switch (entry.action) {
          case Action.Write write -> write.lines().stream().anyMatch(this::mayHaveMetExpiry);
          case Action.DeleteWhere delete ->
              !isUnchangedCopyAt(entry) && !delete.filter().meansTheSame(origin, start());
          default -> false;
        };
  }

  /** Whether a line is at or below a revision that its id had before the last night. */
  private boolean mayHaveMetExpiry(Line line) {
    if (line.revision() == 0 || line.night() == 0) {
      return false;
    }
    return line.revision() <= origin.revisionOf(line.id()).value()
        || linesOf(line.id(), false)
            .anyMatch(it -> it.night() < line.night() && it.revision() >= line.revision());
  }

  boolean mayMeetOwnRevision(Line line) {
    return line.revision() != 0
        && linesOf(line.id(), true)
            .anyMatch(it -> it.night() < line.night() && it.revision() >= line.revision());
  }

  private Stream<Line> linesOf(String id, boolean own) {
    return log.stream()
        .filter(entry -> entry.own == own)
        .flatMap(entry -> entry.lines.stream())
        .filter(line -> line.id().equals(id));
  }

  /** Such a one takes just the rows that a delete by filter took. */
  @SuppressWarnings("ReferenceEquality") // Two deletes may be equal.
  private boolean isUnchangedCopyAt(Entry entry) {
    return made.copy() && log.stream().takeWhile(each -> each != entry).noneMatch(Entry::own);
  }

  private boolean wasMerged(String file) {
    return log.stream()
        .anyMatch(
            it -> !it.own && it.action instanceof Action.Merge m && m.inputs().contains(file));
  }

  private Map<String, Long> ownPositions() {
    var positions = new TreeMap<String, Long>();
    for (Entry entry : log) {
      if (entry.own && entry.action instanceof Action.Edit edit && edit.position() != null) {
        positions.put(edit.position().source(), edit.position().at());
      }
    }
    return positions;
  }

  /** Whether it had saved a position of that entry's source by then. */
  private boolean hasOwnSourceOf(Entry entry) {
    return entry.source() != null
        && log.stream()
            .takeWhile(each -> !each.equals(entry))
            .anyMatch(each -> each.own && Objects.equals(each.source(), entry.source()));
  }

  private @Nullable Table after(Table start, Predicate<Entry> taken) {
    Table table = start;
    for (Entry entry : log) {
      if (table != null && taken.test(entry)) {
        table = after(table, entry);
      }
    }
    return table;
  }

  /**
   * The filter runs again. A row that it took on either side, and that is then gone on both, has
   * the higher revision.
   */
  private Table refiltered(Table table, Action.DeleteWhere filter, Entry delete) {
    List<Line> deletes = table.deletesOf(filter);
    Table left = table.after(deletes);
    Table collection = collectionAfter(delete);
    for (Line line : Stream.concat(deletes.stream(), delete.lines.stream()).toList()) {
      if (!left.rows().containsKey(line.id()) && !collection.rows().containsKey(line.id())) {
        left = left.withRevision(line.id(), collection.revisionOf(line.id()));
      }
    }
    return left;
  }

  @SuppressWarnings("ReferenceEquality") // Two deletes may be equal.
  private Table collectionAfter(Entry last) {
    Table collection = origin;
    for (Entry entry : log) {
      collection = entry.own || !entry.isWrite() ? collection : collection.after(entry.lines);
      if (entry == last) {
        break;
      }
    }
    return collection;
  }

  private @Nullable Table after(Table table, Entry entry) {
    boolean movesSource = entry.own || (isCopyThatFollows() && !hasOwnSourceOf(entry));
    return switch (entry.action) {
      case Action.Write write -> table.after(entry.lines).at(movesSource ? write.position() : null);
      case Action.DeleteWhere _ when mayNotCarry(entry) -> null;
      case Action.DeleteWhere delete ->
          (entry.own || isUnchangedCopyAt(entry)
                  ? table.after(entry.lines)
                  : refiltered(table, delete, entry))
              .at(movesSource ? delete.position() : null);
      case Action.Merge merge -> table.after(merge);
      case Action.Swap swap ->
          table.after(swap) == null && wasMerged(swap.file()) ? table : table.after(swap);
      case Action.AddField(String name, String type) ->
          table.fields().getOrDefault(name, type).equals(type)
              ? table.withFields(Maps.with(table.fields(), name, type))
              : null;
      case Action.SetAnalyzer(String field, String analyzer) ->
          table.analyzers().containsKey(field) ? table.withAnalyzer(field, analyzer) : table;
      default -> entry.isSwitch() ? null : table;
    };
  }
}
