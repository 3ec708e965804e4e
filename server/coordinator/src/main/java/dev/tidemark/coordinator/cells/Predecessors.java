package dev.tidemark.coordinator.cells;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.wire.Addresses;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Method;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Gatherers;

/**
 * Finds out whether a cluster that is to be replaced can still acknowledge anything. Silence says
 * nothing, since one that is cut off goes on. A coordinator is out of the way only if its machine
 * refuses the connection, if another cluster's has its address, or if it has closed its {@link
 * CellFence} on request. One that starts later is no witness, and waits to be recognised.
 */
public final class Predecessors {
  private static final Method<Ask, Standing> ASK = Method.of(14, Ask.class, Standing.class);
  private static final int TIMEOUT_MS = 1_500;

  /** {@code by} is the group of the first cell that asks, if one does. */
  private record Ask(Coordinators old, Wish wish, long by) {}

  /** What is asked of a coordinator. */
  enum Wish {
    LOOK,
    FENCE,
    /** It is a first cell that a restore has replaced, and closes for good. */
    RETIRE
  }

  /** How a coordinator was found, from best to worst. */
  private enum Standing {
    GONE,
    FENCED,
    RUNNING,
    SILENT
  }

  private Predecessors() {}

  public static Handlers addTo(Handlers handlers, Supplier<Coordinators> own, CellFence fence) {
    return handlers.serveAnyCluster(
        ASK, (_, ask) -> CompletableFuture.completedFuture(answer(ask, own.get(), fence)));
  }

  private static Standing answer(Ask ask, Coordinators own, CellFence fence) {
    if (ask.old().group() != own.group()) {
      return Standing.GONE;
    }
    if (!obeys(fence.cells(), ask.by())) {
      return Standing.RUNNING;
    }
    if (ask.wish() == Wish.RETIRE) {
      fence.retire();
    }
    // A member that was put in while the cell was cut off is not asked, and may go on.
    return ask.wish() != Wish.LOOK
            && ask.old().addresses().containsAll(own.addresses())
            && fence.dismiss()
        ? Standing.FENCED
        : Standing.RUNNING;
  }

  /**
   * A later cell is fenced only by its own first cell. A trial copy has its addresses too, and one
   * that was replaced would forget its cells and then wait for none (FirstCellTest).
   */
  private static boolean obeys(Cells cells, long asker) {
    return cells.self().isFirst()
        || (cells.firstCoordinators().group() == asker && !cells.hasReplaced(asker));
  }

  /** Whether none of them runs. It blocks. */
  public static boolean areStopped(Wire wire, Coordinators old) {
    return worst(wire, new Ask(old, Wish.LOOK, Wire.NO_CLUSTER)) == Standing.GONE;
  }

  /** Whether one of them is seen to run. It blocks. */
  public static boolean anyAnswers(Wire wire, Coordinators old) {
    return findAll(wire, new Ask(old, Wish.LOOK, Wire.NO_CLUSTER)).contains(Standing.RUNNING);
  }

  /**
   * For the first cell's leader, before it makes the call: fences whom that would replace, and
   * tells the planner if that worked. It never fails, since the call itself gets the planner's
   * refusal.
   */
  public static CompletableFuture<Void> clearWayFor(
      Call.Replacing call, CellHeartbeat.Planner planner, Wire own) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            Call.Absence absence = Failures.await(planner.call(new Call.WhoIsReplaced(call)));
            try (var line =
                new Wire(FirstCell.lineId("first", own.cluster(), own.id()), 1, own.options())) {
              if (absence.groups().stream()
                  .allMatch(old -> fence(line, old, Wish.FENCE, own.cluster()))) {
                Failures.await(planner.call(new Call.ConfirmAbsence(absence)));
              }
            }
          } catch (TidemarkException _) {
            // Nothing is confirmed.
          }
        },
        Thread::startVirtualThread);
  }

  /** One that started meanwhile may have had a witness's word, so a second round must find none. */
  static boolean fence(Wire wire, Coordinators old, Wish wish, long by) {
    var ask = new Ask(old, wish, by);
    Standing found = worst(wire, ask);
    if (found == Standing.RUNNING) {
      found = worst(wire, ask);
    }
    return found.compareTo(Standing.FENCED) <= 0;
  }

  private static Standing worst(Wire wire, Ask ask) {
    return findAll(wire, ask).stream().max(Standing::compareTo).orElse(Standing.SILENT);
  }

  private static List<Standing> findAll(Wire wire, Ask ask) {
    List<String> addresses = ask.old().addresses();
    return addresses.stream()
        .gather(Gatherers.mapConcurrent(Math.max(1, addresses.size()), at -> find(wire, at, ask)))
        .toList();
  }

  private static Standing find(Wire wire, String address, Ask ask) {
    try (var socket = new Socket()) {
      socket.connect(Addresses.resolve(address), TIMEOUT_MS);
    } catch (ConnectException _) {
      return Standing.GONE;
    } catch (IOException | RuntimeException _) {
      return Standing.SILENT;
    }
    return wire.call(address, ASK, ask, TIMEOUT_MS).exceptionally(_ -> Standing.SILENT).join();
  }
}
