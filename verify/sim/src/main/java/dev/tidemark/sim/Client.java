package dev.tidemark.sim;

import dev.tidemark.core.catalog.collection.CollectionState;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.TidemarkException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The writers and the operator. */
final class Client extends Peer {
  static final String TEXT = "title";

  private static final long LOAD_RETRY_MS = 200;

  /** One batch, and what has become of it. */
  static final class Write {
    long change;
    @Nullable TidemarkException refusal;

    boolean ended() {
      return change != 0 || refusal != null;
    }
  }

  private record Described(BuildRules rules, long atMs) {}

  private final Map<String, Described> described = new HashMap<>();
  private int unfinished;

  /** Whether small writes go to the tail, as they do from a node. Otherwise all are seals. */
  boolean appends;

  Client(Simulation sim) {
    super(sim, "client");
  }

  static CollectionSpec spec(String name, int shards, int copies) {
    return new CollectionSpec(
        name,
        0,
        shards,
        copies,
        List.of(Field.of(TEXT, FieldType.TEXT)),
        Map.of(TEXT, new IndexSettings.Text("standard")));
  }

  @Override
  void advance() {}

  /** Whether every call has been answered. */
  boolean idle() {
    return unfinished == 0;
  }

  @Override
  <R> void call(Call<R> call, Consumer<R> reply, Consumer<TidemarkException> refusal) {
    unfinished++;
    super.call(call, reply.andThen(_ -> unfinished--), refusal.andThen(_ -> unfinished--));
  }

  /** Makes a call, whatever comes of it. */
  void order(Call<?> call) {
    sim.trace(name, () -> "orders " + call);
    call(call, _ -> {}, _ -> {});
  }

  /** Model rows for {@code ids}, each standing for real rows that take {@code bytes} together. */
  List<Row> rows(IntStream ids, long bytes, boolean delete) {
    long write = sim.nextId();
    int count = (int) Math.max(1, bytes / Row.BYTES);
    Row.Kind kind = delete ? Row.Kind.DELETE : Row.Kind.PUT;
    return ids.mapToObj(id -> Row.written(id, count, kind, write, 0)).toList();
  }

  /** Seals a batch and submits it, again and again until it is saved or refused. */
  Write write(String collection, List<Row> rows) {
    var write = new Write();
    sim.history.offered(rows);
    Described known = described.get(collection);
    if (known != null && nowMs() - known.atMs < 10_000) {
      submit(write, known.rules, rows);
    } else {
      call(
          new Call.Describe(collection),
          rules -> {
            described.put(collection, new Described(rules, nowMs()));
            submit(write, rules, rows);
          },
          why -> write.refusal = why);
    }
    return write;
  }

  /** Offers a batch until there is room for it, as an import does while moves make some. */
  void load(String collection, Supplier<List<Row>> rows) {
    List<Row> batch = rows.get();
    if (batch.isEmpty()) {
      return;
    }
    Write write = write(collection, batch);
    unfinished++;
    sim.clock.repeat(
        () -> LOAD_RETRY_MS,
        () -> {
          if (write.ended()) {
            unfinished--;
            if (write.refusal != null && write.refusal.code() == ErrorCode.NO_ROOM) {
              load(collection, rows);
            }
          }
          return !write.ended();
        });
  }

  /** A batch that was built for index settings that have since changed is built again. */
  private void rebuildIfRedefined(
      Write write, CollectionSpec old, List<Row> rows, TidemarkException why) {
    call(
        new Call.Describe(old.name()),
        rules -> {
          if (rules.spec().id() == old.id() && !rules.spec().equals(old)) {
            submit(write, rules, rows);
          } else {
            refuse(write, why);
          }
        },
        _ -> refuse(write, why));
  }

  private void refuse(Write write, TidemarkException why) {
    sim.tally.refusedWrites++;
    write.refusal = why;
  }

  /** As a node's {@code RevisedDeletes}, which searches for them. */
  private boolean findsRows(String collection, List<Row> rows) {
    CollectionState state = sim.log.catalog.collection(collection).orElse(null);
    if (state == null || !rows.stream().allMatch(Row::isTombstone)) {
      return false;
    }
    Set<Integer> live =
        sim.engine.byId(state.spec().shards(), state.current().pieces()).stream()
            .flatMap(writes -> Stream.ofNullable(writes.outcome()))
            .filter(row -> !row.delete())
            .map(Row::id)
            .collect(Collectors.toSet());
    return rows.stream().map(Row::id).allMatch(live::contains);
  }

  private void submit(Write write, BuildRules rules, List<Row> rows) {
    if (!appends || !SimLines.isSmall(rows)) {
      submit(write, rules, rows, false);
      return;
    }
    CollectionSpec spec = rules.spec();
    long id = rows.getFirst().write();
    call(
        Call.Append.of(
            spec, new Call.Write("write-" + id, id, null), SimLines.of(rows, spec.shards())),
        saved -> saved(write, id, saved),
        why -> {
          if (why.code() == ErrorCode.LOG_FULL) {
            submit(write, rules, rows, false);
          } else {
            described.remove(spec.name());
            rebuildIfRedefined(write, spec, rows, why);
          }
        });
  }

  private void saved(Write write, long id, Call.Saved saved) {
    sim.history.acknowledged(id, saved.change());
    write.change = saved.change();
  }

  private void submit(Write write, BuildRules rules, List<Row> rows, boolean found) {
    CollectionSpec spec = rules.spec();
    long id = rows.getFirst().write();
    Change seal = sim.engine.seal(rules, rows);
    sim.store.upload(seal);
    unfinished++;
    after(
        sim.store.firstByteMs(),
        () -> {
          unfinished--;
          call(
              Call.Submit.of(
                  spec,
                  List.of(new Call.Write("write-" + id, id, null, null, null, found)),
                  seal,
                  false),
              saved -> saved(write, id, saved),
              why -> {
                described.remove(spec.name());
                if (why.code() == ErrorCode.CONFLICT) {
                  rebuildIfRedefined(write, spec, rows, why);
                } else if ((why.code() == ErrorCode.NO_ROOM || why.code() == ErrorCode.OVER_QUOTA)
                    && !found
                    && findsRows(spec.name(), rows)) {
                  submit(write, rules, rows, true);
                } else {
                  refuse(write, why);
                }
              });
        });
  }
}
