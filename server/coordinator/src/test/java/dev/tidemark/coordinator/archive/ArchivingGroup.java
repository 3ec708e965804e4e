package dev.tidemark.coordinator.archive;

import dev.tidemark.coordinator.LogEntry;
import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.catalog.upgrade.Upgrader;
import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Content;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FileName;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.Version;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Three coordinators with real archivers, on one thread and one clock. The test plays Raft, the
 * planner and the workers.
 */
final class ArchivingGroup {
  private static final CatalogRecord TERM = new CatalogRecord.TermStarted();

  /** A committed batch, the feature level at which it was logged, and the catalog after it. */
  record State(long timeMs, RecordBatch batch, int level, CatalogImage image) {}

  /** What happens to a request on its way. It must pass it to the store, or throw. */
  interface Network {
    ArchiveRequest.Reply carry(ArchiveRequest request) throws IOException;
  }

  final MemoryArchive store = new MemoryArchive();

  /** The store's segment files. */
  final Set<String> files = new LinkedHashSet<>();

  /** All that was committed since the group last started. */
  final List<State> log = new ArrayList<>();

  final List<Member> members = new ArrayList<>();
  Network network = store::serve;
  long nowMs = 1_800_000_000_000L;
  Catalog catalog = new Catalog();
  long cluster = 1;
  int timesFoundOld;
  private final Duration history;
  private final long backlogBytes;
  private int leader;
  private long raftTerm;
  private int uploads;

  ArchivingGroup(Duration history, long backlogBytes) {
    this.history = history;
    this.backlogBytes = backlogBytes;
    startOn(new Catalog());
  }

  /** One member. A deposed one applies nothing, and thinks that it leads, until it catches up. */
  final class Member implements Archiver.Host {
    private final long group = cluster;
    private long believedTerm;
    private int applied;
    boolean isEvicted;
    private CatalogImage image = catalog.image();
    final UnarchivedLog unarchived = new UnarchivedLog(backlogBytes, () -> nowMs);
    final Archiver archiver =
        new Archiver(this, request -> network.carry(request), unarchived, history, () -> nowMs);

    void catchUp() {
      for (; applied < log.size(); applied++) {
        State next = log.get(applied);
        image = next.image();
        var entry = new LogEntry.Planned(next.batch(), next.timeMs());
        unarchived.applied(entry, encode(entry, next.level()), new Catalog(image));
      }
      believedTerm = isDeposed() ? 0 : believedTerm;
    }

    boolean isDeposed() {
      return believedTerm != 0 && believedTerm != raftTerm;
    }

    void tellOthers() {
      archiver
          .ownProgress()
          .ifPresent(news -> members.forEach(each -> each.unarchived.adopt(news)));
    }

    /** Deletes all that it may. Nothing here is uploaded before it is saved. */
    void deleteFiles() {
      if (archiver.releasedThrough() >= image.position()) {
        Set<String> used = filesOf(image);
        files.removeIf(
            file ->
                savedAt(file) < image.position() && !used.contains(file) && !archiver.needs(file));
      }
    }

    @Override
    public long cluster() {
      return group;
    }

    @Override
    public long leadingTerm() {
      return believedTerm;
    }

    @Override
    public boolean mayAct() {
      return !isEvicted;
    }

    @Override
    public long confirmLead() {
      if (believedTerm != raftTerm) {
        throw new TidemarkException(ErrorCode.NOT_LEADER, "deposed");
      }
      return catalog.uploadFloor();
    }

    @Override
    public CatalogImage committed() {
      return image;
    }

    @Override
    public void foundOldDisks() {
      timesFoundOld++;
    }
  }

  private static long savedAt(String file) {
    return Long.parseLong(file.substring(file.indexOf('p') + 1));
  }

  static Set<String> filesOf(CatalogImage image) {
    return image.collections().stream()
        .flatMap(state -> state.files().stream())
        .collect(Collectors.toSet());
  }

  /** Starts three new processes, whose disks have this catalog. */
  void startOn(Catalog disks) {
    catalog = disks;
    log.clear();
    members.clear();
    for (int i = 0; i < 3; i++) {
      members.add(new Member());
      members.getLast().unarchived.restartAt(catalog);
    }
    commit(Breaks.skip(catalog.image(), ++nowMs).records().getFirst());
    elect(0);
  }

