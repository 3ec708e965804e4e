package dev.tidemark.worker;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Copy;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.Piece;
import dev.tidemark.model.Segment;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.CollectionSummary;
import dev.tidemark.store.Tenancy;
import dev.tidemark.wire.Cbor;
import dev.tidemark.wire.Delivery;
import dev.tidemark.wire.PeerServer;
import dev.tidemark.wire.PutBack;
import dev.tidemark.wire.StampQuestion;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;

/** A catalog of one collection, whose next answers a test can override. */
final class FakeCoordinator implements PeerServer.Events, AutoCloseable {
  static final String NAME = "shop";
  static final long GROUP = 7;

  final List<Call.Submit> saved = new CopyOnWriteArrayList<>();
  final BlockingQueue<FromPeer.JobEnded> ended = new LinkedBlockingQueue<>();
  final BlockingQueue<FromPeer.WorkerBeat> beats = new LinkedBlockingQueue<>();

  /** It also poses as the collection's one node. */
  final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();

  final Set<StoredObject> putBack = ConcurrentHashMap.newKeySet();

  /** Each stands in for one Submit. */
  final BlockingQueue<Function<Call.Submit, CompletableFuture<Object>>> overrides =
      new LinkedBlockingQueue<>();

  final Wire wire = new Wire("c1", 1, WireOptions.DEFAULT);
  final PeerServer server = new PeerServer(this);
  final String address =
      wire.listen(
          "127.0.0.1:0",
          server
              .handlers()
              .receive(PutBack.TOPIC, (_, lost) -> putBack.addAll(lost.objects()))
              .serve(
                  StampQuestion.METHOD,
                  (_, asked) -> CompletableFuture.completedFuture(reads(asked.stamp())))
              .serve(
                  Delivery.METHOD,
                  (_, delivery) -> {
                    deliveries.add(delivery);
                    return CompletableFuture.completedFuture(new byte[0]);
                  }));
  final AtomicLong mark = new AtomicLong();
  private final AtomicLong stamp = new AtomicLong();

  /** The directory that its node reads, or null for whichever the worker has. */
  volatile Path nodesStore;

  volatile boolean witnessed = true;

  /** How many more times the node that is asked has no store. */
  final AtomicLong abstentions = new AtomicLong();

  private volatile List<CollectionSummary> summaries = List.of();
  private volatile Map<String, List<StoredObject>> inUse = Map.of();

  volatile BuildRules rules = rules(1, 1);
  private final Map<Long, Segment> segments = new TreeMap<>();

  FakeCoordinator() {
    wire.joinCluster(GROUP);
    server.announce(List.of());
  }

  private boolean reads(long asked) {
    if (abstentions.getAndDecrement() > 0) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "the store failed");
    }
    Path read = nodesStore;
    return read == null || Files.exists(read.resolve(Tenancy.stampKey(GROUP, asked)));
  }

  static BuildRules rules(long collectionId, long epoch) {
    List<Field> fields =
        List.of(Field.of("title", FieldType.TEXT), Field.of("price", FieldType.LONG));
    return new BuildRules(
        CreateRequest.of(4, 1, fields).toSpec(NAME).withId(collectionId),
        epoch,
        8 << 20,
        256 << 10);
  }

  synchronized List<Piece> pieces() {
    return segments.values().stream().map(Piece::whole).toList();
  }

  private synchronized Optional<Call.Saved> earlier(Call.Write write) {
    for (Call.Submit submit : saved) {
      for (Call.Write other : submit.writes()) {
        if (other.key().equals(write.key())) {
          if (other.digest() != write.digest()) {
            throw new TidemarkException(ErrorCode.CONFLICT, "the key was used for another body");
          }
          return Optional.of(new Call.Saved(saved.indexOf(submit) + 1, true));
        }
      }
    }
    return Optional.empty();
  }

  synchronized Call.Saved save(Call.Submit submit) {
    Optional<Call.Saved> earlier = submit.writes().stream().findFirst().flatMap(this::earlier);
    if (earlier.isPresent()) {
      return earlier.get();
    }
    if (submit.collectionId() != rules.spec().id()) {
      throw new TidemarkException(ErrorCode.NOT_FOUND, "no such collection");
    }
    if (submit.change() instanceof Change.Seal seal) {

      for (Content content : seal.segments()) {
        long id = segments.size() + 1L;
        segments.put(id, new Segment(id, saved.size() + 1L, Segment.Origin.SEAL, content));
      }
    }
    saved.add(submit);
    return new Call.Saved(saved.size(), false);
  }

  @Override
  public <R> CompletableFuture<R> call(Call<R> call) {
    if (call instanceof Call.Submit submit && !overrides.isEmpty()) {
      return overrides.remove().apply(submit).thenApply(call.replyType()::cast);
    }
    Object reply =
        switch (call) {
          case Call.Describe _ -> rules;
          case Call.ListCollections _ -> new Call.Summaries(summaries);
          case Call.InUse _ -> new Call.ObjectLists(inUse);
          case Call.WhichStore(long proposed) ->
              new Call.Store(mark.updateAndGet(old -> old == 0 ? proposed : old), true);
          case Call.Restamp(long expected, long proposed) ->
              new Call.Stamp(
                  stamp.updateAndGet(old -> old == expected ? proposed : old),
                  List.of(address),
                  witnessed);
          case Call.Admit admit -> new Call.Admitted(earlier(admit.write()).orElse(null), rules);
          case Call.Locate _ ->
              new Call.Located(
                  List.of(new NodeInfo("n2", address, "", "", "", 1, 1)),
                  List.of(new Copy("n2", rules.spec().allShards())));
          case Call.Submit submit -> save(submit);
          case Call.Unused unused ->
              new Call.FileList(
                  unused.files().stream().filter(file -> !files().contains(file)).toList());
          default -> throw new TidemarkException(ErrorCode.METHOD_NOT_ALLOWED, call.toString());
        };
    return CompletableFuture.completedFuture(call.replyType().cast(reply));
  }

  /** Has the catalog say that its collection needs these. */
  void uses(List<StoredObject> objects) {
    inUse = Map.of(NAME, objects);
    summaries = List.of(Cbor.read(Cbor.write(Map.of("name", NAME)), CollectionSummary.class));
  }

  /** The files of every saved change. */
  Set<String> files() {
    return saved.stream()
        .flatMap(submit -> submit.change().objects().stream())
        .map(StoredObject::file)
        .collect(Collectors.toSet());
  }

  @Override
  public void connected(String peer) {
    server.send(peer, new ToPeer.Leading(1, WriteToken.FIRST, 60_000));
  }

  @Override
  public void disconnected(String peer) {}

  @Override
  public void received(String peer, FromPeer message) {
    if (message instanceof FromPeer.JobEnded end) {
      ended.add(end);
    } else if (message instanceof FromPeer.WorkerBeat beat) {
      beats.add(beat);
    }
  }

  @Override
  public void close() {
    wire.close();
  }
}
