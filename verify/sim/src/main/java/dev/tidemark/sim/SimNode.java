package dev.tidemark.sim;

import dev.tidemark.core.catalog.history.Breaks;
import dev.tidemark.core.entry.QueryRouter;
import dev.tidemark.core.entry.WaitingSearches;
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
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.IgnoredLines;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TailEntry;
import dev.tidemark.model.TailSpan;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteLog;
import dev.tidemark.sim.SimEngine.View;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shell around the production view keeper and entry. */
final class SimNode extends Peer {
  static final long LINK_BYTES_PER_SECOND = 1_000_000_000;
  private static final int OPEN_THREADS = 4;
  private static final long SMALL_OPEN_ROWS = 50_000;

  NodeInfo info;

  long linkBytesPerSecond = LINK_BYTES_PER_SECOND;

  /** Objects whose loads hang until they are cancelled. */
  Predicate<StoredObject> hangsOn = _ -> false;

  /** The shares of frees, and of opens and appends, that fail. */
  double failingFrees;

  double failingOpens;

  /** The share of appends that wait for another thread, and of pins that are parked at once. */
  double busy;

  /** The share of its cores that its machine really gives it. */
  double coreShare = 1;

  /** The objects in its cache, which outlives the process. */
  final Set<StoredObject> disk = new HashSet<>();

  /** The quota for pinned cursors, in budgets. It counts from the next start. */
  double pinDisk = 4;

  private @Nullable Life life;

  SimNode(Simulation sim, NodeInfo info) {
    super(sim, info.id());
    this.info = info;
  }

  /** Starts the process again with another {@code --zone}. */
  void restartIn(String zone) {
    restartAs(zone, info.budgetBytes());
  }

  /** Starts the process again with another {@code --memory}. */
  void restartWith(long budgetBytes) {
    restartAs(info.zone(), budgetBytes);
  }

  private void restartAs(String zone, long budgetBytes) {
    crash();
    info = new NodeInfo(name, name, name, info.machine(), zone, budgetBytes, info.cores());
    start();
  }

  @Override
  void boot() {
    super.boot();
    sim.barrier.restarted(name);
    life = new Life();
  }

  @Override
  void receive(SimCoordinator from, ToPeer message) {
    super.receive(from, message);
    if (message instanceof ToPeer.Command command) {
      sim.barrier.commanded(command);
      sim.lengths.commanded(name, command);
    }
    keeper().receive(from.name, message);
  }

  @Override
  void advance() {
    life().link.update();
    keeper().advance(nowMs());
    var _ = keeper().usage().take(); // As its process does, to report it.
    memory().holdsLines(keeper().lineBytes());
    entry().advance(nowMs());
  }

  @Override
  long tickMs() {
    return entry().runningSearches() > 0 ? QueryRouter.TICK_MS : Timing.TICK_MS;
  }

  ViewKeeper<View> keeper() {
    return life().keeper;
  }

  QueryRouter entry() {
    return life().entry;
  }

  WaitingSearches waiting() {
    return life().waiting;
  }

  SimCores cores() {
    return life().cores;
  }

  NodeMemory memory() {
    return life().memory;
  }

  private Life life() {
    return Objects.requireNonNull(life);
  }

  /** All that one start of the process has. */
  private final class Life implements ViewKeeper.Io<View>, QueryRouter.Io, WaitingSearches.Io {
    final SimCores cores = new SimCores(sim, SimNode.this);
    final WaitingSearches waiting =
        new WaitingSearches(this, (long) name.hashCode() << 40 | incarnation() << 24);
    final NodeMemory memory = new NodeMemory(info);
    final Link link = new Link(SimNode.this);
    final QueryRouter entry = new QueryRouter(name, incarnation() << 32, this, nowMs());
    final ViewKeeper<View> keeper =
        new ViewKeeper<>(
            info, (long) (pinDisk * info.budgetBytes()), incarnation(), entry, this, nowMs());
    private final Set<Load> loads = new HashSet<>();
    private final Set<PinnedSnapshot<View>> keptForPins = new HashSet<>();

    /** When each thread of the two lanes for opens will be free. */
    private final long[][] lanes = new long[2][OPEN_THREADS];

    @Override
    public void send(String coordinator, FromPeer message) {
      if (message instanceof FromPeer.Report report) {
        memory.reported(report.memory(), keeper.lineBytes());
        sim.barrier.reported(name, report);
      }
      sendTo(sim.coordinator(coordinator), message);
    }

