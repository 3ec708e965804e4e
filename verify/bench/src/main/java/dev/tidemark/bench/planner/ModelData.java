package dev.tidemark.bench.planner;

import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.ToIntFunction;

/**
 * Segments that have sizes and no bytes. Every seal replaces rows, so a collection grows only until
 * a compaction drops what is hidden.
 */
final class ModelData {
  static final String TEXT = "title";
  static final int ROW_BYTES = 150;

  /** A seal of up to this length rides in the log. */
  private static final long LOGGED_BYTES = 128 << 10;

  private final Catalog catalog;

  /** By collection and segment, the rows that later ones hide. */
  private final Map<String, Map<Long, Integer>> hidden = new HashMap<>();

  private final Map<String, List<ReplicaReport.Waste>> unreported = new HashMap<>();
  private long files;

  ModelData(Catalog catalog) {
    this.catalog = catalog;
  }

  static CollectionSpec spec(String name, int shards) {
    return new CollectionSpec(
        name,
        0,
        shards,
        2,
        List.of(Field.of(TEXT, FieldType.TEXT)),
        Map.of(TEXT, new IndexSettings.Text("standard")));
  }

  Content segment(CollectionSpec spec, ShardSet shards, int rows, boolean mayLog) {
    long bytes = (long) rows * ROW_BYTES;
    boolean logged = mayLog && bytes <= LOGGED_BYTES;
    return new Content(
        shards,
        rows,
        0,
        object(spec, bytes * 3 / 5, logged),
        List.of(index(spec, bytes * 2 / 5, logged)));
  }

  private Index index(CollectionSpec spec, long length, boolean logged) {
    return new Index(
        TEXT, Objects.requireNonNull(spec.indexes().get(TEXT)), object(spec, length, logged));
  }

  private StoredObject object(CollectionSpec spec, long length, boolean logged) {
    String file = new FileName(spec.id(), catalog.uploadEpoch(), "f" + ++files).toString();
    return new StoredObject(file, 0, Math.max(1, length), 0, logged ? new byte[0] : null);
  }

  /** Hides so many of a collection's rows, in segments that are drawn by their size. */
  void replace(String name, int rows, SplittableRandom random) {
    List<Piece> pieces = catalog.collection(name).orElseThrow().current().rowPieces();
    Map<Long, Integer> its = hidden.computeIfAbsent(name, _ -> new HashMap<>());
    ToIntFunction<Piece> live = piece -> liveRows(name, piece);
    double share =
        (double) rows / Math.max(rows, pieces.stream().mapToLong(live::applyAsInt).sum());
    for (Piece piece : pieces) {
      int before = its.getOrDefault(piece.id(), 0);
      int more = (int) (share * live.applyAsInt(piece) + random.nextDouble());
      its.put(piece.id(), before + more);
      int step = Math.max(1, piece.content().rowCount() / 32);
      if ((before + more) / step > before / step) {
        unreported
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .add(
                new ReplicaReport.Waste(
                    piece.id(), before + more, piece.content().lengthOf(before + more)));
      }
    }
  }

  List<ReplicaReport.Waste> takeWaste(String name) {
    return Objects.requireNonNullElse(unreported.remove(name), List.of());
  }

  private int liveRows(String name, Piece piece) {
    return piece.content().rowCount()
        - hidden.getOrDefault(name, Map.of()).getOrDefault(piece.id(), 0);
  }

  /** What a worker submits for a job, if anything. */
  Optional<Call.Submit> outcome(Job job) {
    return Optional.ofNullable(
        switch (job) {
          case Job.Compact compact -> submit(compact.rules(), compact(compact));
          case Job.Summarize summary ->
              submit(
                  summary.rules(),
                  summary.changeOf(object(summary.rules().spec(), summary.basis().rows(), false)));
          case Job.Rebuild rebuild -> {
            long length = (long) rebuild.segment().content().rowCount() * ROW_BYTES * 2 / 5;
            Index index = index(rebuild.rules().spec(), length, false);
            yield submit(rebuild.rules(), new Change.Swap(rebuild.segment().id(), index));
          }
          default -> null;
        });
  }

  private static Call.Submit submit(BuildRules rules, Change change) {
    return Call.Submit.of(rules.spec(), List.of(), change, false);
  }

  private Change compact(Job.Compact job) {
    CollectionSpec spec = job.rules().spec();
    ShardSet shards =
        job.inputs().stream().map(Piece::shards).reduce(ShardSet.EMPTY, ShardSet::union);
    // Without the context, hidden rows are dropped too: they could not be counted again otherwise.
    long rows = job.inputs().stream().mapToLong(piece -> liveRows(spec.name(), piece)).sum();
    var outputs = new ArrayList<Content>();
    for (ShardSet part : job.parts()) {
      ShardSet its = part.intersection(shards);
      int share = (int) Math.max(1, rows * its.size() / shards.size());
      outputs.add(segment(spec, its, share, false));
    }
    return new Change.Compact(
        job.inputs().stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList(),
        outputs,
        job.gather());
  }
}
