package dev.tidemark.sim;

import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.FileName;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailCut;
import dev.tidemark.model.TailEntry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The model engine: builds segments of {@link Row}s, and works out which of them a view shows. */
final class SimEngine {
  /** Its indexes are three times as large as any other's. */
  static final IndexSettings BULKY = new IndexSettings.Text("folded");

  /**
   * An open slice.
   *
   * @param digests for each shard, the sum over its live rows
   * @param newestSeal the latest seal that any of its rows came with
   * @param buffer the entries that have been appended on top of it, if it stands for a buffer
   */
  @SuppressWarnings("ArrayRecordComponent") // Never compared or changed.
  record View(
      long[] digests,
      List<ReplicaReport.Waste> waste,
      List<Piece> pieces,
      List<Piece> tail,
      long newestSeal,
      long history,
      @Nullable SimBuffer buffer) {
    View in(long other) {
      return new View(digests, waste, pieces, tail, newestSeal, other, buffer);
    }

    View with(SimBuffer above) {
      return new View(digests, waste, pieces, tail, newestSeal, history, above);
    }

    View at(long length) {
      return buffer == null ? this : buffer.at(length);
    }

    long digest(ShardSet shards) {
      return sum(digests, shards);
    }
  }

  /** The contents of every rows object ever built. */
  private final Map<StoredObject, List<Row>> contents = new HashMap<>();

  /** The rows object that each index was built for. */
  private final Map<StoredObject, StoredObject> indexed = new HashMap<>();

  /**
   * How many fields each rows object was built for. It can be read only by a definition that has
   * them.
   */
  private final Map<StoredObject, Integer> fieldCounts = new HashMap<>();

  private final Set<StoredObject> tailParts = new HashSet<>();

  private final Map<StoredObject, Set<Long>> changesInParts = new HashMap<>();
  private long files;

  /**
   * Whether rewriting rows changes their size, as with the real engine. Each index then has a
   * dictionary, which splitting a segment repeats, and one analyzer's indexes are a little larger.
   */
  boolean sizesVary;

  /** Whether a large seal is halved until it may span, as by the real engine, or cut by shard. */
  boolean halvesSeals;

  static long sum(long[] byShard, ShardSet shards) {
    long sum = 0;
    for (int shard = shards.first(); shard >= 0; shard = shards.next(shard + 1)) {
      sum += byShard[shard];
    }
    return sum;
  }

  /** Each of these files has been copied to the name that it maps to. */
  void copied(Map<String, String> names) {
    UnaryOperator<StoredObject> copy =
        old ->
            new StoredObject(
                names.getOrDefault(old.file(), old.file()),
                old.offset(),
                old.length(),
                old.crc32c());
    Map.copyOf(contents).forEach((object, rows) -> contents.put(copy.apply(object), rows));
    Map.copyOf(fieldCounts).forEach((object, count) -> fieldCounts.put(copy.apply(object), count));
    Map.copyOf(indexed)
        .forEach((index, rows) -> indexed.putIfAbsent(copy.apply(index), copy.apply(rows)));
  }

  List<Row> rows(Content content) {
    return Objects.requireNonNull(contents.get(content.rows()));
  }

  private List<Row> rows(Piece piece, boolean keepsDeletes) {
    return piece.isCut()
        ? SimLines.kept(TailCut.entries(piece.segment()), keepsDeletes)
        : rows(piece.content());
  }

  Change.Flush flush(BuildRules rules, Job.Flush job) {
    Job.Flush.Merge merge = job.merge();
    if (merge != null) {
      List<Piece> all = job.mergedIn(rules.spec().allShards());
      List<Content> outputs =
          compact(rules, new Job.Compact(rules, all, merge.context(), merge.parts(), false, true))
              .outputs();
      if (outputs.stream().mapToLong(Content::charge).sum() <= merge.maxCharge()) {
        return job.changeOf(outputs);
      }
    }
    return job.withoutMerge().changeOf(new Upload(rules).batch(SimLines.kept(job.entries())));
  }

