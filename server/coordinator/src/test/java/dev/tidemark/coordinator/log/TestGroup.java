package dev.tidemark.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.group.GroupRequest;
import dev.tidemark.coordinator.group.Member;
import dev.tidemark.coordinator.group.Network;
import dev.tidemark.coordinator.group.Replacement;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.wire.Connection;
import dev.tidemark.wire.FaultPlan;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.util.FileUtils;
import org.jspecify.annotations.Nullable;

/** A group of logs in one JVM, on real sockets and disks, with a record of what was confirmed. */
final class TestGroup implements AutoCloseable {
  /** A running member. */
  final class Running implements ReplicatedLog.Listener {
    final Ledger ledger = new Ledger();
    final CompletableFuture<IOException> failure = new CompletableFuture<>();
    final Member member;
    final DataDirectory directory;
    final Wire wire;
    final ReplicatedLog log;
    final Set<Connection> accepted = ConcurrentHashMap.newKeySet();

    Running(Member member, Path disk, List<Member> configured) throws IOException {
      this.member = member;
      directory = new DataDirectory(disk, member.id(), ids());
      wire = new Wire(member.id(), 1, WireOptions.DEFAULT);
      try {
        var roster = new Roster(directory.roster(), member.id(), configured);
        log =
            new ReplicatedLog(
                directory,
                roster,
                byName(Network.over(wire)),
                steered(member, byName(Network.apart(wire))),
                wire.linkLoop(),
                TestGroup.this::exchangeNotes,
                wire.faults(),
                snapshotEvery,
                ledger,
                this);
      } catch (IOException e) {
        wire.close();
        directory.close();
        throw e;
      }
      var handlers = new Handlers().serve(Network.METHOD, log::serve).onHello(accepted::add);
      sockets.put(member.address(), wire.listen("127.0.0.1:0", handlers));
    }

