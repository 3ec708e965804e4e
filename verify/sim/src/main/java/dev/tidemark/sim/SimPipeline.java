package dev.tidemark.sim;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import dev.tidemark.sim.reference.Action;
import dev.tidemark.sim.reference.Line;
import dev.tidemark.sim.reference.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes model rows of a trial's lines, and builds its pipeline's changes with the model engine. */
final class SimPipeline {
  /** Enough real rows for one model row to be too large for the log. */
  private static final int BULK = Call.Append.MAX_BYTES / Row.BYTES + 1;

  /** Every number of shards that a trial uses divides this, so each opaque file is on shard 0. */
  private static final int STRIDE = 12;

  private final Simulation sim;

  /** The name in the model of each opaque file and index. */
  private final Map<StoredObject, String> names = new HashMap<>();

  SimPipeline(Simulation sim) {
    this.sim = sim;
  }

  /** The trials' ids are letters, and in an opaque collection {@code r} and a number. */
  static int number(String id) {
    return id.length() == 1 ? id.charAt(0) - 'a' : STRIDE * Integer.parseInt(id.substring(1));
  }

  static String id(int number) {
    return number < STRIDE ? Character.toString('a' + number) : "r" + number / STRIDE;
  }

  @Nullable String nameOf(StoredObject object) {
    return names.get(object);
  }

  /** The rows of a write, of which the simulator's own checks are told. */
  List<Row> offer(String collection, Action.Write write) {
    int count = write.path() == Action.Path.STORE ? BULK : 1;
    List<Row> rows = write.lines().stream().map(line -> row(line, count)).toList();
    sim.history.offered(rows);
    sim.commands.beginWrite(collection, rows.getFirst().write());
    return rows;
  }

  private static Row row(Line line, int count) {
    Row.Kind kind = Row.Kind.valueOf(line.kind().name());
    return Row.written(number(line.id()), count, kind, line.write(), line.revision());
  }

  /** Gives null if what the change needs is not in {@code current}. */
  @Nullable Change build(String collection, Action action, BuildRules rules, Version current) {
    List<Piece> pieces = current.pieces().stream().filter(p -> !p.content().isSummary()).toList();
    return switch (action) {
      case Action.Write write -> {
        Change.Seal seal = sim.engine.seal(rules, offer(collection, write));
        String file = write.lines().getFirst().values().getOrDefault(Schema.FILE, "");
        yield new Change.Seal(uploaded(rules, seal.segments(), file));
      }
      case Action.Merge merge -> {
        List<Piece> inputs = named(merge.inputs(), pieces);
        yield inputs.size() < merge.inputs().size() ? null : compact(rules, inputs, merge.output());
      }
      case Action.Swap swap -> swap(rules, named(List.of(swap.file()), pieces), swap.index());
      case Action.Rewrite rewrite when rewrite == Action.Rewrite.PIPELINE_SWAP ->
          swap(rules, pieces, "");
      default -> {
        List<Piece> whole =
            pieces.stream().filter(p -> p.equals(Piece.whole(p.segment()))).toList();
        yield whole.isEmpty() ? null : compact(rules, whole, "");
      }
    };
  }

  private Change compact(BuildRules rules, List<Piece> inputs, String output) {
    List<Content> outputs =
        sim.engine
            .fold(rules.withEdits(true), inputs.stream().map(Piece::segment).toList())
            .outputs();
    return new Change.Compact(
        inputs.stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList(),
        uploaded(rules, outputs, output),
        false);
  }

  private @Nullable Change swap(BuildRules rules, List<Piece> pieces, String index) {
    if (pieces.isEmpty()) {
      return null;
    }
    Change.Swap swap = sim.engine.rebuild(rules, pieces.getLast().segment(), Schema.TITLE);
    names.put(swap.index().object(), index);
    Index built = swap.index();
    return new Change.Swap(
        swap.segment(), new Index(built.field(), built.settings(), charged(rules, built.object())));
  }

  /** An opaque file has a name in the model, a declared charge and, to begin with, no index. */
  private List<Content> uploaded(BuildRules rules, List<Content> segments, String name) {
    if (!rules.spec().opaque()) {
      return segments;
    }
    segments.forEach(content -> names.put(content.rows(), name));
    return segments.stream()
        .map(it -> new Content(it.shards(), 0, 0, charged(rules, it.rows()), List.of()))
        .toList();
  }

  private static StoredObject charged(BuildRules rules, StoredObject object) {
    long charge = rules.spec().opaque() ? object.charge() : 0;
    return new StoredObject(object.file(), object.offset(), object.length(), 0, null, charge);
  }

  private List<Piece> named(List<String> wanted, List<Piece> pieces) {
    return pieces.stream()
        .filter(piece -> wanted.contains(names.getOrDefault(piece.content().rows(), "")))
        .toList();
  }
}
