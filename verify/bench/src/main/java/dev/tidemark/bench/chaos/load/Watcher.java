package dev.tidemark.bench.chaos.load;

import dev.tidemark.api.Headers;
import dev.tidemark.api.Json;
import dev.tidemark.api.NodeList;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.chaos.history.Event.Status;
import dev.tidemark.bench.chaos.history.Exchange;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.Version;
import dev.tidemark.model.status.ClusterStatus;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionStatus.CopyState;
import dev.tidemark.model.status.Memory;
import dev.tidemark.model.status.NodeStatus;
import dev.tidemark.model.status.State;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads status, and records it. Each call gives nothing if the cluster refuses. */
public final class Watcher {
  private final Front front;

  Watcher(Front front) {
    this.front = front;
  }

  /** The leader of each cell that answers. */
  public List<String> leaders() {
    return front
        .get("/v1/cluster", Headers.ALLOW_PARTIAL, "1")
        .as(ClusterStatus.class)
        .map(
            cluster ->
                cluster.cells().isEmpty()
                    ? List.of(cluster.leader())
                    : cluster.cells().stream().map(ClusterStatus.Cell::leader).toList())
        .orElse(List.of());
  }

  /** The cells' names, or none for a cluster on its own. */
  List<String> cells() {
    return front.get("/v1/cluster").as(ClusterStatus.class).stream()
        .flatMap(cluster -> cluster.cells().stream())
        .map(ClusterStatus.Cell::name)
        .toList();
  }

  /** The cells' names, from the one whose nodes are least full. */
  List<String> cellsByFill() {
    return front.get("/v1/nodes").as(NodeList.class).stream()
        .flatMap(list -> list.nodes().stream())
        .collect(
            Collectors.groupingBy(
                node -> Objects.requireNonNullElse(node.cell(), ""),
                Collectors.averagingDouble(
                    node -> (double) node.memory().residentBytes() / node.budgetBytes())))
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey)
        .toList();
  }

  public Optional<CollectionStatus> wholeStatus(String collection) {
    return front.get("/v1/collections/" + collection).as(CollectionStatus.class);
  }

  public Optional<Version> current(String collection) {
    return front
        .get("/v1/collections/" + collection + "/versions/current/pieces")
        .as(Version.class);
  }

  Optional<Event.Nodes> nodes() {
    Front.Reply reply = front.get("/v1/nodes");
    return reply
        .as(NodeList.class)
        .map(
            list ->
                new Event.Nodes(
                    reply.exchange(), list.nodes().stream().map(Watcher::node).toList()))
        .map(front.recorder()::record);
  }

  private static Event.Node node(NodeStatus node) {
    Memory memory = node.memory();
    return new Event.Node(
        node.id(), node.up(), node.budgetBytes(), memory.residentBytes(), memory.supersededBytes());
  }

  Optional<Status> status(Shelf shelf) {
    Front.Reply reply = front.get(shelf.path());
    return reply
        .as(CollectionStatus.class)
        .map(this::noteSleep)
        .map(status -> front.recorder().record(gist(reply.exchange(), status)));
  }

  /** Records only whether it sleeps. */
  void noteSleep(Shelf shelf) {
    wholeStatus(shelf.name).ifPresent(this::noteSleep);
  }

  private CollectionStatus noteSleep(CollectionStatus status) {
    if (status.state() == State.ASLEEP) {
      front.recorder().record(new Event.Asleep(status.name(), front.recorder().nowUs()));
    }
    return status;
  }

  /** Whether status says that the archive lacks nothing. */
  public boolean isArchived() {
    return front
        .get("/v1/cluster")
        .as(ClusterStatus.class)
        .filter(cluster -> cluster.archiveLagMs() == 0)
        .isPresent();
  }

  private Status gist(Exchange exchange, CollectionStatus status) {
    long version = status.current().version();
    boolean settled = status.state() == State.SETTLED;
    boolean rests = status.state() == State.ASLEEP && status.waits().isEmpty();
    Set<String> inSync =
        status.placement().stream()
            .filter(copy -> copy.state() == CopyState.IN_SYNC)
            .map(CollectionStatus.CopyStatus::node)
            .collect(Collectors.toSet());
    boolean everywhere =
        status.next() == null
            && status.outdatedIndexes() == 0
            && IntStream.range(0, status.shards())
                .allMatch(shard -> servingCopies(status, shard) >= status.copies());
    Set<String> objects =
        settled
            ? current(status.name())
                .filter(it -> it.number() == version)
                .map(Watcher::objects)
                .orElse(null)
            : null;
    return new Status(
        status.name(),
        exchange,
        version,
        status.current().through(),
        status.saved(),
        settled || rests,
        status.waits().stream().map(wait -> wait.cause().code()).distinct().toList(),
        inSync,
        everywhere || rests,
        Optional.ofNullable(status.indexes().get("title")).map(Watcher::analyzer).orElse(""),
        objects);
  }

  private static long servingCopies(CollectionStatus status, int shard) {
    return status.placement().stream()
        .filter(copy -> copy.state() == CopyState.IN_SYNC && copy.shards().contains(shard))
        .filter(copy -> copy.readable() == status.current().version())
        .count();
  }

  private static Set<String> objects(Version version) {
    return version.pieces().stream()
        .flatMap(piece -> piece.content().objects().stream())
        .map(StoredObject::id)
        .collect(Collectors.toSet());
  }

  static String analyzer(IndexSettings settings) {
    return Json.REPLIES.valueToTree(settings).path("analyzer").asString();
  }
}