    @Override
    public void load(Load load) {
      memory.loading(load.object());
      loads.add(load);
      if (disk.contains(load.object()) || memory.kept().contains(load.object())) {
        load.fetched();
        after(1 + load.object().length() / 2_000_000, () -> succeed(load));
      } else if (!hangsOn.test(load.object()) && !sim.dice.chance(sim.store.hangs)) {
        after(sim.store.firstByteMs(), () -> fetch(load));
      }
    }

    @Override
    public void probe(StoredObject object) {
      after(sim.store.firstByteMs(), () -> keeper.probed(object, !sim.store.has(object)));
    }

    private void fetch(Load load) {
      if (sim.dice.chance(sim.store.errors)) {
        fail(load, sim.dice.chance(0.05)); // Bad bytes twice in a row look like a loss.
      } else if (!sim.store.has(load.object())) {
        fail(load, true);
      } else if (loads.contains(load)) {
        link.start(load, () -> succeed(load));
      }
    }

    private void succeed(Load load) {
      if (loads.remove(load)) {
        sim.tally.loadedBytes += load.object().length();
        memory.loaded(load.object());
        disk.add(load.object());
        keeper.loaded(load);
      }
    }

    private void fail(Load load, boolean lost) {
      if (loads.remove(load)) {
        link.stop(load);
        memory.gone(load.object());
        keeper.loadFailed(load, lost, "simulated");
      }
    }

    @Override
    public void cancel(Load load) {
      after(sim.dice.between(0, 5), () -> fail(load, false));
    }

    @Override
    public void free(StoredObject object, boolean keepFile) {
      memory.freeing(object, keepFile);
      after(
          sim.dice.between(0, 3),
          () -> {
            if (sim.dice.chance(failingFrees)) {
              sim.tally.failedFrees++;
              keeper.freeFailed(object);
            } else {
              memory.gone(object);
              disk.remove(object);
              keeper.freed(object);
            }
          });
    }

    @Override
    public void delete(StoredObject object) {
      memory.deleted(object);
    }

    @Override
    public long park(ParkedSlice slice, View opened) {
      memory.parked(slice, opened);
      return opened.pieces().size();
    }

    @Override
    public void parkTails(TailsToPark<View> job) {
      memory.reading(job.base(), 1);
      after(
          sim.dice.between(0, 20),
          () -> {
            var built = new ArrayList<TailsToPark.Built>();
            for (ParkedSlice slice : job.slices()) {
              View view = bufferOn(job.base()).built(job.entriesOf(slice));
              view.tail().getLast().content().objects().forEach(memory::filed);
              built.add(new TailsToPark.Built(slice, view.tail(), park(slice, view)));
            }
            memory.reading(job.base(), -1);
            keeper.tailsParked(job, built);
          });
    }

    @Override
    public void unpark(ParkedSlice slice) {
      memory.unparked(slice);
    }

    @Override
    public void lease(String node, Lease lease, Runnable taken) {
      SimNode to = sim.node(node);
      long asker = incarnation();
      Runnable take =
          () -> {
            to.keeper().lease(lease);
            sim.network.send(to, SimNode.this, () -> handleIn(asker, taken));
          };
      sim.network.send(SimNode.this, to, () -> to.handle(take));
    }

    @Override
    public void open(PinnedSnapshot<View> slice) {
      List<TailEntry> entries = slice.entries();
      long partBytes = TailSpan.partBytes(info.budgetBytes());
      // It joins all into one part for as long as they make a small one.
      boolean joins = !slice.isCramped() && WriteLog.of(entries).heapBytes() <= partBytes;
      List<Piece> kept = joins ? List.of() : reusable(slice, entries);
      List<TailEntry> fresh =
          entries.stream()
              .filter(
                  entry ->
                      kept.stream()
                          .noneMatch(part -> sim.engine.changesOf(part).contains(entry.change())))
              .toList();
      if (fresh.isEmpty()) {
        open(slice, kept);
      } else {
        post(() -> build(slice, kept, fresh, partBytes));
      }
    }

    private SimBuffer bufferOn(PinnedSnapshot<View> slice) {
      return new SimBuffer(sim.engine, slice.spec(), slice.id().shards(), slice.opened());
    }

    @Override
    public void append(Append<View> append) {
      PinnedSnapshot<View> slice = append.slice();
      View view =
          Objects.requireNonNullElseGet(
              append.buffer(), () -> slice.opened().with(bufferOn(slice)));
      memory.reading(slice, 1);
      boolean aside = append.buffer() == null || (busy > 0 && sim.dice.chance(busy));
      after(
          aside ? sim.dice.between(0, 3) : 0,
          () -> {
            memory.reading(slice, -1);
            append.entries().forEach(Objects.requireNonNull(view.buffer())::append);
            if (sim.dice.chance(failingOpens)) {
              keeper.appendFailed(append, "simulated");
            } else {
              keeper.appended(append, view);
            }
          });
    }

