package dev.tidemark.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.Json;
import dev.tidemark.api.RowParser;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.DirectoryUpdate;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.protocol.VersionDelta;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.SegmentFile;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.Memory;
import dev.tidemark.node.http.HttpConfig;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.store.Payload;
import dev.tidemark.store.StoreId;
import dev.tidemark.wire.Connection;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.FaultPlan;
import dev.tidemark.wire.PeerServer;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Real nodes on a real store, with a coordinator that does only what a test tells it to. */
final class Rig implements PeerServer.Events, AutoCloseable {
  static final CollectionSpec SPEC =
      new CollectionSpec(
          "shop",
          1,
          2,
          1,
          List.of(Field.of("title", FieldType.TEXT), Field.of("price", FieldType.LONG)),
          Map.of("title", new IndexSettings.Text("standard")));

  private static final long MARK = 1;

  final ObjectStore store;
  final Map<String, NodeProcess> nodes = new ConcurrentHashMap<>();
  private final Path dir;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final Wire wire = new Wire("c1", 1, WireOptions.DEFAULT);
  private final PeerServer peers = new PeerServer(this);
  private final String address = wire.listen("127.0.0.1:0", peers.handlers());
  private final Map<String, Peer> sessions = new HashMap<>();
  private final List<Piece> pieces = new ArrayList<>();
  private long lastNumber;
  private volatile Version current = Version.empty(1, SPEC.shards());

  private static final class Peer {
    FromPeer.Hello hello;
    Session session;
    long commands;
    long revision;
    ReplicaReport holding;
    Memory memory;
  }

  final AtomicLong reportedSearches = new AtomicLong();

  Rig(Path dir) throws IOException {
    this.dir = dir;
    store = ObjectStore.open(dir.resolve("store").toString());
    store.mark(new StoreId(wire.cluster(), MARK));
  }

  NodeConfig config(String id) {
    return new NodeConfig(
        id,
        "127.0.0.1:0",
        null,
        new HttpConfig("127.0.0.1", 0),
        null,
        List.of(address),
        dir.resolve("store").toString(),
        "",
        dir.resolve(id),
        64 << 20,
        null,
        id,
        "zone",
        4,
        new WireOptions(null, false, dir.resolve(id + ".faults")),
        dir.resolve(id + ".events"),
        List.of());
  }

