package dev.tidemark.coordinator;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.core.catalog.Catalog;
import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.RecordBatch;
import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.planner.Planner;
import dev.tidemark.core.planner.Responder;
import dev.tidemark.core.planner.state.Adviser;
import dev.tidemark.core.planner.state.PlannerSettings;
import dev.tidemark.core.protocol.Assignment;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.ReplicaReport;
import dev.tidemark.core.protocol.Route;
import dev.tidemark.core.protocol.Session;
import dev.tidemark.core.protocol.TailNews;
import dev.tidemark.core.protocol.TailProgress;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.ShardLines;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.Memory;
import dev.tidemark.wire.Codec;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * A take-over that goes nowhere: a planner on a private copy of the catalog, whose nodes do as they
 * are told and whose log forgets. A follower has otherwise never run the planner's code, and would
 * meet every collection in the interpreter just when all writes wait for it. See
 * journal/failure-at-peak.md.
 */
final class Rehearsal implements Planner.Io {
  private static final int TURNS = 15;

  /** Together enough that the optimising compiler takes up the path of a write. */
  static final int WRITES_EACH = 6;

  private static final int COLLECTIONS_WRITTEN = 1_000;

  private final Catalog catalog;
  private final Planner planner;
  private final Queue<Runnable> replies = new ArrayDeque<>();
  private final Map<String, Long> reports = new HashMap<>();

  private int written;
  private int saved;

  /** It takes {@code catalog} for its own. */
  Rehearsal(Catalog catalog, PlannerSettings settings) {
    this.catalog = catalog;
    // An upgraded cluster takes its first small writes just after it is finalized.
    if (catalog.level() < FeatureLevels.THIRD) {
      catalog.replay(new CatalogRecord.LevelRaised(FeatureLevels.THIRD));
    }
    planner = new Planner(catalog, settings, this, 0);
  }

  /** Returns how many writes it has saved. */
  int run(BooleanSupplier stop) {
    for (var node : catalog.nodes()) {
      planner.receive(
          node.info().id(),
          overWire(FromPeer.class, new FromPeer.Hello(node.info(), 1, Session.NONE, false)));
    }
    for (int turn = 1; turn <= TURNS && !stop.getAsBoolean(); turn++) {
      if (turn > TURNS / 3 && turn <= TURNS / 3 + WRITES_EACH) {
        catalog.collections().stream().limit(COLLECTIONS_WRITTEN).forEach(this::write);
      }
      planner.advance(turn * Timing.TICK_MS, false);
      for (int left = replies.size(); left > 0; left--) {
        replies.remove().run();
      }
    }
    return saved;
  }

  private void write(CollectionState state) {
    CollectionSpec spec = state.spec();
    var write = new Call.Write("rehearsal-" + ++written, 0, catalog.token());
    var append = Call.Append.of(spec, write, List.of(new ShardLines(0, new byte[1], 1, 0, 0, 0)));
    planner.call(
        (Call.Append) overWire(Call.class, append),
        new Responder<>() {
          @Override
          public void reply(Call.Saved value) {
            var _ = overWire(Call.Saved.class, value);
            saved++;
          }

          @Override
          public void refuse(TidemarkException refusal) {}
        });
  }

  @Override
  public void append(RecordBatch batch) {
    var _ = Format.encode(new LogEntry.Planned(batch));
    replies.add(planner::committed);
  }

  @Override
  public void confirm() {
    replies.add(planner::confirmed);
  }

  @Override
  public void consult(Adviser.Question question) {}

  @Override
  public void send(String node, ToPeer message) {
    var _ = Codec.of(ToPeer.class).toBytes(message);
    switch (message) {
      case ToPeer.Open open -> report(node, open.session(), -1, List.of());
      case ToPeer.Command it -> {
        report(node, it.session(), it.sequence(), it.assignments());
        List<TailProgress> tails = it.tails().stream().flatMap(Rehearsal::listed).toList();
        var report = new FromPeer.TailReport(it.session(), nextReport(node), it.sequence(), tails);
        replies.add(() -> planner.receive(node, report));
      }
      default -> {}
    }
  }

  private void report(String node, Session session, long applied, List<Assignment> told) {
    List<ReplicaReport> holdings = told.stream().map(Rehearsal::obeyed).toList();
    var report =
        new FromPeer.Report(
            session,
            nextReport(node),
            applied,
            Memory.NONE,
            holdings,
            List.of(),
            0,
            null,
            false,
            false);
    replies.add(() -> planner.receive(node, overWire(FromPeer.class, report)));
  }

  /** A codec is built when it is first used, which a follower has had no cause to do. */
  private static <T> T overWire(Class<T> type, T value) {
    Codec<T> codec = Codec.of(type);
    return codec.fromBytes(codec.toBytes(value));
  }

  private long nextReport(String node) {
    return reports.merge(node, 1L, Long::sum) - 1;
  }

  private static Stream<TailProgress> listed(TailNews news) {
    return news instanceof TailNews.Begin begin
        ? Stream.of(new TailProgress(news.collection(), begin.feed(), 0, 0, 0, false, List.of()))
        : Stream.empty();
  }

  private static ReplicaReport obeyed(Assignment told) {
    Route offer = told.offer();
    ReplicaReport.Pin pin =
        offer == null ? null : new ReplicaReport.Pin(offer.id(), offer.version());
    return new ReplicaReport(
        told.collection(),
        told.slices(),
        List.of(),
        List.of(),
        told.staged().stream().map(Assignment.Staged::change).toList(),
        0,
        0,
        0,
        0,
        List.of(),
        pin,
        pin == null ? List.of() : List.of(pin),
        List.of(),
        List.of(),
        0);
  }
}