    /** The model counts no rows. */
    @Override
    public SliceRows count(SliceAt<View> buffered) {
      return new SliceRows(buffered.slice().id(), List.of(), IgnoredLines.NONE);
    }

    private List<Piece> reusable(PinnedSnapshot<View> slice, List<TailEntry> entries) {
      var left = new HashSet<>(entries.stream().map(TailEntry::change).toList());
      var kept = new ArrayList<Piece>();
      View earlier = keeper.predecessor(slice);
      for (Piece part : earlier == null ? List.<Piece>of() : earlier.tail()) {
        if (left.containsAll(sim.engine.changesOf(part))) {
          left.removeAll(sim.engine.changesOf(part));
          kept.add(part);
        }
      }
      return kept;
    }

    private void build(
        PinnedSnapshot<View> slice, List<Piece> kept, List<TailEntry> fresh, long partBytes) {
      if (fresh.isEmpty()) {
        open(slice, kept);
        return;
      }
      List<TailEntry> first = TailEntry.firstOf(fresh, partBytes);
      Piece part = sim.engine.tailPart(slice.spec(), first);
      if (keeper.tryCharge(part.content().charge())) {
        part.content().objects().forEach(memory::loading);
        part.content().objects().forEach(memory::loaded);
        keeper.built(slice, part);
        build(
            slice,
            Stream.concat(kept.stream(), Stream.of(part)).toList(),
            fresh.subList(first.size(), fresh.size()),
            partBytes);
      } else {
        keeper.openFailed(slice, null, "no room for its tail");
      }
    }

    /**
     * The real engine takes an earlier view's marks as true, where the model works them out anew.
     */
    private void requireSameHistory(PinnedSnapshot<View> slice, @Nullable View earlier) {
      CollectionSpec spec = slice.spec();
      if (earlier != null
          && earlier.history() != spec.history()
          && (spec.hasLost(earlier.newestSeal())
              || Breaks.lastLoss(sim.log.catalog, spec) > earlier.history())) {
        throw new AssertionError(name + " builds " + slice.id() + " on a view of another history");
      }
    }

    private void open(PinnedSnapshot<View> slice, List<Piece> built) {
      memory.opening(slice, Piece.objectsOf(built));
      requireSameHistory(slice, keeper.predecessor(slice));
      View view =
          sim.engine.open(slice.spec().shards(), slice.pieces(), built).in(slice.spec().history());
      long micros = slowness * sim.costs.openMicros(view, keeper.predecessor(slice));
      sim.tally.openMicros += micros;
      long[] threads = lanes[slice.newRows() <= SMALL_OPEN_ROWS ? 0 : 1];
      Arrays.sort(threads);
      threads[0] = Math.max(threads[0], 1_000 * sim.clock.nowMs()) + micros;
      after(
          threads[0] / 1_000 - sim.clock.nowMs() + sim.dice.between(0, 3),
          () -> {
            if (sim.dice.chance(failingOpens)) {
              memory.closed(slice);
              keeper.openFailed(slice, null, "simulated");
            } else {
              sim.barrier.opened(name, slice);
              keeper.opened(slice, new Opened<>(view, view.waste(), List.of(), built));
            }
          });
    }

    @Override
    public void close(PinnedSnapshot<View> slice) {
      memory.closed(slice);
      if (!keptForPins.remove(slice)) {
        sim.barrier.closed(name, slice);
      }
    }

    @Override
    public boolean parksAtOnce() {
      return busy > 0 && sim.dice.chance(busy);
    }

    /** No route may count on it any more. */
    @Override
    public void keep(PinnedSnapshot<View> slice) {
      keptForPins.add(slice);
      sim.barrier.closed(name, slice);
    }

    @Override
    public void restore(StoredObject object) {
      if (memory.loaded().contains(object)) {
        after(sim.store.firstByteMs(), () -> sim.store.restore(object));
      }
    }

    @Override
    public void post(Runnable event) {
      after(0, event);
    }

    @Override
    public void confirm(Call.Confirm call, Consumer<Call.Confirmed> reply) {
      callOnce(call, reply, _ -> {});
    }

    @Override
    public void wake(
        Call.Wake call,
        long deadlineMs,
        Consumer<Call.Woken> reply,
        Consumer<TidemarkException> refusal) {
      call(call, reply, refusal);
    }

    @Override
    public void used(Call.WakeUsed call) {
      callOnce(call, _ -> {}, _ -> {});
    }

    @Override
    public long nowMs() {
      return SimNode.this.nowMs();
    }

    @Override
    public int backlog(String collection) {
      return Math.min(cores.backlog(), SimCores.IN_THE_POOL);
    }
  }
}
