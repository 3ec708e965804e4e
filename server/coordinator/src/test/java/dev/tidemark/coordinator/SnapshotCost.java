package dev.tidemark.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.coordinator.log.ReplicatedLog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.ShardLines;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures commits beside the snapshots of large tails, with three members in one JVM. It is a
 * benchmark, and runs only when it is named: {@code JAVA_TOOL_OPTIONS="-Xmx16g -XX:+UseZGC" ./mvnw
 * -q -pl server/coordinator -am test -Dtest=SnapshotCost -Dlines.mb=1000}.
 */
class SnapshotCost {
  private static final long HELD_BYTES = Long.getLong("lines.mb", 150) * 1_000_000;
  private static final int SECONDS = Integer.getInteger("seconds", 40);
  private static final int COLLECTIONS = 200;
  private static final int ROW_BYTES = 1_000;
  private static final int WRITES_PER_BATCH = Integer.getInteger("writes", 20_000) / 200;
  private static final long BATCH_NANOS = 5_000_000;
  private static final List<Member> MEMBERS =
      Stream.of(1, 2, 3).map(it -> new Member("c" + it, "localhost:" + it)).toList();

  @TempDir Path dir;

  private final Map<String, String> sockets = new ConcurrentHashMap<>();
  private final Random random = new Random();
  private final List<String> words =
      Stream.generate(() -> Long.toString(random.nextLong(1L << 35), 36)).limit(5_000).toList();
  private final long[] heldBytes = new long[COLLECTIONS];
  private long allBytes;
  private int nextToEmpty;
  private long position;
  private long keys;

  private final class Running implements ReplicatedLog.Listener {
    final CatalogReplica replica = new CatalogReplica(_ -> {});
    final Member member;
    final DataDirectory directory;
    final Wire wire;
    final ReplicatedLog log;

    Running(Member member) throws IOException {
      this.member = member;
      List<String> ids = MEMBERS.stream().map(Member::id).toList();
      directory = new DataDirectory(dir.resolve(member.id()), member.id(), ids);
      wire = new Wire(member.id(), 1, WireOptions.DEFAULT);
      log =
          new ReplicatedLog(
              directory,
              new Roster(directory.roster(), member.id(), MEMBERS),
              byName(Network.over(wire)),
              byName(Network.apart(wire)),
              wire.linkLoop(),
              (_, notes) -> CompletableFuture.completedFuture(notes),
              wire.faults(),
              10_000,
              replica,
              this);
      var handlers = new Handlers().serve(Network.METHOD, log::serve);
      sockets.put(member.address(), wire.listen("127.0.0.1:0", handlers));
    }

    CompletableFuture<Boolean> append(List<CatalogRecord> records) {
      return log.append(replica.encode(new LogEntry.Planned(new RecordBatch(position++, records))));
    }

    void stop() throws IOException {
      sockets.remove(member.address());
      wire.close();
      log.close();
      directory.close();
    }

    @Override
    public void leadershipChanged() {}

    @Override
    public void failed(IOException cause) {
      System.out.println(member + " failed: " + cause);
    }
  }

  private Network byName(Network network) {
    return (address, request, timeoutMs) -> {
      String socket = sockets.get(address);
      return socket == null
          ? CompletableFuture.failedFuture(new IOException(address + " is down"))
          : network.ask(socket, request, timeoutMs);
    };
  }

