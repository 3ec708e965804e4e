package dev.tidemark.bench.chaos.fault;

import dev.tidemark.bench.chaos.fault.Machines.Disk;
import dev.tidemark.bench.chaos.load.Watcher;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.local.LocalCluster;
import dev.tidemark.local.LocalProcess;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionStatus.CopyState;
import dev.tidemark.model.status.CollectionStatus.CopyStatus;
import dev.tidemark.wire.FaultPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Takes an object of current out of the store, and then makes the cluster need it. */
final class LostObject {
  private static final Duration POLL = Duration.ofMillis(500);
  private static final Duration GIVE_UP = Duration.ofSeconds(125);

  private final LocalCluster cluster;
  private final Machines machines;
  private final Watcher watcher;
  private final String collection;
  private final Piece piece;
  private final List<LocalProcess> holders;

  /** Chooses a large segment, since a small one would soon be compacted away. */
  LostObject(LocalCluster cluster, Machines machines, Watcher watcher, String collection) {
    this.cluster = cluster;
    this.machines = machines;
    this.watcher = watcher;
    this.collection = collection;
    piece =
        Collections.max(
            insist(() -> watcher.current(collection)).pieces().stream()
                .filter(it -> !it.content().rows().inLog())
                .toList(),
            Comparator.comparingLong(it -> it.content().rows().length()));
    holders =
        insist(() -> watcher.wholeStatus(collection)).placement().stream()
            .filter(copy -> copy.shards().intersects(piece.shards()))
            .map(CopyStatus::node)
            .distinct()
            .map(cluster::process)
            .toList();
  }

  private static <T> T insist(Supplier<Optional<T>> call) {
    for (long deadline = Clock.after(GIVE_UP); !Clock.isPast(deadline); Clock.sleep(POLL)) {
      Optional<T> reply = call.get();
      if (reply.isPresent()) {
        return reply.get();
      }
    }
    throw new IllegalStateException("a cluster without faults gives no status");
  }

  /** Deletes its file and wipes one holder, so that another must put it back. */
  boolean loseRows() throws IOException {
    Path file = file(piece.content().rows());
    byte[] whole = Files.readAllBytes(file);
    Files.delete(file);
    return recovers(holders.subList(0, 1), file, whole);
  }

  /** Damages its index and wipes every holder, so that the index must be rebuilt. */
  boolean loseIndex() throws IOException {
    StoredObject index = piece.content().indexes().getFirst().object();
    Path file = file(index);
    byte[] whole = Files.readAllBytes(file);
    byte[] damaged = whole.clone();
    damaged[(int) (index.offset() + index.length() / 2)] ^= 1;
    replace(file, damaged);
    return recovers(holders, file, whole);
  }

  /** Puts the file back afterwards: its other objects would be lost for good in a later wipe. */
  private boolean recovers(List<LocalProcess> wiped, Path file, byte[] whole) throws IOException {
    Runnable showPeers =
        machines.hook(
            cluster.nodes(), new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "", Injector.NO_PEERS));
    Runnable restart = machines.kill(wiped, Disk.EMPTY);
    Clock.sleep(Duration.ofSeconds(2));
    restart.run();
    long deadline = Clock.after(GIVE_UP);
    boolean recovered = false;
    while (!recovered && !Clock.isPast(deadline)) {
      Clock.sleep(POLL);
      recovered = watcher.wholeStatus(collection).filter(LostObject::isWhole).isPresent();
    }
    replace(file, whole);
    showPeers.run();
    return recovered;
  }

  private static boolean isWhole(CollectionStatus status) {
    return IntStream.range(0, status.shards())
        .allMatch(
            shard ->
                status.placement().stream()
                        .filter(copy -> copy.shards().contains(shard))
                        .filter(
                            copy ->
                                copy.state() != CopyState.DOWN
                                    && copy.readable() >= status.current().version())
                        .count()
                    >= status.copies());
  }

  private void replace(Path file, byte[] bytes) throws IOException {
    Path partial = Files.write(cluster.dir().resolve("partial"), bytes);
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
  }

  private Path file(StoredObject object) {
    return Path.of(cluster.store(holders.getFirst().cell()), object.file());
  }

  @Override
  public String toString() {
    return "segment " + piece.id() + " of " + collection;
  }
}
