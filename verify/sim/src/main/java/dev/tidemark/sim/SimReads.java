package dev.tidemark.sim;

import dev.tidemark.core.entry.Answer;
import dev.tidemark.core.entry.Part;
import dev.tidemark.core.entry.Read;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Outcome;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.Piece;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.State;
import dev.tidemark.sim.reference.Action;
import dev.tidemark.sim.reference.Reply;
import dev.tidemark.sim.reference.Schema;
import dev.tidemark.sim.reference.Table;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One attempt at a trial's read: the status, and then the rows of the pieces that nodes read. */
record SimReads(Simulation sim, String name, SimPipeline pipeline) {
  /** A search whose entry crashes never ends. */
  private static final long SEARCH_LIMIT_MS = 12_000;

  /** A model row has no values, only a number that follows from all its writes and their order. */
  static Map<String, String> shown(String id, Table.Row row) {
    if (row.values().containsKey(Schema.FILE)) {
      return row.values();
    }
    Row outcome = null;
    for (long write : row.writes()) {
      Row.Kind kind = outcome == null ? Row.Kind.PUT : Row.Kind.PATCH;
      outcome = Row.written(SimPipeline.number(id), 1, kind, write, 0).after(outcome);
    }
    return valuesOf(Objects.requireNonNull(outcome));
  }

  private static Map<String, String> valuesOf(Row row) {
    return Map.of("from", String.valueOf(row.write()));
  }

  /** The status is what says 404, since a simulated node does not ask where a collection is. */
  void read(Action.Read read, Outcome<Reply> outcome) {
    sim.client.call(
        new Call.Status(name),
        status -> {
          if (read == Action.Read.READ_SERVED) {
            search(0, answer -> replyOf(answer, null), outcome);
          } else if (read == Action.Read.READ_SETTLED && status.state() == State.ASLEEP) {
            var again =
                new Outcome<Reply>(
                    _ -> outcome.refused().accept(notYet("it has only just woken")),
                    outcome.refused());
            await(0, again);
          } else if (read == Action.Read.READ_SETTLED && status.state() != State.SETTLED) {
            outcome.refused().accept(notYet("it has not settled: " + status.waits()));
          } else {
            search(status.saved(), answer -> replyOf(answer, status), outcome);
          }
        },
        outcome.refused());
  }

  void await(long change, Outcome<Reply> outcome) {
    search(change, _ -> Reply.done(0), outcome);
  }

  private void search(
      long minChange, Function<Answer<SimSearch.Found>, Reply> reply, Outcome<Reply> outcome) {
    var ended = new AtomicBoolean();
    var search =
        new SimSearch(
            sim, sim.dice.pick(sim.nodes), name, new Read.Current(null, minChange, false));
    search.then =
        answer -> {
          if (!ended.getAndSet(true)) {
            outcome.done().accept(reply.apply(answer));
          }
        };
    Consumer<TidemarkException> refuse =
        why -> {
          if (!ended.getAndSet(true)) {
            outcome.refused().accept(why);
          }
        };
    search.otherwise = refuse;
    search.start();
    long limitMs = search.entry.up() ? SEARCH_LIMIT_MS : 1;
    sim.clock.after(limitMs, () -> refuse.accept(notYet("no answer came")));
  }

  private static TidemarkException notYet(String why) {
    return new TidemarkException(ErrorCode.UNAVAILABLE, why);
  }

  private Reply replyOf(Answer<SimSearch.Found> answer, @Nullable CollectionStatus status) {
    int shards = answer.spec().shards();
    boolean opaque = answer.spec().opaque();
    var rows = new TreeMap<String, Map<String, String>>();
    for (Part<SimSearch.Found> part : answer.parts()) {
      List<Piece> pieces =
          Stream.concat(part.found().pieces().stream(), part.found().tail().stream()).toList();
      for (IdWrites writes : sim.engine.byId(shards, pieces)) {
        Row row = writes.outcome();
        if (row != null && !row.delete() && part.views().shards().contains(row.shard(shards))) {
          rows.put(SimPipeline.id(row.id()), opaque ? fileOf(row, pieces) : valuesOf(row));
        }
      }
    }
    boolean describes =
        status != null
            && status.saved() == answer.through()
            && status.current().through() == answer.through();
    return new Reply.Answer(
        answer.version(),
        answer.through(),
        rows,
        null,
        status != null && describes ? statusOf(status, answer.version(), opaque) : null);
  }

  private Map<String, String> fileOf(Row row, List<Piece> pieces) {
    var values = new TreeMap<String, String>();
    for (Piece piece : pieces) {
      if (sim.engine.rows(piece.content()).stream().anyMatch(each -> each.id() == row.id())) {
        values.merge(Schema.FILE, "" + pipeline.nameOf(piece.content().rows()), String::concat);
        piece.content().indexes().stream()
            .map(index -> pipeline.nameOf(index.object()))
            .filter(Objects::nonNull)
            .forEach(index -> values.put(Schema.INDEX, index));
      }
    }
    return values;
  }

  private static Reply.Status statusOf(CollectionStatus status, long version, boolean opaque) {
    var fields = new TreeMap<String, String>();
    var analyzers = new TreeMap<String, String>();
    if (!opaque) {
      status.fields().forEach(f -> fields.put(f.name(), f.type().name().toLowerCase(Locale.ROOT)));
      status.indexes().forEach((f, its) -> analyzers.put(f, ((IndexSettings.Text) its).analyzer()));
    }
    return new Reply.Status(
        status.state() == State.SETTLED && status.current().version() == version,
        status.shards(),
        status.copies(),
        fields,
        analyzers,
        status.sources());
  }
}
