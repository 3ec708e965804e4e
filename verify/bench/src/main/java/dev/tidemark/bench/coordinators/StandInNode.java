package dev.tidemark.bench.coordinators;

import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.keeper.Append;
import dev.tidemark.core.keeper.Load;
import dev.tidemark.core.keeper.Opened;
import dev.tidemark.core.keeper.ParkedSlice;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.core.keeper.SliceAt;
import dev.tidemark.core.keeper.TailsToPark;
import dev.tidemark.core.keeper.ViewKeeper;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Lease;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.core.write.TailWriter;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.WriteToken;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Outcomes;
import dev.tidemark.wire.Periodic;
import dev.tidemark.wire.Reach;
import dev.tidemark.wire.Wire;
import dev.tidemark.wire.WireOptions;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A node with no engine and no searches: whatever its keeper starts ends at once. The keeper runs
 * on the link's loop, as a real node's does.
 */
final class StandInNode implements ViewKeeper.Io<ShardSum>, AutoCloseable {
  private static final String LEADER = "leader";
  private static final int CORES = 8;
  private static final long CALL_MS = 10_000;

  private final String id;
  private final Stage stage;
  private final Wire wire;
  private final ViewKeeper<ShardSum> keeper;
  private final Offers offers;
  private final CoordinatorLink link;
  private final TailWriter writer = new TailWriter();
  private final Queue<Runnable> events = new ArrayDeque<>();

  /** What each open slice holds, with its buffer. */
  private final Map<PinnedSnapshot<ShardSum>, ShardSum> open = new ConcurrentHashMap<>();

  private boolean burstIsDue;
  private boolean started;

  StandInNode(String id, long budgetBytes, List<String> coordinators, Stage stage) {
    this.id = id;
    this.stage = stage;
    wire = new Wire(id, 1, WireOptions.DEFAULT);
    String address = wire.listen("127.0.0.1:0", new Handlers());
    var self = new NodeInfo(id, address, "http://" + address, id, "", budgetBytes, CORES);
    var entry = new QueryRouter(id, 1, new NoSearches(), wire.nowMs());
    keeper = new ViewKeeper<>(self, 0, 1, entry, this, wire.nowMs());
    offers = new Offers(id, stage);
    link = new CoordinatorLink(wire, coordinators, this::received);
    Reach.show(Reach.Kind.NODE, wire, link);
    loop().execute(() -> started = true);
    var _ = Periodic.schedule(loop(), this::burst, 0, Timing.TICK_MS, TimeUnit.MILLISECONDS);
  }

  ScheduledExecutorService loop() {
    return wire.linkLoop();
  }

  <R> CompletableFuture<R> call(Call<R> call) {
    return link.call(call, CALL_MS);
  }

  /** What a write that comes now would bear. */
  WriteToken token() {
    return link.announced().now();
  }

  /** Saves a write whose lines have been checked already. */
  void write(Call.Admit write, List<ShardLines> lines, Outcome<Call.Saved> outcome) {
    var steps =
        new TailWriter.Io() {
          @Override
          public <R> void call(Call<R> call, Outcome<R> answer) {
            Outcomes.report(() -> StandInNode.this.call(call), answer);
          }

          @Override
          public void check(CollectionSpec spec, Outcome<List<ShardLines>> checked) {
            checked.done().accept(lines);
          }
        };
    writer.append(write, steps, outcome);
  }

  /** Gives what it holds now, by collection. Any thread may ask. */
  void forEachHeld(BiConsumer<String, SavedWrites.Held> action) {
    open.forEach((slice, sum) -> action.accept(slice.spec().name(), held(slice, sum)));
  }

  private SavedWrites.Held held(PinnedSnapshot<ShardSum> slice, ShardSum sum) {
    return new SavedWrites.Held(id, slice.id().shards(), sum);
  }

  private void received(ToPeer message) {
    post(
        () -> {
          keeper.receive(LEADER, message);
          if (message instanceof ToPeer.Command command) {
            offers.note(command);
          }
        });
  }

