package dev.tidemark.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tidemark.api.Hit;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Kind;
import dev.tidemark.bench.workload.Queries;
import dev.tidemark.bench.workload.Query;
import dev.tidemark.bench.workload.Write;
import dev.tidemark.model.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckerTest {
  private static final Dataset DATASET = new Dataset("shop", 0, 42, 4, 1, 1_500, 16, 0, 0);
  private static final int DELETED = 7;

  private final Auditor auditor = new Auditor(1);
  private final Checker checker =
      new Checker(DATASET, WriteRecord.Snapshot.loaded(2), Analyzers.STANDARD);
  private final List<Segment> segments = new ArrayList<>();
  private EngineCollection collection;

  /** Seals 1 and 2 load the rows, 3 replaces a hundred, and 4 deletes one. */
  @BeforeEach
  void load() throws IOException {
    collection = new EngineCollection(DATASET);
    for (int half = 0; half < 2; half++) {
      IntStream rows = IntStream.iterate(half, row -> row < DATASET.rows(), row -> row + 2);
      segments.add(collection.seal(DATASET.upserts(rows, 0)));
    }
    write(IntStream.range(0, 100).toArray(), Set.of());
    write(new int[] {DELETED}, Set.of(DELETED));
  }

  @AfterEach
  void close() throws IOException {
    auditor.close();
    collection.close();
  }

  @Test
  void passesEveryKindOfSearchAtEveryWatermark() {
    for (int through = 2; through <= 4; through++) {
      searchEveryKind(through);
    }
    assertThat(auditor.audit().examples()).isEmpty();
    assertThat(auditor.audit().scanned()).isGreaterThan(400);
    assertThat(auditor.audit().recall()).isGreaterThan(0.9);
  }

  @Test
  void catchesAMissingSegment() {
    judge(Query.census(), answer(Query.census(), without(1), 4, 4));
    assertThat(auditor.audit().wrong()).isNotEmpty();
    assertThat(auditor.audit().examples().getFirst()).containsPattern("is missing|the total is");
  }

  @Test
  void catchesAMissingSegmentThatOnlyReplacesRows() {
    judge(Query.census(), answer(Query.census(), without(2), 4, 4));
    assertThat(auditor.audit().wrong()).isNotEmpty();
  }

  @Test
  void catchesADuplicatedSegment() {
    Query query = Query.census();
    SearchResponse right = answer(query, segments, 4, 4);
    long again = answer(query, segments.subList(2, 3), 4, 4).total();
    judge(query, with(right, right.total() + again, right.hits()));
    assertThat(auditor.audit().wrong()).containsOnlyKeys("total");

    var twice = new ArrayList<>(right.hits());
    twice.set(1, twice.getFirst());
    judge(query, with(right, right.total(), twice));
    assertThat(auditor.audit().wrong()).containsOnlyKeys("total", "hit");
  }

  @Test
  void catchesAResurrectedDelete() {
    Query lookup = Query.lookup(List.of(DELETED));
    judge(lookup, answer(lookup, without(3), 4, 4));
    assertThat(auditor.audit().examples().getFirst()).contains("p00000007 is deleted");
  }

  @Test
  void catchesAVersionGoingBackwards() {
    judge(Query.census(), answer(Query.census(), segments, 4, 4));
    judge(Query.census(), answer(Query.census(), without(3), 3, 3));
    assertThat(auditor.audit().wrong()).containsOnlyKeys("backwards");
  }

  @Test
  void letsAnswersThatOverlapInTimeArriveInEitherOrder() {
    Question first = checker.ask(Query.census());
    judge(Query.census(), answer(Query.census(), segments, 4, 4));
    auditor.scanNow(checker, first, answer(Query.census(), without(3), 3, 3));
    assertThat(auditor.audit().wrong()).isEmpty();
  }

  @Test
  void catchesOneVersionWithTwoWatermarks() {
    judge(Query.census(), answer(Query.census(), without(3), 9, 3));
    judge(Query.census(), answer(Query.census(), segments, 9, 4));
    assertThat(auditor.audit().wrong()).containsOnlyKeys("watermark");
  }

  @Test
  void catchesAWatermarkThatNoBatchHas() {
    judge(Query.census(), answer(Query.census(), segments, 5, 5));
    assertThat(auditor.audit().wrong()).containsOnlyKeys("watermark");
  }

  @Test
  void catchesHitsOutOfOrderOrSkipped() {
    Query query = Query.census();
    SearchRequest eleven = query.request(DATASET).limit(11).build();
    SearchResponse right = collection.search(segments, 4, 4, eleven);
    judge(query, with(right, right.total(), right.hits().subList(0, 10).reversed()));
    judge(query, with(right, right.total(), right.hits().subList(1, 11)));
    assertThat(auditor.audit().wrong()).containsOnlyKeys("order", "missing_hit");
  }

  @Test
  void takesEitherAnalyzerOnlyWhileOneRolls() throws IOException {
    collection.analyzer("english");
    write(IntStream.range(200, 900).toArray(), Set.of());
    checker.analyzerChanging();
    searchEveryKind(5);
    assertThat(auditor.audit().examples()).isEmpty();

    checker.analyzerChanged(5, Analyzers.ENGLISH);
    searchEveryKind(5);
    assertThat(auditor.audit().wrong()).isNotEmpty();
  }

  @Test
  void waitsForAnAcknowledgementThatAnAnswerOvertook() throws IOException {
    WriteRecord.Batch batch = begin(new int[] {DELETED}, Set.of());
    segments.add(collection.seal(batch.body()));
    Query lookup = Query.lookup(List.of(DELETED));
    auditor.submit(checker, checker.ask(lookup), answer(lookup, segments, 5, 5), false);
    assertThat(auditor.audit().unjudged()).isOne();

    checker.writes().saved(batch, 5);
    auditor.close();
    assertThat(auditor.audit()).isEqualTo(new Audit(1, 0, 0, 0, Map.of(), List.of(), 0, 0));
  }

  @Test
  void goesOnFromASnapshot() {
    var later = new Checker(DATASET, checker.writes().snapshot().orElseThrow(), Analyzers.STANDARD);
    auditor.scanNow(later, later.ask(Query.census()), answer(Query.census(), segments, 4, 4));
    assertThat(auditor.audit().wrong()).isEmpty();
    assertThat(auditor.audit().scanned()).isOne();
  }

  private void searchEveryKind(int through) {
    List<Segment> version = segments.subList(0, through);
    for (Kind kind : Kind.values()) {
      for (int rank = 0; rank < 20; rank++) {
        Query query = Queries.query(DATASET, kind, rank);
        SearchResponse page = answer(query, version, through, through);
        judge(query, page);
        while (kind == Kind.PAGE && page.cursor() != null) {
          Question next = checker.ask(query).after(page, false);
          SearchRequest request = query.request(DATASET).cursor(page.cursor()).build();
          page = collection.search(version, through, through, request);
          auditor.scanNow(checker, next, page);
        }
      }
    }
  }

  private WriteRecord.Batch begin(int[] rows, Set<Integer> deletes) {
    return checker.writes().begin(new Write(Write.Shape.WIDE, rows, deletes)).orElseThrow();
  }

  private void write(int[] rows, Set<Integer> deletes) throws IOException {
    WriteRecord.Batch batch = begin(rows, deletes);
    segments.add(collection.seal(batch.body()));
    checker.writes().saved(batch, segments.getLast().change());
  }

  private List<Segment> without(int index) {
    var rest = new ArrayList<>(segments);
    rest.remove(index);
    return rest;
  }

  private SearchResponse answer(Query query, List<Segment> from, long version, long through) {
    return collection.search(from, version, through, query.request(DATASET).build());
  }

  private void judge(Query query, SearchResponse answer) {
    auditor.scanNow(checker, checker.ask(query), answer);
  }

  private static SearchResponse with(SearchResponse answer, long total, List<Hit> hits) {
    return new SearchResponse(
        answer.version(), answer.through(), total, hits, answer.facets(), null, null);
  }
}
