package dev.tidemark.sim;

import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Caller;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.entry.ShardRequest;
import dev.tidemark.core.entry.WaitingSearches;
import dev.tidemark.core.keeper.PinnedSnapshot;
import dev.tidemark.core.keeper.SliceAt;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.SliceId;
import dev.tidemark.core.protocol.Timing;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.model.Piece;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.sim.SimEngine.View;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** One search of every shard, from its client through the entry to the nodes and back. */
final class SimSearch implements Caller<SimSearch.Found> {
  /** What a node read: the digest of the live rows, and the pieces that they came from. */
  record Found(long digest, List<Piece> pieces, List<Piece> tail) {}

  private final Simulation sim;
  final String collection;
  final Read read;

  /** The oldest version that promise 3 lets it see. */
  final long floor;

  /** How long the entry takes to send each ask, and how long a node reads. */
  long sendMs;

  long readMs = 1;

  /** The CPU time that it adds to its collection's heat on each node. */
  long micros = 100;

  /** With this it takes its nodes' cores instead, and may have to wait for them. */
  SimCores.@Nullable Price price;

  Consumer<Answer<Found>> then = _ -> {};

  /** Judges a refusal, in place of the rule that it must be retryable. */
  @Nullable Consumer<TidemarkException> otherwise;

  SimNode entry;
  @Nullable Answer<Found> answer;
  @Nullable TidemarkException refusal;
  private int forwards;
  private boolean located;

  /** Tells the node at which it waited for a wake that it has ended. */
  private Runnable release = () -> {};

  private List<String> untried = List.of();

  SimSearch(Simulation sim, SimNode entry, String collection, Read read) {
    this.sim = sim;
    this.entry = entry;
    this.collection = collection;
    this.read = read;
    floor =
        switch (read) {
          case Read.Current current ->
              Objects.requireNonNullElse(current.minVersion(), sim.history.newestSeen(collection));
          case Read.NextPage page -> page.version();
        };
  }

  SimSearch start() {
    SimNode at = entry;
    Runnable search =
        () -> at.entry().search(collection, read, Timing.MAX_DEADLINE_MS, this, at.nowMs());
    at.handle(() -> inTurn(at, SimCores.Price::call, search, this::refuse));
    return this;
  }

  /** Runs {@code work} once the node has a core for it, and has paid for taking it in. */
  private void inTurn(
      SimNode node,
      ToLongFunction<SimCores.Price> intake,
      Runnable work,
      Consumer<TidemarkException> refuse) {
    if (price == null) {
      work.run();
      return;
    }
    long cost = intake.applyAsLong(price);
    Runnable start =
        () -> {
          var _ = node.cores().use(cost);
          work.run();
        };
    if (!node.cores().offer(collection, cost + price.engine(), start)) {
      refuse.accept(new TidemarkException(ErrorCode.OVERLOADED, "too many wait on " + node));
    }
  }

  boolean ended() {
    return answer != null || refusal != null;
  }

  @Override
  public ShardSet prepare(CollectionSpec spec) {
    return spec.allShards();
  }

  @Override
  public void send(ShardRequest<Found> ask) {
    SimNode to = sim.node(ask.node());
    long life = entry.incarnation();
    Consumer<Runnable> back =
        reply -> sim.network.send(to, entry, () -> entry.handleIn(life, reply));
    if (price != null && to.name.equals(entry.name)) {
      serveOnceOpen(to, ask, reply -> to.after(0, reply));
      return;
    } else if (price != null) {
      var _ = entry.cores().use(price.message());
    }
    Consumer<TidemarkException> refuse = why -> back.accept(() -> ask.failed(why));
    Runnable arrival =
        () -> {
          if (to.up()) {
            Runnable serve = () -> serveOnceOpen(to, ask, back);
            to.handle(() -> inTurn(to, SimCores.Price::message, serve, refuse));
          } else {
            refuse.accept(new TidemarkException(ErrorCode.UNAVAILABLE, to + " is down"));
          }
        };
    entry.after(sendMs, () -> sim.network.send(entry, to, arrival));
  }

  /** A follower may be a moment short of a length of the tail. */
  private void serveOnceOpen(SimNode node, ShardRequest<Found> ask, Consumer<Runnable> back) {
    Runnable serve = () -> serve(node, ask, back);
    if (ask.length() == 0
        || !node.keeper().awaitOpen(collection, ask.views(), ask.length(), serve)) {
      serve.run();
    }
  }

