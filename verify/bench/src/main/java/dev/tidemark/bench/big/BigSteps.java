package dev.tidemark.bench.big;

import dev.tidemark.bench.run.Clock;
import dev.tidemark.bench.run.ProcessWatch;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.model.Content;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionStatus.CopyState;
import dev.tidemark.model.status.CollectionStatus.CopyStatus;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the trials do to a cluster, and the figures that each step gives. */
final class BigSteps {
  private static final double FULL = 0.85;

  /** Each listing of the segments has the tail flushed. */
  private static final Duration LISTING_PAUSE = Duration.ofMillis(500);

  private final BigCluster cluster;
  private final BigPlan plan;
  private final Background load;
  private final Consumer<String> progress;
  private final Map<String, Double> figures = new LinkedHashMap<>();

  BigSteps(BigCluster cluster, Background load, Consumer<String> progress) {
    this.cluster = cluster;
    this.plan = cluster.plan();
    this.load = load;
    this.progress = progress;
  }

  Map<String, Double> figures() {
    return figures;
  }

  void figure(String name, double value) {
    figures.put(name, value);
    progress.accept("%s: %.2f".formatted(name, value));
  }

  void fill(BigCollection collection, int segments) {
    begin("filling");
    collection.fillTo(segments * plan.segmentBytes());
  }

  void wideSeal(OpaqueFiles files, int count) {
    begin("uploads");
    List<Content> segments = files.uploadLarge(count);
    begin("the wide seal");
    long start = System.nanoTime();
    long change = files.seal(segments);
    figure("a seal of " + count + " segments is saved after, s", Clock.secondsSince(start));
    load.awaitServed(change);
    figure("that seal is served after, s", Clock.secondsSince(start));
  }

  /** Makes room for five, and seals three one at a time, which leaves the node 83% full. */
  void singleSegments(OpaqueFiles files) {
    begin("uploads");
    files.prepareToReplace(files.large().subList(0, 5), OpaqueFiles.SMALL_BYTES).run();
    List<Content> segments = files.uploadLarge(3);
    begin("single segments");
    double slowest = 0;
    for (Content segment : segments) {
      slowest = Math.max(slowest, secondsOf(() -> load.awaitServed(files.seal(List.of(segment)))));
    }
    figure("the slowest of three segments is served after, s", slowest);
  }

  /**
   * The node's streams are made so many times slower and the worker's are freed, so that the time
   * goes into loading.
   */
  void slowReplacement(OpaqueFiles files, int slowdown) {
    begin("uploads");
    long free = plan.nodeBytes() - cluster.status().bytes();
    int count = (int) Math.round(2.5 * free / plan.segmentBytes());
    List<Piece> large = files.large();
    Runnable one = files.prepareToReplace(large.subList(0, 1), plan.segmentBytes());
    Runnable many = files.prepareToReplace(large.subList(1, 1 + count), plan.segmentBytes());
    cluster.setStoreConditions("w1", "none");
    cluster.setStoreConditions("n1", "request_mb_s=" + plan.streamMbS() / slowdown);
    begin("the slow replacement");
    double alone = secondsOf(one);
    String streams = "streams " + slowdown + " times slower: ";
    figure(streams + "one load alone, s", alone);
    BigCluster.Moved before = cluster.moved();
    double seconds = secondsOf(many);
    BigCluster.Moved moved = cluster.moved().since(before);
    figure(streams + "replacing 2.5 times the free memory, over that load", seconds / alone);
    figure(
        streams + "the store then sent, MB/s",
        (moved.readByWorkers() + moved.readByNodes()) / 1e6 / seconds);
    cluster.setStoreConditions("w1", "");
    cluster.setStoreConditions("n1", "");
  }

  void importRows(BuiltInRows rows) {
    List<LocalProcess> extra =
        Stream.generate(cluster.local()::addWorker).limit(plan.importWorkers() - 1L).toList();
    begin("the import");
    Duration before = cluster.local().usage().cpu();
    double seconds = secondsOf(() -> rows.fillTo((long) (FULL * plan.nodeBytes())));
    Duration cpu = cluster.local().usage().cpu().minus(before);
    figure("rows imported, millions", rows.importedRows() / 1e6);
    figure("the import and its compactions, s", seconds);
    figure("rows imported for each CPU-second", 1e3 * rows.importedRows() / cpu.toMillis());
    extra.forEach(LocalProcess::stop);
    cluster.await("one worker is left", () -> cluster.admin().cluster().workers() == 1);
  }

  /** The pipeline's own reading and building is not timed. */
  void compaction(OpaqueFiles files) {
    begin("uploads");
    timeCompaction(files.prepareToReplace(files.large(), plan.segmentBytes()));
  }

  void compaction() {
    Set<Long> old = segmentIds();
    timeCompaction(
        () -> {
          cluster.admin().compact(BigCollection.NAME);
          cluster.await(
              "all is compacted",
              () -> {
                Clock.sleep(LISTING_PAUSE);
                return Collections.disjoint(old, segmentIds());
              });
        });
    long largest = segments().stream().mapToLong(it -> it.content().charge()).max().orElseThrow();
    figure("the largest segment built, MiB", largest / 0x1p20);
    figure("the worker's heap, over that segment", (double) plan.workerHeapBytes() / largest);
  }