    /** The network goes first, so that the others learn no more than they would of a crash. */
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
      failure.complete(cause);
    }
  }

  final List<String> confirmed = new CopyOnWriteArrayList<>();
  final Map<String, Member> members = new TreeMap<>();
  private final Map<String, Running> running = new ConcurrentHashMap<>();

  /** Members' addresses are only names, so that each start can take any free port. */
  private final Map<String, String> sockets = new ConcurrentHashMap<>();

  /** The store, as a node would read it for a coordinator. */
  private final Set<String> notes = ConcurrentHashMap.newKeySet();

  volatile boolean storeAnswers = true;

  /** If set, the requests for votes of all other members are lost. */
  volatile @Nullable String onlyCandidate;

  /** If set, this member loses all its traffic from the moment that it asks for a vote. */
  volatile @Nullable String cutOffAsItStands;

  private final Wire operator = new Wire("operator", 1, WireOptions.DEFAULT);
  private final Set<String> wiped = new HashSet<>();

  /** While it is set, only a {@link HandOver} can begin an election. */
  volatile boolean noPreVotes;

  private final Path root;

  /** For the members that start from now on. */
  int snapshotEvery;

  private int written;

  TestGroup(Path root, int size, int snapshotEvery) {
    this.root = root;
    this.snapshotEvery = snapshotEvery;
    for (int i = 1; i <= size; i++) {
      members.put("c" + i, new Member("c" + i, "localhost:" + i));
    }
  }

  static void until(String what, Callable<Boolean> condition) {
    await(what)
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .until(condition);
  }

  private Network byName(Network network) {
    return (address, request, timeoutMs) -> {
      String socket = sockets.get(address);
      return socket == null
          ? CompletableFuture.failedFuture(new IOException(address + " is down"))
          : network.ask(socket, request, timeoutMs);
    };
  }

  private static boolean isPreVote(GroupRequest request) {
    try {
      return request instanceof GroupRequest.Raft raft
          && raft.kind() == GroupRequest.Kind.VOTE
          && RequestVoteRequestProto.parseFrom(raft.protobuf()).getPreVote();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private Network steered(Member from, Network network) {
    return (address, request, timeoutMs) -> {
      if (noPreVotes && isPreVote(GroupRequest.decode(request))) {
        return CompletableFuture.failedFuture(new IOException("no timeout may elect"));
      }
      if (from.id().equals(cutOffAsItStands)
          && GroupRequest.decode(request) instanceof GroupRequest.Raft asked
          && asked.kind() == GroupRequest.Kind.VOTE) {
        faults(from.id(), Set.of("*"), Set.of("*"));
      }
      String candidate = onlyCandidate;
      return candidate != null
              && !candidate.equals(from.id())
              && GroupRequest.decode(request) instanceof GroupRequest.Raft raft
              && raft.kind() == GroupRequest.Kind.VOTE
          ? CompletableFuture.failedFuture(new IOException("it may not stand"))
          : network.ask(address, request, timeoutMs);
    };
  }

  private CompletableFuture<List<String>> exchangeNotes(long unusedGroup, List<String> more) {
    if (!storeAnswers) {
      return CompletableFuture.failedFuture(new IOException("the store is down"));
    }
    notes.addAll(more);
    return CompletableFuture.completedFuture(List.copyOf(notes));
  }

  Replacement.Outcome replace(Member wanted, boolean force) {
    return Replacement.replace(
        byName(Network.over(operator)), List.copyOf(sockets.keySet()), wanted, force);
  }

  String condition(String id) {
    return get(id).log.poller().condition();
  }

  /** Waits until every running member would tell a restarted one to do without {@code ids}. */
  void awaitAbsent(String... ids) {
    until(
        "absent: " + List.of(ids),
        () ->
            running.values().stream()
                .filter(member -> !List.of(ids).contains(member.member.id()))
                .allMatch(member -> member.log.status().absent().equals(Set.of(ids))));
  }

  List<String> ids() {
    return List.copyOf(members.keySet());
  }

  List<String> others(String id) {
    return ids().stream().filter(other -> !other.equals(id)).toList();
  }

  Running get(String id) {
    return running.get(id);
  }

  Path disk(String id) {
    return root.resolve(id);
  }

  void start(String id) throws IOException {
    running.put(id, new Running(members.get(id), disk(id), List.copyOf(members.values())));
  }

  /** Starts every member that is down, and waits until all have passed the gate. */
  TestGroup startAll() throws IOException {
    return startAll(Set.of());
  }

  /** The same, but if the group asks whether a wiped disk is really gone, an operator says so. */
  TestGroup startAllWithOperator() throws IOException {
    return startAll(wiped);
  }

  private TestGroup startAll(Set<String> mayGiveUp) throws IOException {
    for (String id : ids()) {
      if (!running.containsKey(id)) {
        start(id);
      }
    }
    until(
        "all are ready",
        () -> {
          for (String id : mayGiveUp) {
            Member member = get(id).member;
            if (condition(id).contains("replace-member " + member + " --force")) {
              var _ = replace(member, true);
            }
          }
          return running.values().stream().allMatch(m -> m.log.isReady());
        });
    wiped.clear();
    return this;
  }

  void stop(String id) throws IOException {
    running.remove(id).stop();
  }

  void stopAll() throws IOException {
    for (String id : List.copyOf(running.keySet())) {
      stop(id);
    }
  }

  void wipe(String id) throws IOException {
    FileUtils.deleteFully(disk(id));
    wiped.add(id);
  }

  void saveDisk(String id) throws IOException {
    copy(disk(id), root.resolve(id + ".saved"));
  }

  void rollBack(String id) throws IOException {
    copy(root.resolve(id + ".saved"), disk(id));
  }

  private static void copy(Path from, Path to) throws IOException {
    FileUtils.deleteFully(to);
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }

  List<Path> files(String id, String prefix) throws IOException {
    try (Stream<Path> paths = Files.walk(disk(id).resolve("raft"))) {
      return paths.filter(path -> path.getFileName().toString().startsWith(prefix)).toList();
    }
  }

  interface Harm {
    void to(Path file) throws IOException;
  }

  /**
   * Uses the snapshot of a running member. That can replace it even after its last entry was
   * confirmed, and {@code use} then gets the new one too.
   */
  void useSnapshot(String id, Harm use) {
    until(
        "a snapshot of " + id + " stays in place",
        () -> {
          long index = get(id).log.snapshotIndex();
          try {
            List<Path> found =
                files(id, "snapshot.").stream()
                    .filter(file -> file.toString().endsWith("_" + index))
                    .toList();
            for (Path file : found) {
              use.to(file);
            }
            return !found.isEmpty() && get(id).log.snapshotIndex() == index;
          } catch (NoSuchFileException | UncheckedIOException vanished) {
            return false;
          }
        });
  }

  void faults(String id, Set<String> dropTo, Set<String> dropFrom) {
    get(id).wire.faults().set(new FaultPlan(dropTo, dropFrom, Map.of(), 0, "", Map.of()));
  }

  void slowDisk(String id, double syncMs) {
    get(id)
        .wire
        .faults()
        .set(new FaultPlan(Set.of(), Set.of(), Map.of(), 0, "", Map.of("log_sync_ms", syncMs)));
  }

  Optional<Running> leading() {
    return running.values().stream()
        .filter(member -> member.log.leadingTerm() > 0)
        .max(Comparator.comparingLong(member -> member.log.leadingTerm()));
  }

  String leader() {
    var found = new ArrayList<Running>();
    until("a leader", () -> leading().map(found::add).isPresent());
    return found.getFirst().member.id();
  }

  /** Makes one attempt at a new entry. */
  synchronized boolean tryWrite(Running leader, String suffix) {
    String entry = ++written + suffix;
    boolean accepted =
        leader
            .log
            .append(entry.getBytes(UTF_8))
            .orTimeout(10, TimeUnit.SECONDS)
            .exceptionally(_ -> false)
            .join();
    return accepted && confirmed.add(entry);
  }

  void write(int count, String suffix) {
    int wanted = confirmed.size() + count;
    until(
        count + " writes",
        () -> {
          while (confirmed.size() < wanted) {
            if (!leading().map(leader -> tryWrite(leader, suffix)).orElse(false)) {
              return false;
            }
          }
          return true;
        });
  }

  void write(int count) {
    write(count, "");
  }

  void writeUntilSnapshot(String id) {
    until(
        "a snapshot",
        () -> {
          write(1);
          return get(id).log.snapshotIndex() > 0;
        });
  }

  /** Only whole files are trimmed, so this fills some. */
  void writeUntilTrimmed(String id) {
    until(
        "the log is trimmed",
        () -> {
          write(1, "y".repeat(Parts.MAX_BYTES / 4));
          return get(id).log.firstIndex() > 5;
        });
  }

  /** Every running member ends up with one list, which has each confirmed entry, in order. */
  void assertNothingLost() {
    write(1);
    String last = confirmed.getLast();
    for (Running member : running.values()) {
      until(member.member + " applies " + last, () -> member.ledger.entries().contains(last));
      assertThat(member.failure).isNotDone();
    }
    List<List<String>> ledgers = running.values().stream().map(m -> m.ledger.entries()).toList();
    assertThat(ledgers.getFirst()).containsSubsequence(confirmed).doesNotHaveDuplicates();
    assertThat(ledgers).containsOnly(ledgers.getFirst());
  }

  /** Watches for longer than any election takes. */
  void assertNobodyLeads() {
    await().during(Duration.ofSeconds(2)).until(() -> leading().isEmpty());
  }

  @Override
  public void close() throws IOException {
    stopAll();
    operator.close();
  }
}
