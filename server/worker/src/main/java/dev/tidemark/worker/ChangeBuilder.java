package dev.tidemark.worker;

import dev.tidemark.api.Edit;
import dev.tidemark.api.Row;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.engine.BuiltIndex;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.ObjectSource;
import dev.tidemark.engine.RowTable;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.history.WriteStep;
import dev.tidemark.engine.replay.CarriedRows;
import dev.tidemark.engine.tail.TailRows;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.wire.RecentObjects;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds each kind of change and uploads its objects, for workers and for users' pipelines. */
final class ChangeBuilder implements AutoCloseable {
  /** A shorter object is built on the heap, so that small jobs go on when the disk is full. */
  private static final int UNSPILLED_BYTES = 4 << 20;

  final Engine engine = Engine.configured();
  private final ObjectCache cache;
  final ObjectStore store;
  private final Threads threads = new Threads();
  private final Uploader uploader;
  private final Fetcher fetcher;
  private final UnaryOperator<BuildRules> refresh;

  /**
   * Uses {@code store} without owning it.
   *
   * @param keptMs how long inputs stay in the cache after a build
   * @param refresh gives rules with the present upload epoch, after a build that may have been long
   */
  ChangeBuilder(
      ObjectStore store,
      FileNames names,
      ObjectCache cache,
      long keptMs,
      RecentObjects recent,
      UnaryOperator<BuildRules> refresh) {

    this.store = store;
    this.cache = cache;
    this.uploader = new Uploader(store, names, threads, recent);
    this.fetcher = new Fetcher(store, cache, keptMs, threads, recent);
    this.refresh = refresh;
  }

  Change.Seal seal(BuildRules rules, byte[] jsonLines) throws IOException {
    return seal(rules, parse(rules, jsonLines));
  }

  List<Row> parse(BuildRules rules, byte[] jsonLines) {
    rules.spec().requireBuiltIn();
    return BatchSplitter.parse(rules.spec(), jsonLines);
  }

  Change.Seal seal(BuildRules rules, List<Row> rows) throws IOException {
    return upload(rules, build(rules, rows), (_, _) -> {});
  }

  List<BuiltSegment> build(BuildRules rules, List<Row> rows) {
    return new SegmentBuilder(engine, rules).seal(rows);
  }

  /** {@code named} gets each segment just before it is uploaded. */
  Change.Seal upload(
      BuildRules rules, List<BuiltSegment> built, BiConsumer<Content, BuiltSegment> named)
      throws IOException {
    return new Change.Seal(uploader.uploadSeal(refresh.apply(rules), built, named));
  }

  Change.Compact compact(Job.Compact job, BuildMemory.Turn turn) throws IOException {
    BuildRules rules = job.rules();
    List<Piece> inputs = job.inputs();
    Rewrite rewrite =
        (source, scratch, outputs) -> {
          source.prefetch(largeAmong(inputs));
          for (ShardSet part : job.parts()) {
            List<Piece> its = Piece.cutTo(part, inputs);
            if (its.isEmpty()) {
              continue;
            }
            List<Piece> context = job.context() == null ? null : Piece.cutTo(part, job.context());
            var builder = new SegmentBuilder(engine.forRewrites(), rules, scratch);
            if (job.packs()) {
              builder.pack(its, context, source, outputs);
            } else {
              builder.compact(its, context, source, outputs);
            }
          }
        };
    List<Content> built =
        run(rewrite, List.of(), turn, some -> uploader.uploadOutputs(refresh.apply(rules), some));
    inputs.stream()
        .filter(piece -> piece.shards().equals(piece.content().shards()))
        .flatMap(piece -> piece.content().objects().stream())
        .forEach(fetcher::forget);
    return new Change.Compact(
        inputs.stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList(),
        built,
        job.gather());
  }

  /** What a compaction will read of large inputs, so that it need not wait for it in its turn. */
  private static List<StoredObject> largeAmong(List<Piece> inputs) {
    return inputs.stream()
        .filter(piece -> piece.shards().size() == 1 && piece.content().shards().size() == 1)
        .map(Piece::content)
        .flatMap(
            content ->
                Stream.concat(
                    Stream.of(content.rows()),
                    content.indexes().stream()
                        .filter(index -> index.settings() instanceof IndexSettings.Text)
                        .map(Index::object)))
        .filter(object -> object.length() > UNSPILLED_BYTES)
        .toList();
  }