  /** What a node builds from its tail. */
  Piece tailPart(CollectionSpec spec, List<TailEntry> entries) {
    Content content = new Upload(new BuildRules(spec, 0, 0, 0)).segment(SimLines.kept(entries));
    tailParts.addAll(content.objects());
    changesInParts.put(
        content.rows(), entries.stream().map(TailEntry::change).collect(Collectors.toSet()));
    return Piece.whole(new Segment(Long.MAX_VALUE - files, 0, Segment.Origin.GATHER, content));
  }

  /** The entries that a {@link #tailPart} was built from. */
  Set<Long> changesOf(Piece part) {
    return Objects.requireNonNull(changesInParts.get(part.content().rows()));
  }

  boolean isOfTail(StoredObject object) {
    return tailParts.contains(object);
  }

  /** The rows object that an index was built for, or null if it is no index. */
  @Nullable StoredObject indexedBy(StoredObject index) {
    return indexed.get(index);
  }

  /** {@code tail} has the rows of tail entries, which no version lists. */
  View open(int shards, List<Piece> pieces, List<Piece> tail) {
    var hidden = new TreeMap<Piece, Integer>(Comparator.comparingLong(Piece::id));
    long[] digests = new long[shards];
    long newestSeal = 0;
    for (IdWrites writes : byId(shards, Stream.concat(pieces.stream(), tail.stream()).toList())) {
      newestSeal = Math.max(newestSeal, writes.last().seal());
      Row outcome = writes.outcome();
      digests[writes.last().shard(shards)] += outcome == null ? 0 : outcome.digest();
      for (IdWrites.Located each : writes.hidden()) {
        hidden.merge(each.piece(), each.row().count(), Integer::sum);
      }
    }
    tail.forEach(hidden::remove);
    var waste = new ArrayList<ReplicaReport.Waste>();
    hidden.forEach(
        (piece, rows) ->
            waste.add(new ReplicaReport.Waste(piece.id(), rows, piece.content().lengthOf(rows))));
    return new View(digests, waste, pieces, tail, newestSeal, 0, null);
  }

  Collection<IdWrites> byId(int shards, List<Piece> pieces) {
    return byId(shards, pieces, false);
  }

  private Collection<IdWrites> byId(int shards, List<Piece> pieces, boolean keepsDeletes) {
    var byId = new HashMap<Integer, IdWrites>();
    for (Piece piece : pieces) {
      checkIndexes(piece);
      for (Row stored : rows(piece, keepsDeletes)) {
        if (piece.shards().contains(stored.shard(shards))) {
          Row row =
              stored.seal() == 0 ? stored.as(stored.mark(), piece.segment().change()) : stored;
          byId.computeIfAbsent(row.id(), _ -> new IdWrites()).add(row, piece);
        }
      }
    }
    return byId.values();
  }

  /** What must stay of the inputs. Edits are settled if there is a {@code context}. */
  private List<Row> survivors(
      int shards, List<Piece> inputs, @Nullable List<Piece> context, boolean edits) {
    Set<Long> taken = inputs.stream().map(Piece::id).collect(Collectors.toSet());
    var read = new ArrayList<>(inputs);
    read.addAll(Objects.requireNonNullElse(context, List.of()));
    return byId(shards, read).stream()
        .flatMap(
            writes -> (context == null ? writes.joined(edits) : writes.settled(taken)).stream())
        .toList();
  }

  private void checkIndexes(Piece piece) {
    for (Index index : piece.content().indexes()) {
      if (!piece.content().rows().equals(indexed.get(index.object()))) {
        throw new Violation(Violation.Kind.WRONG_ANSWER, piece + " has another segment's index");
      }
    }
  }

  Change.Seal seal(BuildRules rules, List<Row> rows) {
    return new Change.Seal(new Upload(rules).batch(rows));
  }

  Change.Fold fold(BuildRules rules, List<Segment> inputs) {
    List<Piece> pieces = inputs.stream().map(Piece::whole).toList();
    List<Row> kept = survivors(rules.spec().shards(), pieces, null, rules.edits());
    return new Change.Fold(
        inputs.stream().map(Segment::id).toList(), new Upload(rules).batch(kept));
  }