  /** Has nodes that are yet to start put each pinned version on the disk, as full ones do. */
  void parkPinsAtOnce(String... ids) throws IOException {
    for (String id : ids) {
      new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "", Map.of("park_pins", 1.0))
          .writeTo(dir.resolve(id + ".faults"));
    }
  }

  void start(String... ids) throws IOException {
    for (String id : ids) {
      nodes.put(id, NodeProcess.start(config(id)));
      await(() -> sessions.containsKey(id));
    }
  }

  void stop(String id) {
    nodes.remove(id).close();
    synchronized (this) {
      sessions.remove(id);
    }
  }

  CompletableFuture<HttpResponse<byte[]>> post(String node, SearchRequest.Builder search) {
    return post(node, SPEC.name(), search);
  }

  CompletableFuture<HttpResponse<byte[]>> post(
      String node, String collection, SearchRequest.Builder search) {
    var uri = URI.create(nodes.get(node).url() + "/v1/collections/" + collection + "/search");
    return http.sendAsync(
        HttpRequest.newBuilder(uri)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(Json.write(search.build())))
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  /** Uploads rows {@code from} up to {@code to}, and makes a version that has them too. */
  Version seal(int from, int to) throws IOException {
    return seal(from, to, 0);
  }

  /** As {@link #seal}, with so many words that each object needs a file. */
  Version sealLarge(int from, int to) throws IOException {
    return seal(from, to, 2_000);
  }

  private Version seal(int from, int to, int words) throws IOException {
    var random = new Random(from);
    Supplier<String> filler =
        () ->
            random
                .ints(words, 0, Integer.MAX_VALUE)
                .mapToObj(word -> " " + word)
                .collect(Collectors.joining());
    String lines =
        IntStream.range(from, to)
            .mapToObj(
                i ->
                    "{\"id\":\"r%03d\",\"title\":\"oak%s\",\"price\":%d}"
                        .formatted(i, filler.get(), i))
            .collect(Collectors.joining("\n"));
    return seal(lines);
  }

  /** Uploads lines that fit one segment, and makes a version that has them too. */
  Version seal(String lines) throws IOException {
    long number = current.number() + 1;
    var builder =
        new SegmentBuilder(Engine.configured(), new BuildRules(SPEC, 1, 16 << 20, 16 << 20));
    var file =
        SegmentFile.of(
            "1/1-v" + number, builder.seal(new RowParser(SPEC).parseLines(lines.getBytes(UTF_8))));
    store.put(file.name(), Payload.of(file.bytes()));
    pieces.add(
        Piece.whole(new Segment(number, number, Segment.Origin.SEAL, file.contents().getFirst())));
    current = new Version(number, number, List.of(number, number), pieces);
    return current;
  }

  /** Sends a node an object as a worker would, and returns once the node has it. */
  void deliver(String id, StoredObject object, byte[] bytes) {
    Connection connection = wire.connection(sessions.get(id).hello.node().address());
    Delivery.of(Map.of(object, bytes))
        .forEach(part -> connection.call(Delivery.METHOD, part, 30_000).join());
  }

  /** Has the next version leave out every segment so far. */
  void forgetSegments() {
    pieces.clear();
  }

  /** Assigns each copy its slice of current, and of the versions to keep, and offers that route. */
  synchronized void assign(List<Copy> copies, Version... kept) {
    var route = new Route(++lastNumber, current.number(), copies);
    var directory =
        new DirectoryUpdate(
            lastNumber,
            sessions.values().stream().map(peer -> peer.hello.node()).toList(),
            Map.of("shop", copies.stream().map(Copy::node).toList()),
            List.of(),
            List.of());
    for (String id : sessions.keySet()) {
      var assignments = new ArrayList<Assignment>();
      for (Copy copy : copies) {
        if (copy.node().equals(id)) {
          List<SliceId> slices =
              Stream.concat(Stream.of(current), Stream.of(kept))
                  .map(version -> SliceId.of(version, copy.shards()))
                  .toList();
          VersionDelta whole = VersionDelta.between(null, current);
          assignments.add(
              new Assignment("shop", SPEC, whole, null, slices, List.of(), route, true));
        }
      }
      command(id, assignments, List.of(), directory);
    }
  }

  /** Has a copy load {@code next}, while it goes on admitting searches at {@code served}. */
  synchronized void loadAsNext(Copy copy, Version served, Version next) {
    var assignment =
        new Assignment(
            "shop",
            SPEC,
            VersionDelta.between(null, served),
            VersionDelta.between(served, next),
            List.of(SliceId.of(served, copy.shards()), SliceId.of(next, copy.shards())),
            List.of(),
            null,
            true);
    command(copy.node(), List.of(assignment), List.of(), null);
  }

  void serve(List<Copy> copies, Version... kept) {
    assign(copies, kept);
    for (Copy copy : copies) {
      awaitHolding(copy.node(), held -> held.ready().contains(SliceId.of(current, copy.shards())));
    }
    await(() -> sessions.values().stream().allMatch(peer -> peer.revision == lastNumber));
  }

  synchronized void restore(String id, List<StoredObject> objects) {
    command(id, List.of(), objects, null);
  }

  private void command(
      String id, List<Assignment> assignments, List<StoredObject> restore, DirectoryUpdate news) {
    Peer peer = sessions.get(id);
    peers.send(
        id,
        new ToPeer.Command(peer.session, peer.commands++, assignments, List.of(), restore, news));
  }

  void awaitHolding(String id, Predicate<ReplicaReport> wanted) {
    await(() -> sessions.get(id).holding != null && wanted.test(sessions.get(id).holding));
  }

  synchronized Memory memory(String id) {
    return sessions.get(id).memory;
  }

  /** Waits for a message that makes {@code done} true. The test's timeout bounds it. */
  synchronized void await(Supplier<Boolean> done) {
    try {
      while (!done.get()) {
        wait();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public void connected(String peer) {
    peers.send(peer, new ToPeer.Leading(1, WriteToken.FIRST, 60_000));
  }

  @Override
  public void disconnected(String peer) {}

  @Override
  public synchronized void received(String id, FromPeer message) {
    Peer peer = sessions.get(id);
    if (message instanceof FromPeer.Hello hello && hello.last().equals(Session.NONE)) {
      if (peer == null) {
        peer = new Peer();
        peer.hello = hello;
        peer.session = new Session(1, 1);
        sessions.put(id, peer);
        peers.send(id, new ToPeer.Open(peer.session, hello.incarnation()));
      }
    } else if (message instanceof FromPeer.Report report && peer != null) {
      peer.memory = report.memory();
      peer.revision = report.directoryRevision();
      if (!report.holdings().isEmpty()) {
        peer.holding = report.holdings().getFirst();
      }
    }
    notifyAll();
  }

  @Override
  public <R> CompletableFuture<R> call(Call<R> call) {
    if (call instanceof Call.ReportUsage report) {
      report.used().forEach(used -> reportedSearches.addAndGet(used.searches()));
      return CompletableFuture.completedFuture(call.replyType().cast(report.number()));
    }
    if (call instanceof Call.WhichStore) {
      return CompletableFuture.completedFuture(call.replyType().cast(new Call.Store(MARK, true)));
    }
    return call instanceof Call.Confirm
        ? CompletableFuture.completedFuture(
            call.replyType()
                .cast(new Call.Confirmed(List.of(current.number()), List.of(SPEC.id()), List.of())))
        : CompletableFuture.failedFuture(new TidemarkException(ErrorCode.NOT_FOUND, "not found"));
  }

  @Override
  public void close() throws IOException {
    http.shutdownNow();
    nodes.values().forEach(NodeProcess::close);
    wire.close();
    store.close();
  }
}