  /** Builds segments from stored ones. */
  private interface Rewrite {
    void run(ObjectSource source, Scratch scratch, Outputs outputs) throws IOException;
  }

  /** {@code shared} is as for {@link Fetcher#with(List, List, Fetcher.Use)}. */
  private List<Content> run(
      Rewrite rewrite, List<StoredObject> shared, BuildMemory.Turn turn, Outputs.Upload upload)
      throws IOException {
    try (Scratch scratch = newScratch();
        var outputs = new Outputs(upload, threads.executor(), turn)) {
      fetcher.with(
          List.of(),
          shared,
          source -> {
            rewrite.run(source, scratch, outputs);
            return outputs;
          });
      List<Content> built = outputs.finish();
      scratch.requireIntact();
      return built;
    }
  }

  private Scratch newScratch() {
    return new Scratch(
        () -> {
          cache.makeRoom(UNSPILLED_BYTES);
          return cache.newTemporary();
        },
        UNSPILLED_BYTES);
  }

  Change.Fold fold(Job.Fold job, BuildMemory.Turn turn) throws IOException {
    BuildRules rules = job.rules();
    Rewrite rewrite =
        (source, scratch, outputs) ->
            new SegmentBuilder(engine, rules, scratch)
                .fold(job.inputs(), job.deletes(), job.earlier(), job.after(), source, outputs);
    return new Change.Fold(
        job.inputs().stream().map(Segment::id).toList(),
        run(rewrite, List.of(), turn, built -> uploader.uploadSeal(refresh.apply(rules), built)));
  }

  Change.Flush flush(Job.Flush job) throws IOException {
    if (job.merge() != null) {
      return merge(job, job.merge());
    }
    List<List<TailEntry>> runs = TailRows.runsOf(job.rules().spec(), job.entries());
    return job.cut() == null || runs.size() == 1 ? flushAlone(job) : flushInRuns(job, runs);
  }

  /** A cut is replaced whole, by the segments that a flush of each run would have given. */
  private Change.Flush flushInRuns(Job.Flush job, List<List<TailEntry>> runs) throws IOException {
    var outputs = new ArrayList<Content>();
    for (List<TailEntry> run : runs) {
      List<BuiltSegment> built = new SegmentBuilder(engine, job.rules()).flush(run);
      outputs.addAll(uploader.uploadSeal(refresh.apply(job.rules()), built));
    }
    return job.changeOf(outputs);
  }

  /** Its outputs share a file, since the next merge replaces them together. */
  private Change.Flush merge(Job.Flush job, Job.Flush.Merge merge) throws IOException {
    var built = new ArrayList<BuiltSegment>();
    fetcher.with(
        job.inputs().stream().map(piece -> piece.content().rows()).toList(),
        source -> {
          for (ShardSet part : merge.parts()) {
            SegmentBuilder.ofShortLived(engine.forRewrites(), job.rules())
                .compact(
                    job.mergedIn(part), Piece.cutTo(part, merge.context()), source, built::add);
          }
          return built;
        });
    if (built.stream().mapToLong(BuiltSegment::charge).sum() > merge.maxCharge()) {
      return flushAlone(job.withoutMerge());
    }
    job.inputs().forEach(piece -> piece.content().objects().forEach(fetcher::forget));
    return job.changeOf(uploader.uploadAsOne(refresh.apply(job.rules()), built));
  }

  private Change.Flush flushAlone(Job.Flush job) throws IOException {
    List<BuiltSegment> built = new SegmentBuilder(engine, job.rules()).flush(job.entries());
    Optional<Job.Flush> shorter =
        job.shortened(built.stream().mapToLong(BuiltSegment::charge).sum());
    if (shorter.isPresent()) {
      return flushAlone(shorter.get());
    }
    return job.changeOf(uploader.uploadSeal(refresh.apply(job.rules()), built));
  }

  Change.Fold convert(Job.Convert job, BuildMemory.Turn turn) throws IOException {
    Outputs.Upload upload = built -> uploader.uploadSeal(refresh.apply(job.rules()), built);
    Rewrite rewrite = (source, scratch, outputs) -> convert(job, source, scratch, outputs);

    return new Change.Fold(
        job.inputs().stream().map(Piece::id).toList(),
        run(rewrite, job.keptObjects(), turn, upload));
  }

