package dev.tidemark.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.api.Filter;
import dev.tidemark.api.Json;
import dev.tidemark.api.Limits;
import dev.tidemark.api.Row;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.api.Sort;
import dev.tidemark.api.VectorQuery;
import dev.tidemark.engine.flat.SmallCache;
import dev.tidemark.engine.history.LastRevision;
import dev.tidemark.engine.tail.TailParts;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Segment;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TidemarkException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * At every length, a slice with its tail in a {@link WriteBuffer} answers byte for byte as it does
 * with segments that were built from the same writes.
 */
class WriteBufferTest {
  private static final List<String> ANALYZERS =
      List.of("folded", "english_folded", "standard", "english", "whitespace");

  /** What built segments answered at a length. */
  private record Asked(long length, SearchRequest request, String answer) {}

  private interface Searcher {
    Partial search(Searchable copy, Query query, ShardSet shards);
  }

  @TempDir Path folder;

  private final List<TailEntry> tail = new ArrayList<>();
  private SplittableRandom random;
  private Searcher searcher = (copy, query, some) -> copy.search(query, some, Shelf.noDeadline());
  private Shelf shelf;
  private Samples samples;
  private ShopSamples shop;
  private ShardSet shards;

  /** The entries through this one were overtaken by a seal, and so belong to the base. */
  private long lastSeal;

  private TailParts parts = TailParts.NONE;
  private Slice built;