  /** Gives the titles another analyzer, under which the searches have the same answers. */
  void rebuild() {
    begin("the rebuild");
    double bytes = (double) cluster.status().bytes();
    BigCluster.Moved before = cluster.moved();
    long start = System.nanoTime();
    cluster.admin().setIndex(BigCollection.NAME, "title", new IndexSettings.Text("standard"));
    cluster.await("all is rebuilt", () -> cluster.status().outdatedIndexes() == 0);
    figure("rebuilding an index of it all, s", Clock.secondsSince(start));
    figure(
        "the share of it that the worker read",
        cluster.moved().since(before).readByWorkers() / bytes);
  }

  private void timeCompaction(Runnable all) {
    begin("the compaction");
    double bytes = (double) cluster.status().bytes();
    BigCluster.Moved before = cluster.moved();
    LocalProcess worker = cluster.local().process("w1");
    Duration cpuBefore = worker.usage().cpu();
    double seconds = secondsOf(all);
    Duration cpu = worker.usage().cpu().minus(cpuBefore);
    BigCluster.Moved moved = cluster.moved().since(before);
    figure("memory in use before compacting, %", 100 * bytes / plan.nodeBytes());
    figure("compacting it all, MB/s", bytes / 1e6 / seconds);
    figure("MB for each of the worker's CPU-seconds", bytes / 1e3 / cpu.toMillis());
    figure("bytes that the worker read for each", moved.readByWorkers() / bytes);
    figure("bytes that the worker wrote for each", moved.writtenByWorkers() / bytes);
    figure("bytes that the node read for each", moved.readByNodes() / bytes);
  }

  /** No other node can take its copy. */
  void returnOfNode() {
    absence("a node's return", () -> {});
  }

  /** A third node joins meanwhile, whose link to the store needs twice the absence for a copy. */
  void returnOfNodeBesideSpare() {
    double mbS = cluster.status().bytes() / 1e6 / (2 * plan.away().toSeconds());
    cluster.confineToStore("n3", "link_mb_s=" + mbS);
    absence("its return beside a spare", () -> cluster.local().addNode(plan.nodeBytes()));
  }

  /**
   * What was fetched again is all that the node writes once it is back, from whatever source, less
   * the segments that are new to it. The part of its copy that ends up on another counts too.
   */
  private void absence(String name, Runnable meanwhile) {
    cluster.await("every copy is in sync", this::isInSync);
    begin(name);
    LocalProcess node = cluster.local().process("n2");
    Set<Long> had = segmentIds();
    node.kill();
    long back = Clock.after(plan.away());
    cluster.await("the node is missed", () -> !isInSync());
    meanwhile.run();
    Clock.sleepUntil(back);
    long start = System.nanoTime();
    BigCluster.Moved before = cluster.moved();
    node.restart();
    cluster.await("every copy is in sync", this::isInSync);
    figure(name + ": in sync after, s", Clock.secondsSince(start));
    CollectionStatus status = cluster.status();
    double kept =
        (double) shardsInSync(status, it -> it.node().equals(node.id())) / status.shards();
    long read = cluster.moved().since(before).readByNodes();
    long written = ProcessWatch.writtenBytes(node.pid());
    double all = (double) lengthOf(_ -> true);
    long fresh = lengthOf(piece -> !had.contains(piece.id()));
    figure(name + ": read from the store by all nodes, %", 100 * read / all);
    figure(name + ": new since it left, %", 100 * fresh / all);
    figure(name + ": fetched again, %", 100 * (Math.max(0, written - fresh) / all + 1 - kept));
  }

  private long lengthOf(Predicate<Piece> counts) {
    return Piece.objectsOf(segments().stream().filter(counts).toList()).stream()
        .mapToLong(StoredObject::length)
        .sum();
  }

  private boolean isInSync() {
    CollectionStatus status = cluster.status();
    return shardsInSync(status, _ -> true) >= status.shards() * status.copies();
  }

  private static int shardsInSync(CollectionStatus status, Predicate<CopyStatus> counts) {
    return status.placement().stream()
        .filter(copy -> copy.state() == CopyState.IN_SYNC || copy.state() == CopyState.MOVING)
        .filter(counts)
        .mapToInt(copy -> copy.shards().size())
        .sum();
  }

  private List<Piece> segments() {
    return cluster.admin().currentPieces(BigCollection.NAME).pieces().stream()
        .filter(piece -> !piece.isSummary())
        .toList();
  }

  private Set<Long> segmentIds() {
    return segments().stream().map(Piece::id).collect(Collectors.toSet());
  }

  private void begin(String step) {
    progress.accept(step);
    load.begin(step);
  }

  private static double secondsOf(Runnable work) {
    long start = System.nanoTime();
    work.run();
    return Clock.secondsSince(start);
  }
}