  private void convert(Job.Convert job, ObjectSource source, Scratch scratch, Outputs outputs)
      throws IOException {
    Job.Carry carry = job.carry();
    if (carry == null) {
      new SegmentBuilder(engine, job.rules(), scratch)
          .convert(job.source(), job.inputs(), job.whole(), source, outputs);
      return;
    }
    var rows =
        new CarriedRows(
            engine, job.rules(), job.source(), carry.number(), carry.began(), source, scratch);
    switch (carry.kind()) {
      case OUTCOMES -> rows.outcomes(job.inputs(), carry.context(), carry.after(), outputs);
      case REPLAY -> {
        Job.Carry.Replay replay = Objects.requireNonNull(carry.replay());
        rows.replay(
            job.inputs(),
            replay.filters(),
            carry.context(),
            carry.after(),
            replay.draftRows(),
            outputs);
      }
      case MATCHES -> rows.matches(job.inputs(), carry.context(), outputs);
      case TOMBSTONES -> rows.revisions(job.inputs(), carry.context(), false, outputs);
      case REVISIONS -> rows.revisions(job.inputs(), carry.context(), true, outputs);
    }
  }

  Change.Swap swap(BuildRules rules, Segment segment, String field) throws IOException {
    return new Change.Swap(segment.id(), index(rules, segment.content(), field));
  }

  Index index(BuildRules rules, Content content, String field) throws IOException {
    try (Scratch scratch = newScratch()) {
      var segments = new SegmentBuilder(engine, rules, scratch);
      BuiltIndex built =
          fetcher.with(List.of(), source -> segments.rebuild(content, field, source));
      Index index = uploader.uploadIndex(refresh.apply(rules), built);
      scratch.requireIntact();
      return index;
    }
  }

  Change.Compact summarize(Job.Summarize job) throws IOException {
    var segments = new SegmentBuilder(engine, job.rules());
    byte[] summary = fetcher.with(List.of(), source -> segments.summarize(job.segments(), source));
    return job.changeOf(uploader.uploadObject(refresh.apply(job.rules()), summary));
  }

  /** Returns the file's name. */
  String spill(Job.Spill job) throws IOException {
    var bytes = new ByteArrayOutputStream();
    job.objects().forEach(object -> bytes.writeBytes(Objects.requireNonNull(object.logged())));
    return uploader.uploadObject(job.rules(), bytes.toByteArray()).file();
  }

  /** Checks that the store really holds the objects of a change from outside, and that they fit. */
  void verify(BuildRules rules, Change change, Function<Long, Optional<Segment>> current)
      throws IOException {
    fetcher.withFromStore(
        change.objects(),
        source -> {
          new SegmentBuilder(engine, rules).verify(change, current, source);
          return change;
        });
  }

  /** The ids that have a revision, among up to {@code count} rows of a seal. */
  List<String> revisedIds(BuildRules rules, StoredObject rows, int from, int count)
      throws IOException {
    return fetcher.with(
        List.of(rows),
        source -> {
          RowTable table = engine.readRows(rules.spec(), source.readIntact(rows));
          return IntStream.range(from, table.size())
              .limit(count)
              .filter(row -> hasRevision(table, row))
              .mapToObj(row -> new String(table.id(row), StandardCharsets.UTF_8))
              .toList();
        });
  }

  private static boolean hasRevision(RowTable table, int row) {
    return Stream.concat(
            Stream.of(table.mark(row)),
            WriteStep.unpack(table.steps(row), 0).stream().map(WriteStep::mark))
        .anyMatch(mark -> mark.revision() != Edit.NO_REVISION);
  }

  /** Checks only that the store really holds the objects of a change from outside. */
  void verifyStored(List<StoredObject> objects) throws IOException {
    threads.map(
        objects,
        object -> {
          store.verify(object);
          return object;
        });
  }

  /**
   * Opens objects from the store as a node would. A checksum alone passes an output that was built
   * wrongly, and a sleeper's inputs were then deleted for it ({@code JobTest}).
   */
  void verifyOpens(List<StoredObject> objects) throws IOException {
    threads.map(objects, this::open);
  }

  private StoredObject open(StoredObject object) throws IOException {
    try {
      return fetcher.withFromStore(
          List.of(),
          source -> {
            engine.open(source.read(object), object).close();
            return object;
          });
    } catch (InvalidObjectException e) {
      throw new LostObjectException(
          object, LostObjectException.Reason.CORRUPT, "cannot be opened: " + e.getMessage());
    }
  }

  void discard(Change change) {
    uploader.discard(change);
  }

  @Override
  public void close() {
    threads.close();
  }
}
