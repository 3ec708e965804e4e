package dev.tidemark.bench.chaos.load;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.Json;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.bench.chaos.history.Ask;
import dev.tidemark.bench.chaos.history.Event;
import dev.tidemark.bench.conformance.Samples;
import dev.tidemark.bench.run.Clock;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;
import dev.tidemark.model.Piece;
import dev.tidemark.model.StoredObject;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Seals, compacts and swaps the files of an opaque collection. A batch is a segment of one number
 * for each of a few shards, so the sum that a search gives shows any that is missing or doubled.
 *
 * <p>If the engine hides older rows, each segment has its number twice in a new row, and takes it
 * once off one of its shard's few running totals. So the sum also shows an old row that comes back.
 */
final class Pipeline implements Producer {
  private static final Duration PATIENCE = Duration.ofSeconds(4);
  private static final int MAX_NUMBER = 1 << 16;
  private static final int TOTALS_PER_SHARD = 3;

  private final Front front;
  private final Watcher watcher;
  private final Shelf shelf;
  private final Samples samples;
  private final RandomGenerator dice;
  private final BooleanSupplier abandoned;
  private final Map<StoredObject, Map<String, Long>> numbers = new HashMap<>();
  private final Map<String, Long> totals = new HashMap<>();

  /** The segments that filling left, which compaction keeps it to. */
  private int segments;

  Pipeline(
      Front front, Shelf shelf, Samples samples, RandomGenerator dice, BooleanSupplier abandoned) {
    this.front = front;
    this.watcher = new Watcher(front);
    this.shelf = shelf;
    this.samples = samples;
    this.dice = dice;
    this.abandoned = abandoned;
  }

  @Override
  public synchronized void grow(int rows) {
    seal(1);
    segments++;
  }

  @Override
  public synchronized void step(Reader reader) {
    List<Piece> pieces = current();
    if (pieces.size() > Math.max(segments, shelf.shards)) {
      compact(pieces);
    } else if (dice.nextInt(4) == 0 && !pieces.isEmpty()) {
      Piece piece = pieces.get(dice.nextInt(pieces.size()));
      rules()
          .ifPresent(
              rules ->
                  segment(rules, piece.shards().first(), numbersOf(piece))
                      .indexes()
                      .forEach(index -> replace(rules, new Change.Swap(piece.id(), index))));
    } else {
      reader.readBack(shelf, Ask.SUM, seal(dice.nextInt(1, 3)), dice);
    }
    Clock.sleep(Duration.ofMillis(dice.nextInt(200)));
  }

  private long seal(int shards) {
    List<Integer> puts = dice.ints(1, MAX_NUMBER).distinct().limit(shards).boxed().toList();
    int batch = shelf.lastBatch.incrementAndGet();
    front
        .recorder()
        .record(new Event.Written(shelf.name, batch, front.recorder().nowUs(), puts, List.of()));
    ChangeRequest seal = null;
    while (!abandoned.getAsBoolean()) {
      seal = seal != null ? seal : rules().map(rules -> build(rules, puts)).orElse(null);
      if (seal != null) {
        Front.Reply reply = submit(seal);
        long change = reply.as(WriteResponse.class).map(WriteResponse::change).orElse(0L);
        front.recorder().record(new Event.Save(shelf.name, batch, false, reply.exchange(), change));
        if (change != 0) {
          return change;
        }
        if (reply.exchange().refusedAs("no_room")) {
          compact(current()); // Nobody else makes room in an opaque collection.
        }
      }
      Clock.sleep(Duration.ofMillis(dice.nextInt(500)));
    }
    return 0;
  }

  private ChangeRequest build(BuildRules rules, List<Integer> puts) {
    var built = new ArrayList<Content>();
    int shard = dice.nextInt(shelf.shards);
    for (int number : puts) {
      shard = (shard + 1) % shelf.shards;
      // Two segments of one seal have no order, so only the first of a shard may rewrite a row.
      built.add(segment(rules, shard, rowsAdding(number, shard, built.size() < shelf.shards)));
    }
    return new ChangeRequest(rules.spec().id(), new Change.Seal(built));
  }

  private Map<String, Long> rowsAdding(long number, int shard, boolean mayRewrite) {
    String id = "row-" + numbers.size();
    if (!samples.kind.hides() || !mayRewrite) {
      return Map.of(id, number);
    }
    String total = "total-" + shard + "-" + dice.nextInt(TOTALS_PER_SHARD);
    return Map.of(id, 2 * number, total, totals.merge(total, -number, Long::sum));
  }

  /** Joins two neighbours of one shard. It may first try two that are none, which must fail. */
  private void compact(List<Piece> pieces) {
    if (pieces.isEmpty()) {
      return;
    }
    var shards = pieces.get(dice.nextInt(pieces.size())).shards();
    List<Piece> ordered =
        pieces.stream()
            .filter(it -> it.shards().equals(shards))
            .sorted(Comparator.comparingLong(it -> it.segment().change()))
            .toList();
    int first = dice.nextInt(Math.max(1, ordered.size() - 1));
    if (first + 2 < ordered.size() && dice.nextInt(4) == 0) {
      join(List.of(ordered.get(first), ordered.get(first + 2)));
    }
    join(ordered.stream().skip(first).limit(2).toList());
  }

  private void join(List<Piece> inputs) {
    var shards = inputs.getFirst().shards();
    var joined = new HashMap<String, Long>();
    inputs.forEach(it -> joined.putAll(numbersOf(it)));
    List<Change.Input> named =
        inputs.stream().map(it -> new Change.Input(it.id(), shards)).toList();
    rules()
        .ifPresent(
            rules ->
                replace(
                    rules,
                    new Change.Compact(
                        named, List.of(segment(rules, shards.first(), joined)), false)));
  }

  /** It changes no sum, so its fate need not be known. An earlier one may have taken its inputs. */
  private void replace(BuildRules rules, Change change) {
    Front.Reply reply = submit(new ChangeRequest(rules.spec().id(), change));
    if (!reply.exchange().refusedAs("conflict")) {
      front
          .recorder()
          .record(new Event.Operation("a replacement in " + shelf.name, reply.exchange()));
    }
  }

  private Front.Reply submit(ChangeRequest change) {
    return front.send(
        "POST", front.anyNode(), shelf.path() + "/changes", Json.write(change), PATIENCE);
  }

  private Content segment(BuildRules rules, int shard, Map<String, Long> held) {
    Content content = samples.segment(rules, shard, held, dice.nextInt(MAX_NUMBER));
    numbers.put(content.rows(), held);
    return content;
  }

  private Map<String, Long> numbersOf(Piece piece) {
    return Objects.requireNonNull(numbers.get(piece.content().rows()));
  }

  private List<Piece> current() {
    return watcher.current(shelf.name).map(version -> version.pieces()).orElse(List.of());
  }

  private Optional<BuildRules> rules() {
    return front.get(shelf.path() + "/build-rules").as(BuildRules.class);
  }
}
