package dev.tidemark.sim.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All that a checkpoint keeps and a publish replaces. What a line does is from docs/rows.md.
 *
 * @param fields the type of each, and none for an opaque collection
 * @param revisions the last of each id, whether or not its row has been deleted
 */
public record Table(
    int shards,
    Map<String, String> fields,
    Map<String, String> analyzers,
    Map<String, Row> rows,
    Map<String, Revision> revisions,
    Map<String, Long> sources) {

  /**
   * A row's values, and the writes that made them.
   *
   * @param writes the one that put it, and then each that patched it
   */
  public record Row(Map<String, String> values, List<Long> writes) {
    Row withValues(Map<String, String> others) {
      return new Row(others, writes);
    }
  }

  /**
   * An id's last revision.
   *
   * @param keptThrough it may have expired after this many nights, since its row was gone for one
   */
  record Revision(long value, int keptThrough) {
    static final Revision NONE = new Revision(0, 0);
    static final int EVER = Integer.MAX_VALUE;

    Revision after(Line line) {
      if (line.revision() == 0 && (value == 0 || line.night() > keptThrough)) {
        return this;
      }
      return new Revision(
          Math.max(value, line.revision()), line.kind() == Line.Kind.DELETE ? line.night() : EVER);
    }
  }

  static Table empty(int shards, Map<String, String> fields) {
    return new Table(shards, Map.of(), Map.of(), Map.of(), Map.of(), Map.of()).withFields(fields);
  }

  boolean isOpaque() {
    return fields.isEmpty();
  }

  boolean hasFieldsOf(Line line) {
    return isOpaque()
        || (fields.keySet().containsAll(line.values().keySet())
            && (line.condition() == null || fields.containsKey(line.condition().field())));
  }

  Revision revisionOf(String id) {
    return revisions.getOrDefault(id, Revision.NONE);
  }

  private boolean isStale(Line line) {
    return line.revision() != 0 && line.revision() <= revisionOf(line.id()).value();
  }

  /** Whether the revision that stops a line may have expired. */
  boolean mayForget(Line line) {
    return isStale(line) && line.night() > revisionOf(line.id()).keptThrough();
  }

  private Table metBy(Line line) {
    return line.forgets() && mayForget(line)
        ? withRevisions(Maps.without(revisions, line.id()))
        : this;
  }

  boolean ignores(Line line) {
    Row row = rows.get(line.id());
    if (line.kind() == Line.Kind.UPSERT && row == null) {
      return isStale(line);
    }
    return isStale(line)
        || (line.kind() == Line.Kind.PATCH && row == null)
        || (line.condition() != null && (row == null || !line.condition().passes(row, this)));
  }

  Table after(List<Line> lines) {
    Table table = this;
    for (Line line : lines) {
      table = table.metBy(line).after(line);
    }
    return table;
  }

  /**
   * Those of the lines that would not be ignored, without their conditions. A delete is followed by
   * one that names the revision that it leaves. So is a patch with a revision: that delete counts
   * only where the row is missing.
   */
  List<Line> outcomeOf(List<Line> lines) {
    var outcome = new ArrayList<Line>();
    Table table = this;
    for (Line line : lines) {
      Table met = table.metBy(line);
      table = met.after(line);
      if (!met.ignores(line)) {
        // Whatever revision a draft has from this table did not stop it here.
        outcome.add(line.withoutCondition().forgetting(true));
        Revision left = table.revisionOf(line.id());
        boolean revisedPatch = line.kind() == Line.Kind.PATCH && line.revision() != 0;
        if (revisedPatch || (line.kind() == Line.Kind.DELETE && line.revision() < left.value())) {
          outcome.add(
              new Line(
                  line.write(),
                  Line.Kind.DELETE,
                  line.id(),
                  Map.of(),
                  left.value(),
                  null,
                  revisedPatch ? line.night() : left.keptThrough(),
                  false));
        }
      }
    }
    return outcome;
  }

  private Table after(Line line) {
    if (ignores(line)) {
      // It has shown that the row still has its revision, which it then keeps.
      var kept = new Revision(revisionOf(line.id()).value(), Revision.EVER);
      return isStale(line) && rows.containsKey(line.id())
          ? withRevisions(Maps.with(revisions, line.id(), kept))
          : this;
    }
    Revision last = revisionOf(line.id()).after(line);
    Row old = line.kind().keepsOtherFields() ? rows.get(line.id()) : null;
    Row base = old == null ? new Row(Map.of(), List.of()) : old;
    var row =
        new Row(
            kept(Maps.overlaid(base.values(), line.values())),
            Stream.concat(base.writes().stream(), Stream.of(line.write())).toList());
    return new Table(
        shards,
        fields,
        analyzers,
        line.kind() == Line.Kind.DELETE
            ? Maps.without(rows, line.id())
            : Maps.with(rows, line.id(), row),
        last.value() == 0 ? revisions : Maps.with(revisions, line.id(), last),
        sources);
  }

  private Map<String, String> kept(Map<String, String> values) {
    var kept = new TreeMap<>(values);
    kept.values().removeIf(Line.REMOVE::equals);
    kept.keySet().removeIf(field -> !isOpaque() && !fields.containsKey(field));
    return kept;
  }

  /** What a delete by filter comes to: a conditional delete for each row that matches now. */
  List<Line> deletesOf(Action.DeleteWhere delete) {
    Line.Condition filter = delete.filter();
    return rows.entrySet().stream()
        .filter(row -> filter.passes(row.getValue(), this))
        .map(
            row ->
                new Line(
                    0, Line.Kind.DELETE, row.getKey(), Map.of(), 0, filter, delete.night(), false))
        .toList();
  }

  /** After a pipeline's compaction, or null if an input is not here. */
  @Nullable Table after(Action.Merge merge) {
    return rewritten(merge.inputs(), _ -> Map.of(Schema.FILE, merge.output()));
  }

  @Nullable Table after(Action.Swap swap) {
    return rewritten(List.of(swap.file()), old -> Maps.with(old, Schema.INDEX, swap.index()));
  }

  private @Nullable Table rewritten(List<String> files, UnaryOperator<Map<String, String>> change) {
    List<String> held = rows.values().stream().map(Table::fileOf).toList();
    return held.containsAll(files)
        ? withRows(
            row -> files.contains(fileOf(row)) ? row.withValues(change.apply(row.values())) : row)
        : null;
  }

  private static String fileOf(Row row) {
    return row.values().getOrDefault(Schema.FILE, "");
  }

  private Table withRows(UnaryOperator<Row> change) {
    var changed = new TreeMap<>(rows);
    changed.replaceAll((_, row) -> change.apply(row));
    return new Table(shards, fields, analyzers, changed, revisions, sources);
  }

  /** A text field keeps its analyzer, and the values of a field that has gone are left out. */
  Table withFields(Map<String, String> all) {
    var wanted = new TreeMap<String, String>();
    all.forEach(
        (field, type) -> {
          if (type.equals("text")) {
            wanted.put(field, analyzers.getOrDefault(field, Schema.DEFAULT_ANALYZER));
          }
        });
    var table = new Table(shards, new TreeMap<>(all), wanted, rows, revisions, sources);
    return table.withRows(row -> row.withValues(table.kept(row.values())));
  }

  Table withAnalyzer(String field, String analyzer) {
    return new Table(
        shards, fields, Maps.with(analyzers, field, analyzer), rows, revisions, sources);
  }

  Table withShards(int count) {
    return new Table(count, fields, analyzers, rows, revisions, sources);
  }

  Table withSources(Map<String, Long> positions) {
    return new Table(shards, fields, analyzers, rows, revisions, positions);
  }

  Table at(Action.@Nullable Position position) {
    return position == null
        ? this
        : withSources(Maps.with(sources, position.source(), position.at()));
  }

  /**
   * Each that a draft's own rows may come to with the revisions of its collection. A deleted row's
   * may have expired on either side.
   */
  List<Table> withRevisionsOf(Table collection, int night) {
    List<Table> tables = List.of(this);
    for (String id : new TreeSet<>(collection.revisions.keySet())) {
      tables =
          tables.stream()
              .flatMap(table -> table.keepingOrForgetting(id, night))
              .flatMap(
                  table ->
                      collection.keepingOrForgetting(id, night).map(it -> table.meeting(it, id)))
              .distinct()
              .toList();
    }
    return tables;
  }

  private Stream<Table> keepingOrForgetting(String id, int night) {
    return revisions.containsKey(id) && night > revisionOf(id).keptThrough()
        ? Stream.of(this, withRevisions(Maps.without(revisions, id)))
        : Stream.of(this);
  }

  private Table meeting(Table collection, String id) {
    Revision theirs = collection.revisionOf(id);
    long own = revisionOf(id).value();
    if (own >= theirs.value()) {
      return this;
    }
    Row row = (own == 0 ? this : collection).rows.get(id);
    // The model does not know in which night a row that the publish removes began its day.
    int keptThrough =
        row != null ? Revision.EVER : collection.rows.containsKey(id) ? 0 : theirs.keptThrough();
    return new Table(
        shards,
        fields,
        analyzers,
        row == null
            ? Maps.without(rows, id)
            : Maps.with(rows, id, row.withValues(kept(row.values()))),
        Maps.with(revisions, id, new Revision(theirs.value(), keptThrough)),
        sources);
  }

  Table withRevision(String id, Revision least) {
    return least.value() > revisionOf(id).value()
        ? withRevisions(Maps.with(revisions, id, least))
        : this;
  }

  private Table withRevisions(Map<String, Revision> all) {
    return new Table(shards, fields, analyzers, rows, all, sources);
  }

  Table emptied() {
    return new Table(shards, fields, analyzers, Map.of(), Map.of(), Map.of());
  }
}