  @Test
  void measure() throws IOException {
    var group = new ArrayList<Running>();
    for (Member member : MEMBERS) {
      group.add(new Running(member));
    }
    Running leader = leaderOf(group);
    leader.append(List.of(new CatalogRecord.LevelRaised(FeatureLevels.THIRD))).join();
    for (int at = 0; at < COLLECTIONS; at++) {
      leader.append(List.of(created(at))).join();
    }
    while (nextToEmpty == 0) {
      leader = leaderOf(group);
      var _ = leader.append(batch(1_000)).exceptionally(_ -> false).join();
    }
    run("steady", group, SECONDS);

    Running wiped = group.get(group.getFirst() == leaderOf(group) ? 1 : 0);
    wiped.stop();
    FileUtils.deleteFully(wiped.directory.root());
    Running fresh = new Running(wiped.member);
    group.set(group.indexOf(wiped), fresh);
    long begun = System.nanoTime();
    CompletableFuture<String> ready =
        CompletableFuture.supplyAsync(
            () -> {
              while (!fresh.log.isReady() || fresh.replica.position() < position - 100) {
                LockSupport.parkNanos(50_000_000);
              }
              return "%.1f s".formatted((System.nanoTime() - begun) / 1e9);
            });
    run("beside an empty member", group, SECONDS * 3 / 4);
    System.out.printf(
        "COST it had caught up after %s, with %d snapshots%n",
        ready.getNow("none of that"), fresh.log.snapshotsInstalled());
    for (Running each : group) {
      each.stop();
    }
  }

  private Running leaderOf(List<Running> group) {
    while (true) {
      for (Running each : group) {
        if (each.log.leadingTerm() > 0) {
          position = each.replica.position();
          return each;
        }
      }
      LockSupport.parkNanos(10_000_000);
    }
  }

  /** An open loop: each commit is timed from when it was due. */
  private void run(String what, List<Running> group, int seconds) {
    Running leader = leaderOf(group);
    Queue<Long> nanos = new ConcurrentLinkedQueue<>();
    CompletableFuture<?> last = CompletableFuture.completedFuture(null);
    int batches = (int) (seconds * 1e9 / BATCH_NANOS);
    int snapshots = 0;
    long snapshot = leader.log.snapshotIndex();
    long begun = System.nanoTime();
    for (int at = 0; at < batches; at++) {
      List<CatalogRecord> records = batch(WRITES_PER_BATCH);
      long due = begun + at * BATCH_NANOS;
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      leader = leader.log.leadingTerm() > 0 ? leader : leaderOf(group);
      last = leader.append(records).thenAccept(ok -> nanos.add(ok ? System.nanoTime() - due : -1));
      snapshots += leader.log.snapshotIndex() == snapshot ? 0 : 1;
      snapshot = leader.log.snapshotIndex();
    }
    var _ = last.exceptionally(_ -> null).join();
    long[] sorted = nanos.stream().mapToLong(it -> it).filter(it -> it >= 0).sorted().toArray();
    System.out.printf(
        "COST %d MB, %s: %d snapshots, %d commits failed, p50 %.1f ms, p99 %.1f ms, worst %.0f ms%n",
        HELD_BYTES / 1_000_000,
        what,
        snapshots,
        batches - sorted.length,
        sorted[sorted.length / 2] / 1e6,
        sorted[sorted.length * 99 / 100] / 1e6,
        sorted[sorted.length - 1] / 1e6);
  }

  /** In place of a flush, the collection that has waited longest is dropped and created again. */
  private List<CatalogRecord> batch(int writes) {
    var records = new ArrayList<CatalogRecord>();
    for (int write = 0; write < writes; write++) {
      int at = random.nextInt(COLLECTIONS);
      var line = new StringBuilder();
      while (line.length() < ROW_BYTES) {
        line.append(words.get(random.nextInt(words.size()))).append(' ');
      }
      var lines = List.of(new ShardLines(0, line.toString().getBytes(UTF_8), 1, 0, 0, 0));
      var receipt = new CatalogRecord.Write(++keys * 0x9E3779B97F4A7C15L, 1, null);
      records.add(new CatalogRecord.Appended("shop" + at, lines, 0, receipt, Map.of()));
      heldBytes[at] += line.length();
      allBytes += line.length();
    }
    while (allBytes > HELD_BYTES) {
      int at = nextToEmpty++ % COLLECTIONS;
      records.add(new CatalogRecord.Dropped("shop" + at));
      records.add(created(at));
      allBytes -= heldBytes[at];
      heldBytes[at] = 0;
    }
    return records;
  }

  private static CatalogRecord created(int at) {
    return new CatalogRecord.Created(new CollectionSpec("shop" + at, 0, 1, 1, List.of(), Map.of()));
  }
}