  Change.Fold convert(BuildRules rules, Job.Convert job) {
    Job.Carry carry = job.carry();
    List<Row> kept =
        carry != null
            ? carried(job, carry)
            : survivors(job.source().shards(), job.inputs(), job.whole() ? List.of() : null, false);
    return new Change.Fold(
        job.inputs().stream().map(Piece::id).toList(),
        kept.isEmpty() ? List.of() : new Upload(rules).batch(kept));
  }

  /** It follows the built-in engine's {@code CarriedRows}. The model has no delete by filter. */
  private List<Row> carried(Job.Convert job, Job.Carry carry) {
    boolean tombstones =
        carry.kind() == Job.Carry.Kind.TOMBSTONES || carry.kind() == Job.Carry.Kind.REVISIONS;
    CollectionSpec ofContext = tombstones ? job.rules().spec() : job.source();
    for (Piece piece : carry.context()) {
      if (fieldCounts.getOrDefault(piece.content().rows(), 0) > ofContext.fields().size()) {
        throw new Violation(Violation.Kind.PROTOCOL, "a job lacks the fields of " + piece);
      }
    }
    var context = new HashMap<Integer, IdWrites>();
    byId(ofContext.shards(), carry.context())
        .forEach(writes -> context.put(writes.last().id(), writes));
    var rows = new ArrayList<Row>();
    for (IdWrites writes : byId(job.source().shards(), job.inputs(), job.rules().keepsDeletes())) {
      IdWrites other = context.getOrDefault(writes.last().id(), new IdWrites());
      Row outcome = writes.outcome();
      if (!tombstones) {
        rows.addAll(writes.effectiveAfter(other.outcomeThrough(carry.after()), carry.number()));
      } else if (outcome != null) {
        outcome.laidOver(other.outcome()).forEach(it -> rows.add(it.as(it.mark(), carry.number())));
      }
    }
    return rows;
  }

  Change.Compact compact(BuildRules rules, Job.Compact job) {
    int shards = rules.spec().shards();
    List<Row> kept = survivors(shards, job.inputs(), job.context(), job.rules().edits());
    var upload = new Upload(rules);
    var outputs = new ArrayList<Content>();
    for (ShardSet part : job.parts()) {
      List<Row> its = kept.stream().filter(row -> part.contains(row.shard(shards))).toList();
      outputs.addAll(
          job.packs()
              ? upload.pack(its)
              : part.size() > 1 && !its.isEmpty()
                  ? List.of(upload.segment(its))
                  : upload.split(its));
    }
    return new Change.Compact(
        job.inputs().stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList(),
        outputs,
        job.gather());
  }

  Change.Swap rebuild(BuildRules rules, Segment segment, String field) {
    return new Change.Swap(segment.id(), new Upload(rules).index(segment.content().rows(), field));
  }

  /** A summary takes a hundredth of what it summarizes. */
  Change.Compact summarize(BuildRules rules, Job.Summarize job) {
    StoredObject object =
        new Upload(rules)
            .object(1 + job.segments().stream().mapToLong(Content::charge).sum() / 100);
    contents.put(object, List.of());
    return job.changeOf(object);
  }

  /** The objects of one file. Rows take three fifths of a segment, and its indexes the rest. */
  private final class Upload {
    private final BuildRules rules;
    private final CollectionSpec spec;
    private final String file;
    private long size;

    Upload(BuildRules rules) {
      this.rules = rules;
      spec = rules.spec();
      file = new FileName(spec.id(), rules.uploadEpoch(), "f" + ++files).toString();
    }

    List<Content> batch(List<Row> rows) {
      if (bytes(rows) + overhead() <= rules.maxSpanningBytes()) {
        return List.of(segment(rows));
      }
      int[] shards =
          rows.stream().mapToInt(it -> it.shard(spec.shards())).distinct().sorted().toArray();
      if (!halvesSeals || shards.length < 2) {
        return split(rows);
      }
      int middle = shards[shards.length / 2];
      return rows.stream()
          .collect(Collectors.partitioningBy(row -> row.shard(spec.shards()) >= middle))
          .values()
          .stream()
          .flatMap(half -> batch(half).stream())
          .toList();
    }