  private void serve(SimNode node, ShardRequest<Found> ask, Consumer<Runnable> back) {
    var parts = new TreeMap<Integer, Part<Found>>();
    Consumer<TidemarkException> refuse = why -> back.accept(() -> ask.failed(why));
    for (SliceId views : ask.views()) {
      Consumer<Part<Found>> found =
          part -> {
            parts.put(ask.views().indexOf(views), part);
            if (parts.size() == ask.views().size()) {
              int backlog = node.cores().backlog();
              back.accept(() -> ask.answered(List.copyOf(parts.values()), backlog));
            }
          };
      try {
        read(
            node,
            node.keeper().acquire(collection, List.of(views), ask.length(), ask.lease()).getFirst(),
            views,
            found);
      } catch (TidemarkException notHeld) {
        if (ask.lease() == null) {
          refuse.accept(notHeld);
          return;
        }
        var page = new SimPage(node, views.shards(), readMs, found, refuse);
        node.keeper().readParked(ask.lease(), views, Timing.MAX_DEADLINE_MS, page);
      }
    }
  }

  private void read(SimNode node, SliceAt<View> held, SliceId views, Consumer<Part<Found>> then) {
    PinnedSnapshot<View> slice = held.slice();
    node.memory().reading(slice, 1);
    long engine =
        price == null ? 0 : price.engine() * views.shards().size() / slice.spec().shards();
    long spent = price == null ? micros : engine + price.message();
    node.after(
        price == null ? readMs : node.cores().use(engine),
        () -> {
          View view = held.opened().at(held.length());
          var found = new Found(view.digest(views.shards()), slice.pieces(), view.tail());
          Part<Found> part = slice.part(node.name, views.shards(), found);
          slice.spent(spent);
          node.memory().reading(slice, -1);
          slice.release();
          then.accept(part);
        });
  }

  /**
   * The entry turns an exception from here into a refusal, so the checks run as their own event.
   */
  @Override
  public void answer(Answer<Found> given) {
    sim.clock.after(
        0,
        () -> {
          checkEndsOnce();
          answer = given;
          if (!sim.restored) {
            sim.history.answered(this, given);
          }
          sim.tally.answers++;
          then.accept(given);
        });
  }

  @Override
  public void refuse(TidemarkException why) {
    sim.clock.after(
        0,
        () -> {
          checkEndsOnce();
          refusal = why;
          sim.trace(
              entry.name, () -> "refuses a search of " + collection + ": " + why.getMessage());
          sim.tally.refusals++;
          boolean gone = why.code() == ErrorCode.NOT_FOUND && sim.history.mayBeAbsent(collection);
          boolean expired = why.code() == ErrorCode.CURSOR_EXPIRED && read instanceof Read.NextPage;
          if (otherwise != null) {
            otherwise.accept(why);
          } else if (!why.code().retryable() && !gone && !expired) {
            throw why;
          }
        });
  }

  /**
   * As on a real node, up to four entries that the first node knows are tried in turn, and then
   * those that the leader knows.
   */
  @Override
  public void forward() {
    if (forwards++ == 0) {
      untried = entry.keeper().directory().entries(collection);
    }
    untried = untried.stream().filter(id -> !id.equals(entry.name) && sim.node(id).up()).toList();
    if ((untried.isEmpty() || forwards > 4) && !located && maySleep()) {
      awaitWake();
    } else if (untried.isEmpty() && !located) {
      located = true;
      entry.call(
          new Call.Locate(collection),
          found -> {
            untried = found.entries().stream().map(NodeInfo::id).toList();
            forward();
          },
          this::refuse);
    } else if (untried.isEmpty() || forwards > 4) {
      refuse(new TidemarkException(ErrorCode.UNAVAILABLE, "no entry was found"));
    } else {
      entry = sim.node(sim.dice.pick(untried));
      sim.clock.after(1, this::start);
    }
  }

  private boolean maySleep() {
    return sim.log
        .catalog
        .collection(DraftName.owner(collection))
        .filter(it -> it.spec().residency() != null)
        .isPresent();
  }

  private void awaitWake() {
    located = true;
    forwards = 1;
    SimNode at = entry;
    long life = at.incarnation();
    at.waiting()
        .add(
            collection,
            new WaitingSearches.Waiter(
                at.nowMs() + Timing.MAX_DEADLINE_MS,
                (woken, ended) -> {
                  release = () -> at.handleIn(life, ended);
                  untried = woken.admitting();
                  if (untried.contains(at.name)) {
                    sim.clock.after(1, this::start);
                  } else {
                    forward();
                  }
                },
                this::refuse));
  }

  private void checkEndsOnce() {
    release.run();
    if (ended()) {
      throw new Violation(Violation.Kind.PROTOCOL, "a search of " + collection + " ended twice");
    }
  }
}
