package dev.tidemark.sim.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A draft: the table that it began with, and all that it and its collection have acknowledged
 * since. What it shows and what its publish comes to are worked out from those (docs/drafts.md).
 *
 * @param log in the order in which they apply
 */
record Draft(
    Action.CreateDraft made, Order order, Table start, List<Entry> log, boolean overtaken) {
  /** How the collection's changes are put together with the draft's own. */
  enum Order {
    /** After all of the draft's own, and by their outcome in the collection. */
    OWN_FIRST,
    /** In order of arrival, and by their outcome. */
    ARRIVAL,
    /** In order of arrival, with their conditions judged again. */
    ARRIVAL_AS_SENT;

    static List<Order> allowedFor(Action.CreateDraft made) {
      return made.copy() && made.follow() ? List.of(ARRIVAL, ARRIVAL_AS_SENT) : List.of(OWN_FIRST);
    }
  }

  /**
   * One acknowledged change.
   *
   * @param own whether it was made to the draft, and not to the collection
   * @param outcome those of the lines {@code sent} that the collection did not ignore
   */
  record Entry(boolean own, Action action, List<Line> sent, List<Line> outcome) {
    static Entry of(Action action) {
      return new Entry(false, action, List.of(), List.of());
    }

    boolean isSwitch() {
      return action instanceof Action.Publish || action instanceof Action.Rollback;
    }
  }

  static Draft of(Action.CreateDraft made, Order order, Table live) {
    Table table =
        (made.copy() ? live : live.emptied())
            .withShards(Objects.requireNonNullElse(made.shards(), live.shards()))
            .withFields(Objects.requireNonNullElse(made.fields(), live.fields()));
    String analyzer = made.analyzer();
    return new Draft(
        made,
        order,
        analyzer == null ? table : table.withAnalyzer(Schema.TITLE, analyzer),
        List.of(),
        false);
  }

  Draft with(Entry entry) {
    var longer = new ArrayList<>(log);
    boolean goesFirst = entry.own && order == Order.OWN_FIRST;
    longer.add(goesFirst ? (int) log.stream().filter(Entry::own).count() : log.size(), entry);
    return new Draft(made, order, start, longer, overtaken);
  }

  /** After a call that leaves it nothing to carry over, but that a publish may be refused for. */
  Draft overtake() {
    return new Draft(made, order, start, log, true);
  }

  /** What a search of it may show. One that follows may lack the newest of what it follows. */
  List<Table> views() {
    var views = new ArrayList<>(List.of(start));
    for (Entry entry : log) {
      if (entry.own || (made.follow() && entry.action instanceof Action.Edit)) {
        Table next = Objects.requireNonNullElse(after(views.getLast(), entry), views.getLast());
        if (entry.own) {
          views.clear();
        }
        views.add(next);
      }
    }
    return views.reversed();
  }

  /** What a publish that discards the collection's changes may give. */
  List<Table> withoutChanges(Table live) {
    var tables = new ArrayList<Table>();
    for (Table view : views()) {
      tables.add(view);
      tables.add(view.withSources(Maps.overlaid(live.sources(), ownPositions())));
    }
    return tables;
  }

  /** What a publish gives, or null if something cannot be carried over. */
  @Nullable Table withChanges(Table live) {
    Table table = start;
    for (Entry entry : log) {
      boolean misplaced = !entry.own && start.isOpaque() && start.shards() != live.shards();
      table = misplaced && entry.action instanceof Action.Edit ? null : after(table, entry);
      if (table == null) {
        return null;
      }
    }
    return table.withSources(Maps.overlaid(live.sources(), ownPositions()));
  }

  /** Whether a publish may not be refused: nothing happened, or it is a rebuild beside writes. */
  boolean mustCarry() {
    boolean rebuild = (!made.copy() || made.follow()) && !start.isOpaque();
    return !overtaken
        && log.stream().allMatch(entry -> entry.own || (rebuild && isPlainWrite(entry)));
  }

  private boolean isPlainWrite(Entry entry) {
    return entry.action instanceof Action.Write write
        && write.path() != Action.Path.PIPELINE
        && write.lines().stream().allMatch(line -> line.isPlain() && start.hasFieldsOf(line));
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

  private @Nullable Table after(Table table, Entry entry) {
    boolean asSent = entry.own || order == Order.ARRIVAL_AS_SENT;
    return switch (entry.action) {
      case Action.Write write ->
          table.after(asSent ? entry.sent : entry.outcome).at(write.position());
      case Action.DeleteWhere delete ->
          table.after(asSent ? entry.sent : table.deletesOf(delete.filter())).at(delete.position());
      case Action.Merge merge -> table.after(merge);
      case Action.Swap swap -> table.after(swap);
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