    /** Segments of one shard each, under the size limit. */
    List<Content> split(List<Row> rows) {
      var byShard = new TreeMap<Integer, List<Row>>();
      rows.forEach(
          r -> byShard.computeIfAbsent(r.shard(spec.shards()), _ -> new ArrayList<>()).add(r));
      var segments = new ArrayList<Content>();
      for (List<Row> shard : byShard.values()) {
        int from = 0;
        long charge = overhead();
        for (int at = 0; at < shard.size(); at++) {
          if (at > from
              && charge + shard.get(at).bytes() > rules.maxSegmentBytes()
              && !shard.get(at).isStepOfOneRowWith(shard.get(at - 1))) {
            segments.add(segment(shard.subList(from, at)));
            from = at;
            charge = overhead();
          }
          charge += shard.get(at).bytes();
        }
        segments.add(segment(shard.subList(from, shard.size())));
      }
      return segments;
    }

    /** Full segments in the order of the shards, and one with what is left. */
    List<Content> pack(List<Row> rows) {
      List<Row> sorted =
          rows.stream().sorted(Comparator.comparingInt(row -> row.shard(spec.shards()))).toList();
      var segments = new ArrayList<Content>();
      for (int from = 0, to; from < sorted.size(); from = to) {
        to = from + 1;
        while (to < sorted.size()
            && (sorted.get(to).isStepOfOneRowWith(sorted.get(to - 1))
                || charge(sorted.subList(from, to + 1)) <= rules.maxSegmentBytes())) {
          to++;
        }
        segments.add(segment(sorted.subList(from, to)));
      }
      return segments;
    }

    private long charge(List<Row> rows) {
      long length = bytes(rows) * 3 / 5;
      return LongStream.concat(
              LongStream.of(length),
              spec.indexes().keySet().stream().mapToLong(field -> indexLength(length, field)))
          .map(each -> new StoredObject(file, 0, each, 0).charge())
          .sum();
    }

    Content segment(List<Row> rows) {
      ShardSet shards = ShardSet.EMPTY;
      int count = 0;
      int deletes = 0;
      int edits = 0;
      for (Row row : rows) {
        shards = shards.union(ShardSet.of(row.shard(spec.shards())));
        count += row.count();
        deletes += row.droppable() ? row.count() : 0;
        edits += row.mark() == Row.Mark.EDIT ? row.count() : 0;
      }
      StoredObject object = object(bytes(rows) * 3 / 5);
      contents.put(object, List.copyOf(rows));
      fieldCounts.put(object, spec.fields().size());
      List<Index> indexes =
          spec.indexes().keySet().stream().map(field -> index(object, field)).toList();
      long patchBytes = bytes(rows.stream().filter(row -> row.kind() == Row.Kind.PATCH).toList());
      boolean none =
          rows.stream().noneMatch(row -> row.mark() == Row.Mark.SETTLED && row.revision() > 0);
      return new Content(
          shards, count, deletes, object, indexes, edits, none, List.of(), patchBytes, null);
    }

    private long indexLength(long ofRows, String field) {
      long length = ofRows * 2 / 3 / spec.indexes().size();
      if (sizesVary) {
        boolean larger = new IndexSettings.Text("english").equals(spec.indexes().get(field));
        length += Math.min(length / 2, 4 << 10) + (larger ? length / 20 : 0);
      }
      return BULKY.equals(spec.indexes().get(field)) ? 3 * length : length;
    }

    Index index(StoredObject rows, String field) {
      StoredObject object = object(indexLength(rows.length(), field));
      indexed.put(object, rows);
      return new Index(field, Objects.requireNonNull(spec.indexes().get(field)), object);
    }

    private StoredObject object(long length) {
      var object =
          new StoredObject(
              file, size, Math.max(1, length), 0, null, spec.opaque() ? length + 4096 : 0);
      size += object.length();
      return object;
    }

    private long overhead() {
      return (1 + spec.indexes().size()) * new StoredObject(file, 0, 1, 0).charge();
    }

    private static long bytes(List<Row> rows) {
      return rows.stream().mapToLong(Row::bytes).sum();
    }
  }
}
