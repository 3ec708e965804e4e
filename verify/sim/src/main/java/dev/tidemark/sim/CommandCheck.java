package dev.tidemark.sim;

import dev.tidemark.core.catalog.CatalogRecord;
import dev.tidemark.core.catalog.calls.CallRules;
import dev.tidemark.model.Change;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Checks that calls take effect in an order that their callers could have seen. A call takes effect
 * at most once. One that its caller has given up on may still take effect, but not after a call
 * that began later and that it would undo.
 */
final class CommandCheck {
  /** What a call does to its collection. */
  enum Kind {
    CREATE,
    DROP,
    SETTINGS,
    WRITE;

    boolean wouldUndo(Kind later) {
      return later == CREATE
          || later == DROP
          || (later == SETTINGS && (this == SETTINGS || this == CREATE));
    }
  }

  /** One call, as its caller sees it. */
  static final class Command {
    final String key;
    final String collection;
    final Kind kind;
    final long began;
    long ended = Long.MAX_VALUE;
    boolean tookEffect;

    /** Whether its caller has given it up, and has been told that it is fenced. */
    boolean fenced;

    private Command(String key, String collection, Kind kind, long began) {
      this.key = key;
      this.collection = collection;
      this.kind = kind;
      this.began = began;
    }

    @Override
    public String toString() {
      return kind + " " + key + " of " + collection;
    }
  }

  private record Effect(Command command, Kind kind) {}

  private final Simulation sim;
  private final Map<Long, Command> byReceipt = new HashMap<>();
  private final Map<Long, Command> byWrite = new HashMap<>();
  private final List<Effect> definitions = new ArrayList<>();
  private boolean justCreated;

  /** How many calls have taken effect. */
  int effects;

  CommandCheck(Simulation sim) {
    this.sim = sim;
  }

  /** A call that changes a definition begins. */
  Command begin(String collection, Kind kind) {
    long id = sim.nextId();
    var command = new Command("call-" + id, collection, kind, id);
    byReceipt.put(CallRules.keyOf(collection, command.key), command);
    return command;
  }

  Command beginWrite(String collection, long write) {
    return beginWrite(collection, write, "write-" + write);
  }

  Command beginWrite(String collection, long write, String key) {
    var command = new Command(key, collection, Kind.WRITE, sim.nextId());
    byWrite.put(write, command);
    return command;
  }

  boolean isFromClient(long write) {
    return byWrite.containsKey(write);
  }

  /** It has been answered, or its caller has hung up. */
  void end(Command command) {
    command.ended = Math.min(command.ended, sim.nextId());
  }

  void committed(CatalogRecord record) {
    if (record instanceof CatalogRecord.Created) {
      justCreated = !byReceipt.isEmpty();
    } else if (record instanceof CatalogRecord.Called called
        && byReceipt.containsKey(called.key())) {
      Command command = Objects.requireNonNull(byReceipt.get(called.key()));
      if (command.tookEffect) {
        throw new Violation(Violation.Kind.LATE_CALL, command + " took effect twice");
      }
      // To create a collection that exists only sets its copies.
      Kind kind = command.kind == Kind.CREATE && !justCreated ? Kind.SETTINGS : command.kind;
      justCreated = false;
      takeEffect(command);
      definitions.add(new Effect(command, kind));
    } else if (record instanceof CatalogRecord.Appended appended) {
      Stream.ofNullable(byWrite.get(SimLines.rows(appended.lines(), 0).getFirst().write()))
          .forEach(this::takeEffect);
    } else if (!byWrite.isEmpty()
        && record instanceof CatalogRecord.Saved saved
        && saved.change() instanceof Change.Seal seal) {
      seal.segments().stream()
          .flatMap(content -> sim.engine.rows(content).stream())
          .map(Row::write)
          .distinct()
          .flatMap(write -> Stream.ofNullable(byWrite.get(write)))
          .forEach(this::takeEffect);
    }
  }

  private void takeEffect(Command command) {
    if (command.fenced) {
      throw new Violation(Violation.Kind.LATE_CALL, command + " took effect after its fence");
    }
    for (Effect later : definitions) {
      if (later.command().collection.equals(command.collection)
          && later.command().began > command.ended
          && command.kind.wouldUndo(later.kind())) {
        throw new Violation(
            Violation.Kind.LATE_CALL, command + " took effect after the later " + later.command());
      }
    }
    command.tookEffect = true;
    effects++;
  }
}
