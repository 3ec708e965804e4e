package dev.tidemark.node;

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
import dev.tidemark.core.protocol.SliceRows;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.engine.InvalidObjectException;
import dev.tidemark.engine.OpenObject;
import dev.tidemark.engine.WriteBuffer;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.node.load.Engines;
import dev.tidemark.node.load.EventLog;
import dev.tidemark.node.load.Loader;
import dev.tidemark.node.load.ParkedSlices;
import dev.tidemark.node.load.PeerNodes;
import dev.tidemark.node.load.RefusedObjectException;
import dev.tidemark.node.load.View;
import dev.tidemark.node.relay.CellTokens;
import dev.tidemark.node.relay.TraceNotebook;
import dev.tidemark.store.LostObjectException;
import dev.tidemark.wire.ArchiveRelay;
import dev.tidemark.wire.CoordinatorLink;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.NodeEvent.Kind;
import dev.tidemark.wire.TraceNotes;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the view keeper: gives it its events, and carries out what it decides. */
final class KeeperShell implements ViewKeeper.Io<View>, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(KeeperShell.class);

  /** The link knows which coordinator leads, so the keeper need not tell them apart. */
  private static final String LEADER = "leader";

  /**
   * How long after catching up the cache keeps an earlier run's files, in case copies move back.
   */
  private static final long LEFTOVERS_MS = 60_000;

  private static final long NAMING_MS = 10_000;

  /** A fault hook: the share of appends that go to another thread, however short they are. */
  private static final String BUSY = "busy";

  /** Another: the share of pinned versions that go to the disk at once, as on a full node. */
  private static final String PARK_PINS = "park_pins";

  private final Wire wire;
  private final Engines engines;
  private final Loader loader;
  private final ParkedSlices parked;
  private final EventLog events;
  private final QueryRouter entry;
  private final ControlLoop control;
  private final Warmth warmth;
  final ViewKeeper<View> keeper;
  final CoordinatorLink link;
  final CellTokens tokens;
  final TraceNotebook traces = new TraceNotebook();

  /** The collections whose engine this node has told the catalog, or is telling it. */
  private final Set<Long> named = ConcurrentHashMap.newKeySet();

  private final long budgetBytes;
  private long entryTickMs;
  private long trimAtMs;

  KeeperShell(
      NodeConfig config,
      Wire wire,
      Loader loader,
      EventLog events,
      Engines engines,
      QueryRouter entry,
      long incarnation,
      ArchiveRelay.Store archive) {
    this.wire = wire;
    this.engines = engines;
    this.loader = loader;
    this.parked = loader.parkedSlices();
    this.events = events;
    this.entry = entry;
    this.budgetBytes = config.budgetBytes();
    this.warmth = Warmth.ofThisJvm(wire.nowMs());
    this.control = new ControlLoop(wire.linkLoop(), this::act, this::speak);
    var self =
        new NodeInfo(
            config.id(),
            "",
            "",
            config.machine(),
            config.zone(),
            config.budgetBytes(),
            config.cores(),
            engines.names());
    keeper = new ViewKeeper<>(self, config.pinDiskQuota(), incarnation, entry, this, wire.nowMs());
    tokens = new CellTokens(wire);
    link =
        new CoordinatorLink(wire, config.coordinators(), this::received, ArchiveRelay.to(archive));
  }

  void start(String address, String url) {
    keeper.listensAt(address, url);
    control.start();
  }

  /** A search could not be answered at once, and may have to be hedged or timed out. */
  void watchSearches() {
    control.hurry();
  }

  private void received(ToPeer message) {
    if (message instanceof ToPeer.Leading news) {
      tokens.heard(news);
    }
    long readAt = TraceNotes.nowMicros();
    control.offer(
        () -> {
          keeper.receive(LEADER, message);
          if (message instanceof ToPeer.Command command) {
            traces.obeyed(command, readAt);
          } else if (message instanceof ToPeer.Prefetch hint) {
            loader.prefetch(hint.objects(), wire.nowMs());
          }
        });
  }

  private void speak() {
    keeper.speak();
    loader.advance(budgetBytes - keeper.memory().residentBytes(), wire.nowMs());
  }

  private void act() {
    long nowMs = wire.nowMs();
    if (nowMs - entryTickMs >= QueryRouter.TICK_MS) {
      entryTickMs = nowMs;
      entry.advance(nowMs);
      keeper.setWarming(warmth.isWarming(nowMs));
    }
    if (entry.runningSearches() > 0) {
      control.hurry();
    }
    keeper.enginesFail(engines.troubles());
    keeper.act(nowMs);
    if (!keeper.caughtUp()) {
      trimAtMs = nowMs + LEFTOVERS_MS;
    } else if (nowMs >= trimAtMs) {
      trimAtMs = Long.MAX_VALUE;
      loader.evictLeftovers();
    }
  }

  @Override
  public void send(String coordinator, FromPeer message) {
    if (message instanceof FromPeer.Report report) {
      traces.takeFor(report).ifPresent(notes -> link.send(TraceNotes.TOPIC, notes));
    }
    link.send(message);
  }

  @Override
  public void load(Load load) {
    try {
      engines.of(load.spec());
    } catch (TidemarkException otherEngine) {
      post(() -> loadEnded(load, otherEngine));
      return;
    }
    loader.load(
        load,
        new PeerNodes(wire, keeper.directory(), load.spec().name(), load.object()),
        failure -> post(() -> loadEnded(load, failure)));
  }

  private void loadEnded(Load load, @Nullable Throwable failure) {
    if (failure == null) {
      keeper.loaded(load);
    } else if (failure instanceof RefusedObjectException) {
      keeper.loadRefused(load, String.valueOf(failure.getMessage()));
    } else {
      LOG.debug("Loading {} failed: {}", load.object().id(), failure.toString());
      boolean lost =
          failure instanceof LostObjectException || failure instanceof InvalidObjectException;
      keeper.loadFailed(load, lost, String.valueOf(failure.getMessage()));
    }
  }

  @Override
  public void probe(StoredObject object) {
    var _ = loader.isMissing(object).thenAccept(gone -> post(() -> keeper.probed(object, gone)));
  }

  @Override
  public void cancel(Load load) {
    loader.cancel(load);
  }

  @Override
  public void free(StoredObject object, boolean keepFile) {
    loader.free(
        object,
        keepFile,
        freed -> post(freed ? () -> keeper.freed(object) : () -> keeper.freeFailed(object)));
  }

  @Override
  public void expectAgain(StoredObject object) {
    loader.keepCached(object);
  }

  @Override
  public void delete(StoredObject object) {
    loader.unpin(object);
  }

  @Override
  public void keep(PinnedSnapshot<View> slice) {
    events.log(Kind.KEEP, slice);
  }

  @Override
  public boolean parksAtOnce() {
    return wire.faults().strikes(PARK_PINS);
  }

  @Override
  public long park(ParkedSlice slice, View opened) {
    return parked.park(slice, opened);
  }

  @Override
  public void parkTails(TailsToPark<View> job) {
    parked.parkTails(job, built -> post(() -> keeper.tailsParked(job, built)));
  }

  @Override
  public void unpark(ParkedSlice slice) {
    parked.unpark(slice);
  }

  @Override
  public void open(PinnedSnapshot<View> slice) {
    events.log(Kind.OPEN, slice);
    traces.opening(slice.spec().name(), slice.id());
    var patchBytes = new AtomicLong();
    var _ =
        CompletableFuture.completedFuture(slice.spec())
            .thenCompose(
                spec ->
                    engines
                        .of(spec)
                        .open(
                            slice,
                            keeper.predecessor(slice),
                            loader::get,
                            (piece, objects) -> keepPatched(slice, piece, objects, patchBytes)))
            .whenComplete(
                (opened, failure) ->
                    post(() -> openEnded(slice, opened, failure, patchBytes.get())));
  }

  @Override
  public void append(Append<View> append) {
    var _ =
        CompletableFuture.completedFuture(append.slice().spec())
            .thenCompose(spec -> engines.of(spec).append(append, !wire.faults().strikes(BUSY)))
            .whenComplete((buffer, failure) -> post(() -> appendEnded(append, buffer, failure)));
  }

  private void appendEnded(Append<View> append, View buffer, @Nullable Throwable failure) {
    if (failure == null) {
      keeper.appended(append, buffer);
    } else {
      PinnedSnapshot<View> slice = append.slice();
      LOG.error("Cannot apply small writes to {} of {}", slice.id(), slice.spec().name(), failure);
      keeper.appendFailed(append, "cannot apply its small writes: " + Failures.unwrap(failure));
    }
  }

  @Override
  public SliceRows count(SliceAt<View> at) {
    WriteBuffer buffer = ((View.Buffered) at.opened()).buffer();
    return new SliceRows(
        at.slice().id(), buffer.liveRowsAt(at.length()), buffer.ignoredAt(at.length()));
  }

  /** Charges a segment that an open has built, before it is kept. Any thread may call it. */
  private List<OpenObject> keepPatched(
      PinnedSnapshot<View> opening, Piece piece, List<byte[]> objects, AtomicLong inAll)
      throws IOException {
    long charge = piece.content().charge();
    inAll.addAndGet(charge);
    if (!keeper.tryCharge(charge)) {
      throw new TidemarkException(
          ErrorCode.NO_ROOM,
          "its budget has no room for the rows that it builds from small writes and patches");
    }
    try {
      List<OpenObject> open = loader.keepPatched(piece, objects);
      control.add(() -> keeper.built(opening, piece));
      return open;
    } catch (IOException | RuntimeException | Error e) {
      keeper.refund(charge);
      throw e;
    }
  }

  private void openEnded(
      PinnedSnapshot<View> slice,
      Opened<View> opened,
      @Nullable Throwable failure,
      long patchBytes) {
    if (failure == null) {
      keeper.opened(slice, opened);
      nameEngine(slice);
    } else {
      events.log(Kind.CLOSE, slice);
      Throwable cause = Failures.unwrap(failure);
      boolean full = cause instanceof TidemarkException why && why.code() == ErrorCode.NO_ROOM;
      String detail = String.valueOf(cause.getMessage());
      if (full) {
        LOG.info("Waiting for room to open {} of {}: {}", slice.id(), slice.spec().name(), detail);
      } else {
        LOG.error("Cannot open {} of {}", slice.id(), slice.spec().name(), failure);
      }
      if (cause instanceof RefusedObjectException refused) {
        keeper.openRefused(slice, refused.culprit(), detail);
      } else {
        keeper.openFailed(slice, null, detail, full ? patchBytes : 0);
      }
    }
  }

  /** Format 1 recorded no engine. One that has opened the collection's segments is the one. */
  private void nameEngine(PinnedSnapshot<View> slice) {
    CollectionSpec spec = slice.spec();
    if (spec.engine() == null && !slice.pieces().isEmpty() && named.add(spec.id())) {
      var _ =
          link.call(new Call.NameEngine(spec.name(), spec.id(), engines.inProcessName()), NAMING_MS)
              .whenComplete((_, _) -> named.remove(spec.id()));
    }
  }

  @Override
  public void close(PinnedSnapshot<View> slice) {
    events.log(Kind.CLOSE, slice);
    engines.of(slice.spec()).close(slice.opened());
  }

  @Override
  public void restore(StoredObject object) {
    loader.restore(object);
  }

  @Override
  public void post(Runnable event) {
    control.execute(event);
  }

  @Override
  public void close() {
    control.close();
    link.close();
  }
}