  /** With no searches, every event comes on the loop. */
  @Override
  public void post(Runnable event) {
    events.add(event);
    if (started && !burstIsDue) {
      burstIsDue = true;
      loop().execute(this::burst);
    }
  }

  private void burst() {
    burstIsDue = true;
    try {
      do {
        while (!events.isEmpty()) {
          events.remove().run();
        }
        keeper.act(wire.nowMs());
      } while (!events.isEmpty());
      keeper.speak();
    } catch (RuntimeException e) {
      stage.fault(id + " failed: " + e);
    }
    burstIsDue = false;
  }

  @Override
  public void send(String coordinator, FromPeer message) {
    link.send(message);
  }

  @Override
  public void load(Load load) {
    post(() -> keeper.loaded(load));
  }

  @Override
  public void probe(StoredObject object) {
    post(() -> keeper.probed(object, false));
  }

  @Override
  public void free(StoredObject object, boolean keepFile) {
    post(() -> keeper.freed(object));
  }

  @Override
  public void open(PinnedSnapshot<ShardSum> slice) {
    ShardSum sum = Segments.total(stage.segments.read(slice.pieces(), slice.entries()));
    open.put(slice, sum);
    List<Long> live = liveRows(slice);
    long liveInAll = live.stream().mapToLong(rows -> rows).sum();
    var opened =
        new Opened<>(sum, Segments.waste(slice.pieces(), sum.rows(), liveInAll), live, List.of());
    post(() -> keeper.opened(slice, opened));
  }

  private List<Long> liveRows(PinnedSnapshot<ShardSum> slice) {
    long rows = stage.shop(slice.spec().name()).shardRows();
    return Collections.nCopies(slice.id().shards().size(), rows);
  }

  @Override
  public void append(Append<ShardSum> append) {
    PinnedSnapshot<ShardSum> slice = append.slice();
    ShardSet shards = slice.id().shards();
    ShardSum sum = Objects.requireNonNullElse(append.buffer(), slice.opened());
    for (TailEntry entry : TailEntry.cutTo(shards, append.entries())) {
      if (entry.change() <= sum.newest()) {
        stage.fault(
            "%s got change %d of %s after change %d"
                .formatted(id, entry.change(), slice.spec().name(), sum.newest()));
      }
      for (ShardLines lines : entry.lines()) {
        sum = sum.plus(ShardSum.of(entry.change(), lines));
      }
    }
    ShardSum buffer = sum;
    ShardSum before = open.put(slice, buffer);
    if (append.buffer() == null && before != null && !before.equals(slice.opened())) {
      retire(slice, before);
    }
    post(() -> keeper.appended(append, buffer));
  }

  @Override
  public SliceRows count(SliceAt<ShardSum> buffered) {
    return new SliceRows(buffered.slice().id(), liveRows(buffered.slice()), IgnoredLines.NONE);
  }

  @Override
  public void close(PinnedSnapshot<ShardSum> slice) {
    retire(slice, Objects.requireNonNull(open.remove(slice)));
  }

  private void retire(PinnedSnapshot<ShardSum> slice, ShardSum sum) {
    stage.shop(slice.spec().name()).writes().wasHeld(held(slice, sum));
  }

  @Override
  public void close() {
    link.close();
    wire.close();
  }

  @Override
  public void cancel(Load load) {}

  @Override
  public void delete(StoredObject object) {}

  @Override
  public void restore(StoredObject object) {}

  @Override
  public long park(ParkedSlice slice, ShardSum opened) {
    throw noSearches();
  }

  @Override
  public void parkTails(TailsToPark<ShardSum> job) {
    throw noSearches();
  }

  @Override
  public void unpark(ParkedSlice slice) {
    throw noSearches();
  }

  private static IllegalStateException noSearches() {
    return new IllegalStateException("a stand-in takes no searches");
  }

  private static final class NoSearches implements QueryRouter.Io {
    @Override
    public void confirm(Call.Confirm call, Consumer<Call.Confirmed> reply) {
      throw noSearches();
    }

    @Override
    public void lease(String node, Lease lease, Runnable taken) {
      throw noSearches();
    }

    @Override
    public int backlog(String collection) {
      return 0;
    }
  }
}