  /** Starts three new processes on their own disks, which replay all that is in {@link #log}. */
  void startAndReplay() {
    members.replaceAll(_ -> new Member());
    members.forEach(Member::catchUp);
    commit(Breaks.skip(catalog.image(), ++nowMs).records().getFirst());
    elect(0);
  }

  void elect(int member) {
    leader = member;
    leader().catchUp();
    leader().believedTerm = ++raftTerm;
    commit(TERM);
  }

  Member leader() {
    return members.get(leader);
  }

  /** As in a replica, the catalog's level gives the entry its format, and that its meaning. */
  void commit(CatalogRecord... records) {
    var batch = new RecordBatch(catalog.position(), List.of(records));
    int level = catalog.level();
    byte[] entry = encode(new LogEntry.Planned(batch, ++nowMs), level);
    var _ = Upgrader.apply(catalog, batch, Format.of(entry));
    log.add(new State(nowMs, batch, level, catalog.image()));
    members.stream().filter(each -> !each.isDeposed()).forEach(Member::catchUp);
  }

  private static byte[] encode(LogEntry entry, int level) {
    return Format.atLevel(level, Format.encode(entry));
  }

  /** A second passes, in which nothing goes wrong. */
  void second() throws IOException {
    nowMs += 1_000;
    leader().archiver.maintain();
    leader().archiver.ship();
    leader().tellOthers();
    leader().deleteFiles();
  }

  void create(String name) {
    commit(new CatalogRecord.Created(new CollectionSpec(name, 0, 1, 1, List.of(), Map.of())));
  }

  void append(String name) {
    append(name, ("{\"id\": \"" + nowMs + "\"}\n").getBytes(StandardCharsets.UTF_8));
  }

  void append(String name, byte[] line) {
    commit(
        new CatalogRecord.Appended(
            name,
            List.of(new ShardLines(0, line, 1, 0, 0, 0)),
            0,
            new CatalogRecord.Write(nowMs, 1, null),
            Map.of()));
  }

  void seal(String name) {
    serve(name, new Change.Seal(List.of(upload(name))));
  }

  void seal(String name, long bytes) {
    serve(name, new Change.Seal(List.of(upload(name, bytes))));
  }

  void compact(String name) {
    List<Change.Input> inputs =
        state(name).current().pieces().stream()
            .map(piece -> new Change.Input(piece.id(), piece.shards()))
            .toList();
    if (!inputs.isEmpty()) {
      serve(name, new Change.Compact(inputs, List.of(upload(name)), false));
    }
  }

  void publish(String name) {
    String draft = name + "/new";
    commit(new CatalogRecord.Drafted(state(name).spec().named(draft), false, false));
    seal(draft);
    commit(new CatalogRecord.Published(name, draft, true), new CatalogRecord.Dropped(draft));
    promote(name);
  }

  private void serve(String name, Change change) {
    commit(new CatalogRecord.Saved(name, change, List.of(), 0, List.of()));
    promote(name);
  }

  private void promote(String name) {
    commit(
        new CatalogRecord.NextChosen(
            name, state(name).waiting().stream().map(Waiting::number).toList()),
        new CatalogRecord.Promoted(name));
    commit(
        new CatalogRecord.Retired(
            name, state(name).superseded().stream().map(Version::number).toList()));
  }

  private Content upload(String name) {
    return upload(name, 9);
  }

  /** Its epoch is any that is still open. */
  private Content upload(String name, long bytes) {
    long epoch = Math.max(0, catalog.uploadEpoch() - ++uploads % (Catalog.OPEN_EPOCHS + 1));
    String file =
        new FileName(state(name).spec().id(), epoch, uploads + "p" + catalog.position()).toString();
    files.add(file);
    return new Content(ShardSet.all(1), 1, 0, new StoredObject(file, 0, bytes, 1), List.of());
  }

  private CollectionState state(String name) {
    return catalog.collection(name).orElseThrow();
  }
}
