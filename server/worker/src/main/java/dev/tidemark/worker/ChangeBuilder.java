package dev.tidemark.worker;

import dev.tidemark.api.Row;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.engine.BuiltIndex;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.CarriedRows;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.ObjectSource;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Index;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardSet;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.cache.ObjectCache;
import dev.tidemark.wire.RecentObjects;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds each kind of change and uploads its objects, for workers and for users' pipelines. */
final class ChangeBuilder implements AutoCloseable {
  private final Engine engine = Engine.configured();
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
    this.uploader = new Uploader(store, names, threads, recent);
    this.fetcher = new Fetcher(store, cache, keptMs, threads, recent);
    this.refresh = refresh;
  }

  Change.Seal seal(BuildRules rules, byte[] jsonLines) throws IOException {
    return seal(rules, parse(rules, jsonLines));
  }

  List<Row> parse(BuildRules rules, byte[] jsonLines) {
    rules.spec().requireBuiltIn();
    return Batches.parse(rules.spec(), jsonLines);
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

  Change.Compact compact(
      BuildRules rules,
      List<Piece> inputs,
      @Nullable List<Piece> context,
      List<ShardSet> parts,
      boolean gather)
      throws IOException {
    var outputs = new Outputs(built -> uploader.uploadOutputs(refresh.apply(rules), built));
    fetcher.with(
        List.of(),
        source -> {
          for (ShardSet part : parts) {
            List<Piece> its = Piece.cutTo(part, inputs);
            if (!its.isEmpty()) {
              new SegmentBuilder(engine, rules)
                  .compact(
                      its, context == null ? null : Piece.cutTo(part, context), source, outputs);
            }
          }
          return outputs;
        });
    inputs.stream()
        .filter(piece -> piece.shards().equals(piece.content().shards()))
        .flatMap(piece -> piece.content().objects().stream())
        .forEach(fetcher::forget);
    return new Change.Compact(
        inputs.stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList(),
        outputs.finish(),
        gather);
  }

  Change.Fold fold(Job.Fold job) throws IOException {
    BuildRules rules = job.rules();
    List<Segment> inputs = job.inputs();
    var outputs = new Outputs(built -> uploader.uploadSeal(refresh.apply(rules), built));
    fetcher.with(
        List.of(),
        source -> {
          new SegmentBuilder(engine, rules)
              .fold(inputs, job.deletes(), job.earlier(), job.after(), source, outputs);
          return outputs;
        });
    return new Change.Fold(inputs.stream().map(Segment::id).toList(), outputs.finish());
  }

  Change.Flush flush(Job.Flush job) throws IOException {
    List<BuiltSegment> built = new SegmentBuilder(engine, job.rules()).flush(job.entries());
    return job.changeOf(
        job.staysInLog(built.stream().mapToLong(BuiltSegment::length).sum())
            ? uploader.keepInLog(job.rules(), built)
            : uploader.uploadSeal(refresh.apply(job.rules()), built));
  }

  Change.Fold convert(Job.Convert job) throws IOException {
    var outputs =
        new Outputs(
            built ->
                job.staysInLog(built.stream().mapToLong(BuiltSegment::length).sum())
                    ? uploader.keepInLog(job.rules(), built)
                    : uploader.uploadSeal(refresh.apply(job.rules()), built));
    fetcher.with(
        List.of(),
        job.keptObjects(),
        source -> {
          convert(job, source, outputs);
          return outputs;
        });
    return new Change.Fold(job.inputs().stream().map(Piece::id).toList(), outputs.finish());
  }

  private void convert(Job.Convert job, ObjectSource source, Outputs outputs) throws IOException {
    Job.Carry carry = job.carry();
    if (carry == null) {
      new SegmentBuilder(engine, job.rules())
          .convert(job.source(), job.inputs(), job.whole(), source, outputs);
      return;
    }
    var rows =
        new CarriedRows(engine, job.rules(), job.source(), carry.number(), carry.began(), source);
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
      case TOMBSTONES -> rows.tombstones(job.inputs(), carry.context(), carry.after(), outputs);
    }
  }

  Change.Swap swap(BuildRules rules, Segment segment, String field) throws IOException {
    return new Change.Swap(segment.id(), index(rules, segment.content(), field));
  }

  Index index(BuildRules rules, Content content, String field) throws IOException {
    BuiltIndex built =
        fetcher.with(
            List.of(content.rows()),
            source -> new SegmentBuilder(engine, rules).rebuild(content, field, source));
    return uploader.uploadIndex(refresh.apply(rules), built);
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

  /** Checks only that the store really holds the objects of a change from outside. */
  void verifyOpaque(Change change) throws IOException {
    threads.map(
        change.objects(),
        object -> {
          store.verify(object);
          return object;
        });
  }

  void discard(Change change) {
    uploader.discard(change);
  }

  @Override
  public void close() {
    threads.close();
  }
}
