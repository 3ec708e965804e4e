package dev.tidemark.bench.drill;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.api.SearchResponse;
import dev.tidemark.bench.check.Question;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.run.Parallel;
import dev.tidemark.bench.run.PlainHttp;
import dev.tidemark.bench.run.Run;
import dev.tidemark.bench.run.Subject;
import dev.tidemark.bench.workload.Dataset;
import dev.tidemark.bench.workload.Kind;
import dev.tidemark.bench.workload.Queries;
import dev.tidemark.client.Admin;
import java.net.URI;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times each kind of search, one after another on an otherwise idle cluster, through the Java
 * client and through plain HTTP to any node. Then it pages through the whole first collection, and
 * imports a second copy of it.
 *
 * @param searches of each kind and each way, after as many again to warm up
 */
record Kinds(int searches) implements Drill {
  private static final int PAGE_ROWS = 1_000;
  private static final int IMPORT_BATCH_ROWS = 20_000;
  private static final int IMPORT_BATCHES_AT_ONCE = 4;

  private interface Way {
    SearchResponse search(SearchRequest request);
  }

  @Override
  public void perform(Run run) {
    Subject subject = run.subjects().getFirst();
    List<URI> urls = run.testbed().local().urls();
    var turn = new AtomicInteger();
    try (var http = new PlainHttp()) {
      Supplier<String> anyNode = () -> urls.get(turn.getAndIncrement() % urls.size()).toString();
      time(run, subject, "Java", request -> run.testbed().client().search(subject.name(), request));
      time(run, subject, "HTTP", request -> http.search(anyNode.get(), subject.name(), request));
      timeImport(
          run,
          subject,
          "Java",
          (name, body) -> run.testbed().client().write(name, body, UUID.randomUUID().toString()));
      timeImport(
          run,
          subject,
          "HTTP",
          (name, body) ->
              http.send("POST", anyNode.get() + "/v1/collections/" + name + "/rows", body));
    }
  }

  private void time(Run run, Subject subject, String name, Way way) {
    Dataset dataset = subject.dataset();
    for (Kind kind : Kind.values()) {
      timeEach(run, name + ", " + kind.label(), rank -> checked(run, subject, way, kind, rank));
    }
    SearchRequest manyValues = SearchRequest.builder().facets(List.of(Dataset.PRICE)).build();
    timeEach(run, name + ", facet of every price", _ -> micros(() -> way.search(manyValues)));
    long start = System.nanoTime();
    var ids = new HashSet<String>();
    var request = SearchRequest.builder().limit(PAGE_ROWS).pin(true);
    SearchResponse page;
    do {
      page = way.search(request.build());
      page.hits().forEach(hit -> ids.add(hit.id()));
      request.cursor(page.cursor());
    } while (page.cursor() != null);
    run.tally()
        .figure(name + ", paging through all, rows/s", ids.size() / Clock.secondsSince(start));
    run.tally().require("paging finds every row", ids.size() == dataset.rows(), "" + ids.size());
  }

  private void timeEach(Run run, String name, IntToLongFunction search) {
    long[] micros = IntStream.range(0, 2 * searches).mapToLong(search).toArray();
    Arrays.sort(micros, searches, micros.length);
    run.tally().figure(name + ", p50 ms", micros[searches + searches / 2] / 1e3);
    run.tally().figure(name + ", p99 ms", micros[searches + searches * 99 / 100] / 1e3);
  }

  /** How long a search takes. For a paged one, that is its second page. */
  private static long checked(Run run, Subject subject, Way way, Kind kind, int rank) {
    Question question = subject.checker().ask(Queries.query(subject.dataset(), kind, rank));
    SearchRequest.Builder request = question.query().request(subject.dataset());
    if (kind == Kind.PAGE) {
      SearchResponse first = way.search(request.build());
      if (first.cursor() != null) {
        request.cursor(first.cursor());
        question = question.after(first, false);
      }
    }
    long start = System.nanoTime();
    SearchResponse answer = way.search(request.build());
    long micros = (System.nanoTime() - start) / 1_000;
    run.auditor().submit(subject.checker(), question, answer, rank % 50 == 0);
    return micros;
  }

  private static long micros(Runnable call) {
    long start = System.nanoTime();
    call.run();
    return (System.nanoTime() - start) / 1_000;
  }

  /** Rows in order of id and without vectors, as a catalogue file would have them. */
  private static void timeImport(
      Run run, Subject subject, String way, BiConsumer<String, byte[]> write) {
    Dataset from = subject.dataset();
    var copy =
        new Dataset(
            "bench-import", 0, from.seed(), from.shards(), from.copies(), from.rows(), 0, 0);
    List<byte[]> bodies =
        IntStream.iterate(0, row -> row < copy.rows(), row -> row + IMPORT_BATCH_ROWS)
            .mapToObj(
                row ->
                    copy.upserts(
                        IntStream.range(row, Math.min(row + IMPORT_BATCH_ROWS, copy.rows())), 0))
            .toList();
    Admin admin = run.testbed().admin();
    admin.create(copy.name(), CreateRequest.of(copy.shards(), copy.copies(), copy.fields()));
    long start = System.nanoTime();
    Parallel.forEach(bodies, IMPORT_BATCHES_AT_ONCE, body -> write.accept(copy.name(), body));
    SearchRequest count =
        SearchRequest.builder().minChange(admin.status(copy.name()).saved()).build();
    long total = run.testbed().client().search(copy.name(), count).total();
    run.tally().figure(way + ", import until served, rows/s", total / Clock.secondsSince(start));
    run.tally().require("an import has every row", total == copy.rows(), "" + total);
    admin.drop(copy.name());
  }
}