  /** Answers for the shards that a split copy lacks. It follows no small write. */
  private Slice rest;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 6));
  }

  @AfterEach
  void closeShelf() throws IOException {
    shelf.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyLengthAnswersAsBuiltSegmentsDo(int seed) throws IOException {
    begin(seed);
    for (int base = 0; base < 4; base++) {
      WriteBuffer buffer = replayed();
      var asked = new ArrayList<Asked>();
      for (int step = 0; step < 20; step++) {
        buffer.append(write());
        asked.addAll(askBuilt(4));
        if (random.nextInt(4) > 0) {
          asked.subList(asked.size() - 4, asked.size()).forEach(each -> check(buffer, each));
        }
        check(buffer, asked.get(random.nextInt(asked.size())));
      }
      asked.reversed().forEach(each -> check(buffer, each));
      WriteBuffer again = replayed();
      asked.forEach(each -> check(again, each));
      changeBase();
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyLengthCountsRowsAndIgnoredLinesAsBuiltSegmentsDo(int seed) throws IOException {
    begin(seed);
    WriteBuffer buffer = replayed();
    var expected = new LinkedHashMap<Long, LiveRows>();
    for (int step = 0; step < 100; step++) {
      // A built segment forgets a line that its write replaces, and so does not count it.
      buffer.append(write(lines().stream().filter(firstOfEachId()).toList()));
      expected.put(buffer.length(), build(tail).liveRows());
    }
    var lengths = new ArrayList<>(expected.keySet());
    Collections.shuffle(lengths, random);
    for (long length : lengths) {
      assertThat(buffer.liveRowsAt(length)).isEqualTo(expected.get(length).counts(shards));
      assertThat(buffer.ignoredAt(length)).isEqualTo(expected.get(length).ignored());
    }
    assertThat(buffer.ignoredAt(buffer.length()).byShard()).isNotEmpty();
  }

  private static Predicate<Row> firstOfEachId() {
    var seen = new HashSet<String>();
    return line -> seen.add(line.id());
  }

  /** Days pass, so revisions are dated, expire, are inherited and are forgotten. */
  @Test
  void revisionsAgeAsInBuiltSegments() throws IOException {
    begin(0);
    SearchRequest all = SearchRequest.builder().limit(100).build();
    for (int base = 0; base < 150; base++) {
      WriteBuffer buffer = replayed();
      for (int step = 0; step < 6; step++) {
        buffer.append(write(step % 3 == 0 ? samples.guardedDeletes(4) : samples.edits(3)));
        check(buffer, new Asked(buffer.length(), all, text(answer(build(tail), all))));
      }
      write(samples.guardedDeletes(8).stream().map(it -> Row.deleteOf(it.id())).toList());
      flush(tail.size());
      shelf.compact(_ -> true, shards, true);
      pass(random.nextLong(3 * LastRevision.KEPT_EPOCHS));
    }
  }

  @Test
  void aBaseInFormat2AnswersAsBuiltSegmentsDo() throws IOException {
    begin(2);
    shelf.pieces.replaceAll(shelf::withTitlesInFormat2);
    compareWhileWriting(30, this::lines);
  }

  @Test
  void readersThatNothingKeepsAreMadeAgain() throws IOException {
    begin(1, SmallCache.engineWith(0));
    // Short lines move long rows, and so pay for few of their readers.
    String notes = IntStream.range(0, 400).mapToObj(n -> "w" + n).collect(joining(" "));
    shelf.seal(rows(40, n -> "{'id':'long%d','title':'oak','notes':'%s'}".formatted(n, notes)));
    rest = shelf.slice();
    WriteBuffer buffer = replayed();
    buffer.append(write(rows(40, "{'id':'long%d','_patch':true,'look':[1,2,3,4]}"::formatted)));
    compareWhileWriting(buffer, 20, this::lines);
  }

  @Test
  void aSearchThatIsSplitAmongCoresAnswersTheSame() throws IOException {
    begin(2);
    var helped = new AtomicInteger();
    IdleCores other =
        (_, job) -> {
          helped.incrementAndGet();
          Runnable help = () -> job.run(Shelf::noDeadline, HeapAllowance.unlimited(), () -> true);
          CompletableFuture.runAsync(help).join();
        };
    for (int seal = 0; seal < 6; seal++) {
      shelf.seal(samples.batch(20));
    }
    // Each segment seems to take a millisecond.
    Deadline slow = () -> pause(Duration.ofMillis(1));
    searcher =
        (copy, query, some) -> copy.search(query, some, slow, HeapAllowance.unlimited(), other);
    compareWhileWriting(4, () -> samples.edits(60));
    assertThat(helped).hasPositiveValue();
  }

  private static long pause(Duration time) {
    LockSupport.parkNanos(time.toNanos());
    return Shelf.noDeadline();
  }

  /** With four dimensions a graph finds the nearest rows surely, so the answers are the same. */
  @Test
  void patchedRowsAreFoundInTheirVectorGraph() throws IOException {
    begin(0);
    shelf.seal(rows(7_000, n -> "{'id':'v%d','price':%d,'look':%s}".formatted(n, n, vector())));
    shelf.compact(_ -> true, shards, true);
    WriteBuffer buffer = replayed();
    var nearest = SearchRequest.builder().filter(List.of(Filter.gt("price", 500)));
    for (String patch : List.of("'price':1", "'title':'oak'", "'look':[1,1,1,1]", "'price':900")) {
      IntFunction<String> line =
          _ -> "{'id':'v%d','_patch':true,%s}".formatted(random.nextInt(7_000), patch);
      buffer.append(write(rows(patch.contains("look") ? 3 : 700, line)));
      for (int search = 0; search < 10; search++) {
        float[] target = {random.nextFloat(), random.nextFloat(), random.nextFloat(), -1};
        compare(buffer, nearest.vector(new VectorQuery("look", target, 0, null, 0)).build());
      }
    }
  }

  private List<Double> vector() {
    return random.doubles(4, -1, 1).boxed().toList();
  }

  @Test
  void aPatchThat060SavedKeepsItsLimitOnARowsLength() throws IOException {
    begin(0);
    String half = "elm ".repeat(150_000);
    shelf.seal(rows(1, _ -> "{'id':'stored','title':'%s'}".formatted(half)));
    WriteBuffer buffer = replayed();
    buffer.append(write(rows(1, _ -> "{'id':'arrived','title':'%s'}".formatted(half))));
    for (String id : List.of("stored", "arrived")) {
      for (String notes : List.of("ash", "rug " + half)) {
        write(rows(1, _ -> "{'id':'%s','_patch':true,'notes':'%s'}".formatted(id, notes)));
        tail.add(limited(tail.removeLast()));
        buffer.append(tail.getLast());
      }
    }
    assertThat(buffer.ignoredAt(buffer.length()).byShard()).containsExactly(Map.entry(0, 2L));
    compare(buffer, SearchRequest.builder().text("ash").select(List.of("notes")).build());
  }

  private static TailEntry limited(TailEntry entry) {
    ShardLines its = entry.lines().getFirst();
    var lines = new ShardLines(its.shard(), its.bytes(), 1, 0, 1, 1);
    return new TailEntry(entry.change(), entry.age(), entry.stretch(), 0, List.of(lines));
  }

  /** Together with those that they replace, they pass the limit. Their runs are cut by length. */
  @Test
  void rewrittenKeywordsAreSearchedWhileTheLiveOnesKeepToTheLimit() throws IOException {
    begin(0);
    int count = Limits.MAX_SEARCHED_KEYWORD_BYTES / 2 / 4_000 + 100;
    IntFunction<String> line =
        n -> "{'id':'k%d','brand':'b%d %s'}".formatted(n, random.nextInt(), ".".repeat(3_990) + n);
    shelf.seal(rows(count, line));
    WriteBuffer buffer = replayed();
    buffer.append(write(rows(count - 50, line)));
    for (int n : new int[] {7, count / 2, count - 70, count - 1}) {
      var search = SearchRequest.builder().query("" + n).weights(Map.of("brand", 1.0));
      assertThat(compare(buffer, search.build()).hits()).isNotEmpty();
    }
  }

  /** Past 32,768 patches of one segment, a field has layers of every size. */
  @Test
  void longFeedsOfPatchesAnswerAtLengthsInAnyOrder() throws IOException {
    begin(8);
    WriteBuffer buffer = replayed();
    var asked = new ArrayList<Asked>();
    for (int size : new int[] {1_000, 23, 1, 1, 2_000, 40, 70_000, 31, 1_100}) {
      buffer.append(write(rows(size, _ -> patchOfOneField())));
      asked.addAll(askBuilt(12));
      asked.subList(asked.size() - 6, asked.size()).forEach(each -> check(buffer, each));
    }
    Collections.shuffle(asked, random);
    asked.forEach(each -> check(buffer, each));
  }

  /** These lines are so long that a step takes 64, which is just where a length's layers end. */
  @Test
  void theStepsOfASearchThatRanOutOfTimeMisleadNoOther() throws IOException {
    begin(0);
    shelf.seal(rows(900, n -> "{'id':'p%d','price':%d}".formatted(100 + n, n)));
    IntFunction<String> patch =
        _ ->
            "{'id':'p%d','_patch':true,'price':%d,'notes':'%s'}"
                .formatted(
                    random.nextInt(100, 1_000), random.nextInt(100, 1_000), ".".repeat(2_000));
    write(rows(1_024 + 64, patch));
    SearchRequest cheap = SearchRequest.builder().filter(List.of(Filter.lt("price", 500))).build();
    var asked = new Asked(tail.getLast().change(), cheap, text(answer(build(tail), cheap)));
    write(rows(1_000, patch));
    WriteBuffer buffer = replayed();
    Query query = Query.compile(shelf.spec(), cheap);
    Searchable all = buffer.at(buffer.length());
    Deadline soon = passingAfter(25);
    assertThatThrownBy(
            () -> all.search(query, shards, soon, HeapAllowance.unlimited(), IdleCores.NONE))
        .hasMessageContaining("deadline");
    check(buffer, asked);
  }

  private static Deadline passingAfter(int looks) {
    var left = new AtomicInteger(looks);
    return () ->
        left.getAndDecrement() > 0 ? Shelf.noDeadline() : System.nanoTime() - 1_000_000_000;
  }

  private String patchOfOneField() {
    int n = random.nextInt(100);
    List<String> values =
        List.of(
            "'price':" + n,
            "'rev':" + n,
            "'brand':'b%d'".formatted(n),
            "'title':'oak w%d'".formatted(n));
    return "{'id':'%s','_patch':true,%s}".formatted(samples.id(), values.get(random.nextInt(4)));
  }

  @Test
  void aSearchThatRunsOutOfTimeLeavesLessForTheNext() throws IOException {
    WriteBuffer buffer = afterLongReplay();
    SearchRequest request =
        SearchRequest.builder().text("oak").filter(List.of(Filter.gt("price", 3))).build();
    var asked = new Asked(buffer.length(), request, text(answer(build(tail), request)));
    var timeouts = new AtomicInteger();
    searcher =
        (copy, query, some) -> {
          while (true) {
            // The search itself asks for the time about 35 times, and each step once.
            Deadline soon = passingAfter(45);
            try {
              return copy.search(query, some, soon, HeapAllowance.unlimited(), IdleCores.NONE);
            } catch (TidemarkException e) {
              assertThat(e.code()).isEqualTo(ErrorCode.TIMEOUT);
              assertThat(timeouts.incrementAndGet()).isLessThan(100);
            }
          }
        };
    check(buffer, asked);
    assertThat(timeouts).hasValueGreaterThan(1);
  }

  @Test
  void aSearchMakesLargeReadersOnlyWithTheHeapForThem() throws IOException {
    WriteBuffer buffer = afterLongReplay();
    Searchable copy = buffer.at(buffer.length());
    var bySort = SearchRequest.builder().sort(List.of(Sort.asc("price")));
    for (var request :
        List.of(SearchRequest.builder(), bySort, SearchRequest.builder().text("oak"))) {
      Query query = Query.compile(shelf.spec(), request.build());
      Runnable small =
          () ->
              copy.search(
                  query, shards, Shelf::noDeadline, new HeapAllowance(64 << 10), IdleCores.NONE);
      assertThatThrownBy(small::run).isInstanceOf(HeapAllowance.Exceeded.class);
      copy.search(query, shards, Shelf.noDeadline());
      small.run();
    }
  }

  private WriteBuffer afterLongReplay() throws IOException {
    begin(8);
    String title = "oak elm ".repeat(60);
    write(rows(6_000, n -> "{'id':'n%d','price':%d,'title':'%s'}".formatted(n, n, title)));
    write(rows(30_000, _ -> patchOfOneField()));
    return replayed();
  }

  private List<Row> rows(int count, IntFunction<String> line) {
    String body = IntStream.range(0, count).mapToObj(line).collect(joining("\n"));
    return new RowParser(shelf.spec()).parseLines(body.replace('\'', '"').getBytes(UTF_8));
  }

  private void compareWhileWriting(int writes, Supplier<List<Row>> lines) throws IOException {
    compareWhileWriting(replayed(), writes, lines);
  }

  private void compareWhileWriting(WriteBuffer buffer, int writes, Supplier<List<Row>> lines)
      throws IOException {
    var asked = new ArrayList<Asked>();
    for (int step = 0; step < writes; step++) {
      buffer.append(write(lines.get()));
      asked.addAll(askBuilt(4));
      asked.subList(asked.size() - 4, asked.size()).forEach(each -> check(buffer, each));
      check(buffer, asked.get(random.nextInt(asked.size())));
    }
  }

  private SearchResponse compare(WriteBuffer buffer, SearchRequest request) throws IOException {
    SearchResponse expected = answer(build(tail), request);
    check(buffer, new Asked(buffer.length(), request, text(expected)));
    return expected;
  }

  @Test
  void searchesNeedNoLockBesideTheWriter() throws Exception {
    begin(5);
    WriteBuffer buffer = replayed();
    var asked = new ArrayList<Asked>();
    for (int step = 0; step < 100; step++) {
      write();
      asked.addAll(askBuilt(2));
    }
    var appended = new AtomicInteger();
    var searches = new Semaphore(0);
    var readers = new ArrayList<Future<?>>();
    try (var threads = Executors.newFixedThreadPool(3)) {
      buffer.append(tail.get(appended.getAndIncrement()));
      for (int reader = 0; reader < 3; reader++) {
        SplittableRandom own = random.split();
        readers.add(threads.submit(() -> follow(buffer, asked, appended, searches, own)));
      }
      for (TailEntry entry : tail.subList(1, tail.size())) {
        searches.acquire(6);
        buffer.append(entry);
        appended.incrementAndGet();
      }
    }
    for (Future<?> reader : readers) {
      reader.get();
    }
  }

  /** Searches the newest few lengths until all entries have been appended. */
  private void follow(
      WriteBuffer buffer,
      List<Asked> asked,
      AtomicInteger appended,
      Semaphore searches,
      SplittableRandom own) {
    try {
      for (int known; (known = 2 * appended.get()) < asked.size(); searches.release()) {
        check(buffer, asked.get(known - 1 - own.nextInt(Math.min(known, 8))));
      }
    } finally {
      searches.release(1 << 20); // The writer must not wait for a reader that has failed.
    }
  }

  @Test
  void aLineThatTheBaseOrTheBufferHasIsRefused() throws IOException {
    begin(0);
    TailEntry flushed = write();
    flush(1);
    WriteBuffer buffer = replayed();
    assertThatThrownBy(() -> buffer.append(flushed)).isInstanceOf(IllegalArgumentException.class);
    TailEntry later = write();
    buffer.append(later);
    assertThatThrownBy(() -> buffer.append(later)).isInstanceOf(IllegalArgumentException.class);
    askBuilt(10).forEach(each -> check(buffer, each));
  }

  @Test
  void noLengthIsServedBelowTheBaseOrPastTheEnd() throws IOException {
    begin(0);
    long flushed = write().change();
    flush(1);
    WriteBuffer buffer = replayed();
    buffer.append(write());
    for (long length : new long[] {flushed - 1, buffer.length() + 1}) {
      assertThatThrownBy(() -> buffer.at(length)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  /** Few ids make long histories. Many make segments that are searched by masks. */
  private void begin(int seed) throws IOException {
    begin(seed, Engine.configured());
  }

  private void begin(int seed, Engine engine) throws IOException {
    random = new SplittableRandom(seed);
    BuildRules rules = Samples.rules(List.of(1, 4, 3, 70).get(seed % 4)).inEpoch(5);
    shelf = new Shelf(engine, seed % 5 == 4 ? quantized(rules) : rules, folder);
    int ids = List.of(12, 150, 1_500).get(seed % 3);
    samples = new Samples(random, shelf.spec(), ids);
    shop = new ShopSamples(random, shelf.spec());
    shards = seed % 8 == 1 ? ShardSet.range(1, 3) : shelf.spec().allShards();
    shelf.seal(samples.batch(2 * ids));
    shelf.seal(shop.batch(ids / 3));
    shelf.summarize();
    rest = shelf.slice();
  }

  private static BuildRules quantized(BuildRules rules) {
    CollectionSpec spec = rules.spec();
    var look = new Field("look", FieldType.VECTOR, 4, Field.Quantization.INT8);
    List<Field> fields =
        spec.fields().stream().map(it -> it.type() == FieldType.VECTOR ? look : it).toList();
    return rules.withSpec(
        new CollectionSpec(spec.name(), 1, spec.shards(), 1, fields, spec.indexes()));
  }

  private List<Row> lines() {
    int size = 1 + random.nextInt(random.nextInt(5) == 0 ? 80 : 4);
    return switch (random.nextInt(8)) {
      case 0 -> samples.batch(size);
      case 1 -> shop.batch(size);
      case 2 -> shop.patches(size);
      case 3 -> samples.columnPatches(size, true);
      case 4 -> samples.feed(size);
      case 5 -> samples.guardedDeletes(size);
      default -> samples.edits(size);
    };
  }

  private TailEntry write() {
    return write(lines());
  }

  private TailEntry write(List<Row> lines) {
    var body = new ByteArrayOutputStream();
    for (Row line : lines) {
      body.writeBytes(line.line());
      body.write('\n');
    }
    tail.add(shelf.entry(body.toByteArray(), lastSeal));
    return tail.getLast();
  }

  private void changeBase() throws IOException {
    flush(random.nextInt(tail.size()));
    switch (random.nextInt(5)) {
      case 0 -> lastSeal = shelf.seal(lines()).getFirst().change();
      case 1 -> {
        String analyzer = ANALYZERS.get(random.nextInt(ANALYZERS.size()));
        shelf.want("title", new IndexSettings.Text(analyzer));
        shelf.swap(random.nextInt(shelf.pieces.size()), "title");
      }
      case 2 -> {
        var later = Field.of("later" + shelf.lastNumber(), FieldType.LONG);
        shelf.rules = shelf.rules.withSpec(shelf.spec().withField(later, null));
        rest = shelf.slice();
      }
      default -> {
        flush(tail.size());
        shelf.compact(_ -> random.nextInt(4) > 0, shelf.spec().allShards(), true);
      }
    }
    pass(LastRevision.KEPT_EPOCHS * 2 / 3);
  }

  private void pass(long epochs) {
    shelf.rules = shelf.rules.inEpoch(shelf.rules.age() + epochs);
  }

  private void flush(int entries) {
    List<TailEntry> front = tail.subList(0, entries);
    shelf.add(shelf.upload(shelf.builder().flush(front)), Segment.Origin.GATHER);
    front.clear();
  }

  /** A buffer of the whole tail, on a base that is opened anew. */
  private WriteBuffer replayed() throws IOException {
    int overtaken = TailEntry.countThrough(tail, lastSeal);
    parts = TailParts.NONE;
    built = null;
    WriteBuffer buffer = build(tail.subList(0, overtaken)).newBuffer();
    tail.subList(overtaken, tail.size()).forEach(buffer::append);
    return buffer;
  }

  private Slice build(List<TailEntry> entries) throws IOException {
    parts =
        TailParts.plan(shelf.spec(), shards, entries, List.of(parts), 1 << 20, TailParts.Joins.ALL)
            .build(shelf.engine, shards, entries, shelf::keep);
    built = shelf.sliceWith(parts, shards, built);
    return built;
  }

  /** Some searches of the whole tail. Those with a cursor follow from the one before. */
  private List<Asked> askBuilt(int count) throws IOException {
    Slice slice = build(tail);
    var asked = new ArrayList<Asked>();
    for (SearchRequest request = search(); asked.size() < count; ) {
      SearchResponse answer = answer(slice, request);
      asked.add(new Asked(tail.getLast().change(), request, text(answer)));
      boolean pages = answer.cursor() != null && random.nextBoolean();
      request = pages ? request.toBuilder().offset(0).cursor(answer.cursor()).build() : search();
    }
    return asked;
  }

  private SearchRequest search() {
    return switch (random.nextInt(8)) {
      case 0 -> SearchRequest.builder().limit(1_000).build();
      case 1 -> samples.search();
      case 2 -> samples.browse();
      case 3 -> samples.shopPage();
      case 4 -> shop.search();
      case 5 -> shop.shopPage().toBuilder().promote(shop.promoted()).build();
      default -> EveryKeyTest.anySearch(random, shelf.spec());
    };
  }

  private void check(WriteBuffer buffer, Asked asked) {
    assertThat(text(answer(buffer.at(asked.length), asked.request)))
        .as("at %d of %d: %s", asked.length, buffer.length(), asked.request)
        .isEqualTo(asked.answer);
  }

  /** It asks the first shard apart, as if another node had it, for one search in two. */
  private SearchResponse answer(Searchable copy, SearchRequest request) {
    ShardSet first = request.limit() % 2 == 0 ? ShardSet.EMPTY : ShardSet.of(shards.first());
    return Query.compile(shelf.spec(), request)
        .answer(
            1,
            1,
            round ->
                List.of(
                    searcher.search(copy, round, first),
                    searcher.search(copy, round, shards.minus(first)),
                    rest.search(round, round.shards().minus(shards), Shelf.noDeadline())));
  }

  private static String text(SearchResponse answer) {
    return new String(Json.write(answer), UTF_8);
  }
}
