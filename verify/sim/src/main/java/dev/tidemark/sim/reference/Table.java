package dev.tidemark.sim.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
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
    Map<String, Long> revisions,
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

  static Table empty(int shards, Map<String, String> fields) {
    return new Table(shards, Map.of(), Map.of(), Map.of(), Map.of(), Map.of()).withFields(fields);
  }

  boolean isOpaque() {
    return fields.isEmpty();
  }

  boolean hasFieldsOf(Line line) {
    return isOpaque() || fields.keySet().containsAll(line.values().keySet());
  }

  boolean ignores(Line line) {
    Row row = rows.get(line.id());
    return (line.revision() != 0 && line.revision() <= revisions.getOrDefault(line.id(), 0L))
        || (line.kind() == Line.Kind.PATCH && row == null)
        || (line.condition() != null && (row == null || !line.condition().passes(row)));
  }

  Table after(List<Line> lines) {
    Table table = this;
    for (Line line : lines) {
      table = table.after(line);
    }
    return table;
  }

  /**
   * Those of the lines that would not be ignored, without their conditions. A delete is followed by
   * one that names the revision that it leaves.
   */
  List<Line> outcomeOf(List<Line> lines) {
    var outcome = new ArrayList<Line>();
    Table table = this;
    for (Line line : lines) {
      if (!table.ignores(line)) {
        outcome.add(line.withoutCondition());
        long left = table.revisions.getOrDefault(line.id(), 0L);
        if (line.kind() == Line.Kind.DELETE && line.revision() < left) {
          outcome.add(new Line(line.write(), Line.Kind.DELETE, line.id(), Map.of(), left, null));
        }
      }
      table = table.after(line);
    }
    return outcome;
  }

  private Table after(Line line) {
    if (ignores(line)) {
      return this;
    }
    Row old = line.kind() == Line.Kind.PATCH ? rows.get(line.id()) : null;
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
        line.revision() == 0 ? revisions : Maps.with(revisions, line.id(), line.revision()),
        sources);
  }

  private Map<String, String> kept(Map<String, String> values) {
    var kept = new TreeMap<>(values);
    kept.values().removeIf(Line.REMOVE::equals);
    kept.keySet().removeIf(field -> !isOpaque() && !fields.containsKey(field));
    return kept;
  }

  /** What a delete by filter comes to: a conditional delete for each row that matches now. */
  List<Line> deletesOf(Line.Condition filter) {
    return rows.entrySet().stream()
        .filter(row -> filter.passes(row.getValue()))
        .map(row -> new Line(0, Line.Kind.DELETE, row.getKey(), Map.of(), 0, filter))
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

  /** The revisions of the other's deleted rows, for ids that have no row or revision here. */
  Map<String, Long> lackedTombstonesOf(Table other) {
    var tombstones = new TreeMap<>(other.revisions);
    tombstones.keySet().removeIf(id -> other.rows.containsKey(id) || rows.containsKey(id));
    tombstones.keySet().removeAll(revisions.keySet());
    return tombstones;
  }

  Table withTombstonesOf(Table other) {
    Map<String, Long> all = Maps.overlaid(lackedTombstonesOf(other), revisions);
    return new Table(shards, fields, analyzers, rows, all, sources);
  }

  Table withRevision(String id, long least) {
    long revision = Math.max(least, revisions.getOrDefault(id, 0L));
    return new Table(shards, fields, analyzers, rows, Maps.with(revisions, id, revision), sources);
  }

  Table emptied() {
    return new Table(shards, fields, analyzers, Map.of(), Map.of(), Map.of());
  }
}
