package dev.tidemark.worker;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.RowParser;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.output.OutputBuffer;
import dev.tidemark.core.planner.memory.Ledgers;
import dev.tidemark.core.planner.memory.Reservations;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.planner.state.PlannerState;
import dev.tidemark.core.planner.state.ReplicaSet;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.SegmentFile;
import dev.tidemark.known.KnownBug;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The planner's charge for large writes, patches, deletes and rewrites is never below what the real
 * engine loads and builds for them.
 */
class SealChargesTest {
  private static final int IDS = 150;
  private static final int STEPS = 12;

  private final Engine engine = Engine.configured().forRewrites();
  private final Catalog catalog = new Catalog();
  private final Map<String, byte[]> files = new HashMap<>();

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noChargeIsBelowWhatIsLoadedAndBuilt(int seed) throws IOException {
    var dice = new Random(seed);
    var dense = new DenseValues(dice);
    create(List.of("standard", "whitespace", "folded@2", "german@2").get(seed % 4));
    for (int step = 0; step < STEPS; step++) {
      Supplier<String> values = dense.kinds.get(dice.nextInt(dense.kinds.size()));
      List<Supplier<String>> lines =
          List.of(
              values,
              () -> "\"t\":\"oak\"",
              () -> "\"_revision\":" + dice.nextInt(9) + "," + values.get(),
              () -> "\"_patch\":true," + values.get(),
              () -> "\"_patch\":true,\"t\":\"elm\"",
              () -> "\"_patch\":true,\"_upsert\":true," + values.get(),
              () -> "\"_if\":[{\"field\":\"n\",\"gt\":9}]," + values.get(),
              () -> "\"_delete\":true",
              () -> "\"_delete\":true,\"_if\":[{\"field\":\"n\",\"gt\":9}]",
              () -> "\"_delete\":true,\"_revision\":" + dice.nextInt(9));
      Supplier<String> line = lines.get(step == 0 ? 0 : dice.nextInt(lines.size()));
      // Some batches meet the same few rows again and again.
      int ids = dice.nextBoolean() ? IDS : 1 + dice.nextInt(5);
      write(dense.some("\n", IDS, () -> lineOf(dice.nextInt(ids), line.get())));
      if (dice.nextInt(4) == 0) {
        compact(dice);
      }
    }
  }

  @Test
  @KnownBug(id = "MEM-16", fails = "while the write waits")
  void evenBesideARebuildWhoseAnalyzerJoinsNeighbouringCodes() {
    create("whitespace");
    String code =
        new Random(1)
            .ints(20_000, 0, 260)
            .mapToObj(n -> Character.toString('a' + n / 10) + n % 10)
            .collect(joining(" "));
    write(lineOf(1, "\"t\":\"" + code + '"'));
    var folded = IndexSettings.Text.named("folded");
    catalog.replay(new CatalogRecord.Redefined("shop", spec().withIndex("t", folded)));

    write(lineOf(1, "\"_patch\":true,\"v\":[1,2]"));
  }

  private void create(String analyzer) {
    catalog.replay(new CatalogRecord.Created(DenseValues.spec(analyzer)));
  }

  private static String lineOf(int id, String fields) {
    return "{\"id\":\"%d\",%s}".formatted(id, fields);
  }

  private void write(String body) {
    var rows = new RowParser(spec()).parseLines(body.getBytes(StandardCharsets.UTF_8));
    save(new Change.Seal(upload(builder().seal(rows))));
    long waiting = charge();
    serve();
    long taken = loadedAndBuilt();
    assertThat(taken).as("while the write waits: %.80s", body).isLessThanOrEqualTo(waiting);
    assertThat(taken).as("once it is served: %.80s", body).isLessThanOrEqualTo(charge());
  }

  /** Rewrites some segments, which the planner weighs by their outputs alone. */
  private void compact(Random dice) throws IOException {
    List<Piece> all = state().current().pieces();
    List<Piece> inputs =
        dice.nextBoolean() ? all : all.subList(dice.nextInt(all.size()), all.size());
    List<Piece> others = all.stream().filter(piece -> !inputs.contains(piece)).toList();
    List<Content> outputs = upload(builder().compact(inputs, others, this::read));
    long weighed =
        charge()
            + outputs.stream().mapToLong(Content::charge).sum()
            - inputs.stream().mapToLong(piece -> piece.content().charge()).sum();
    save(
        new Change.Compact(
            inputs.stream().map(piece -> new Change.Input(piece.id(), piece.shards())).toList(),
            outputs,
            false));
    serve();
    long taken = loadedAndBuilt();
    assertThat(taken).as("while a rewrite waits").isLessThanOrEqualTo(weighed);
    assertThat(taken).as("after a rewrite").isLessThanOrEqualTo(charge());
  }

  /** All that a planner keeps for a copy, before any node has reported. */
  private long charge() {
    var planner =
        new PlannerState(catalog, PlannerSettings.DEFAULTS, new OutputBuffer(null, catalog), null);
    var reservations = new Reservations(new ReplicaSet(planner, "shop"), new Ledgers(planner));
    return reservations.footprint().toWake().whole();
  }

  private long loadedAndBuilt() {
    var pieces = new ArrayList<>(state().current().pieces());
    pieces.addAll(
        engine.slice(spec(), spec().allShards(), pieces, this::open, null).liveRows().built());
    return pieces.stream().mapToLong(piece -> piece.content().charge()).sum();
  }

  private void save(Change change) {
    catalog.replay(CallRules.saved(spec(), Call.Submit.of(spec(), List.of(), change, false)));
  }

  private void serve() {
    catalog.replay(new CatalogRecord.Skipped("shop", List.of(state().counters().change()), 0));
  }

  private SegmentBuilder builder() {
    var rules = new BuildRules(spec(), 0, Long.MAX_VALUE, Long.MAX_VALUE);
    return new SegmentBuilder(engine, rules.withEdits(true));
  }

  private List<Content> upload(List<BuiltSegment> built) {
    SegmentFile file = SegmentFile.of("1/0-f" + files.size(), built);
    files.put(file.name(), file.bytes());
    return file.contents();
  }

  private ByteBuffer read(StoredObject object) {
    return ByteBuffer.wrap(files.get(object.file()), (int) object.offset(), (int) object.length())
        .slice();
  }

  private OpenObject open(StoredObject object) {
    try {
      return engine.open(read(object), object);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private CollectionState state() {
    return catalog.collection("shop").orElseThrow();
  }

  private CollectionSpec spec() {
    return state().spec();
  }
}
