package dev.tidemark.node.cells;

import dev.tidemark.core.keeper.Directory;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CellId;
import dev.tidemark.core.protocol.Cells;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.node.cells.CellProtocol.Home;
import dev.tidemark.wire.Failures;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds a collection's cell. Every node already knows its own cell's names, so one node of each
 * cell is asked, and no coordinator. That is only a hint: the directory has the last word on any
 * name that a cell does not have.
 */
final class HomeFinder {
  /** A cell that is silent holds a look-up back for this long. */
  private static final long HINT_MS = 3 * OtherCells.HEDGE_MS;

  private static final long LOOK_UP_MS = 3_000;

  private final Directory own;
  private final OtherCells others;

  /**
   * A home, and the revision of the list of cells under which it was asked for. Its entries count
   * only while that list stands. They may otherwise be nodes of a cell that a restore has replaced,
   * which would go on acknowledging writes that the service never sees (HomeFinderTest).
   */
  private record Heard(Home home, long revision) {
    /** A name may have moved since. Calls would otherwise fail while its old cell is down. */
    boolean isVoidUnder(Cells cells) {
      return revision < cells.homesFrom();
    }

    Home under(Cells cells) {
      return revision == cells.revision() ? home : Home.in(home.cell());
    }
  }

  /** Twice what the directory holds at once. It frees dropped names, and this does not hear so. */
  private static final int MAX_NAMES = 300_000;

  private final Map<String, Heard> homes = new ConcurrentHashMap<>();

  HomeFinder(Directory own, OtherCells others) {
    this.own = own;
    this.others = others;
  }

  @Nullable Home remembered(@Nullable Cells cells, String collection) {
    Heard heard = homes.get(DraftName.owner(collection));
    return heard == null || cells == null || heard.isVoidUnder(cells) ? null : heard.under(cells);
  }

  /**
   * The latest token of a collection's cell, or none if its home has been forgotten. Another cell's
   * token could be above that cell's fences, and so let a late write pass them.
   */
  WriteToken tokenOf(Cells cells, String collection, Function<String, WriteToken> ofCell) {
    Home home = remembered(cells, collection);
    if (home != null) {
      return ofCell.apply(home.cell());
    }
    return own.holders(DraftName.owner(collection)).isEmpty()
        ? WriteToken.NONE
        : ofCell.apply(cells.self().name());
  }

  /** Takes in the answer to a call that was sent while the list of cells was {@code asked}. */
  void remember(Cells asked, String collection, Home home) {
    if (!DraftName.isDraft(collection)) {
      homes.put(collection, new Heard(home, asked.revision()));
    }
  }

  CompletableFuture<Home> find(Cells cells, String name) {
    String collection = DraftName.owner(name);
    forgetAllIfFull();
    Heard known = homes.get(collection);
    if (known != null && !known.isVoidUnder(cells) && cells.find(known.home().cell()).isPresent()) {
      return CompletableFuture.completedFuture(known.under(cells));
    }
    if (known != null) {
      homes.remove(collection, known); // Its cell has been forgotten, or names have moved.
    }
    return own.holders(collection).isEmpty()
        ? askAround(cells, collection)
        : CompletableFuture.completedFuture(Home.in(cells.self().name()));
  }

  private CompletableFuture<Home> askAround(Cells cells, String collection) {
    var found = new CompletableFuture<Home>();
    CompletableFuture<?>[] hints =
        cells.all().stream()
            .filter(cell -> !cells.isSelf(cell.name()))
            .map(
                cell ->
                    others
                        .find(cell.name(), collection)
                        .thenAccept(home -> takeHint(cells, collection, home, found)))
            .toArray(CompletableFuture<?>[]::new);
    var _ =
        CompletableFuture.allOf(hints)
            .orTimeout(HINT_MS, TimeUnit.MILLISECONDS)
            .exceptionally(_ -> null)
            .thenCompose(_ -> found.isDone() ? found : lookUp(collection))
            .whenComplete(
                (home, failure) -> {
                  if (failure == null) {
                    found.complete(home);
                  } else {
                    found.completeExceptionally(failure);
                  }
                });
    return found;
  }

  private void takeHint(Cells asked, String collection, Home home, CompletableFuture<Home> found) {
    if (!home.entries().isEmpty()) {
      homes.putIfAbsent(collection, new Heard(home, asked.revision()));
      found.complete(home);
    }
  }

  /** Asks the directory, which refuses a name that has no home with NOT_FOUND. */
  CompletableFuture<Home> lookUp(String collection) {
    return others
        .ask(Home.in(CellId.FIRST.name()), new Call.LookUp(DraftName.owner(collection)), LOOK_UP_MS)
        .handle(
            (home, failure) -> {
              if (failure != null) {
                throw explained(collection, Failures.refusal(failure));
              }
              return bound(collection, home);
            });
  }

  /** Takes in the directory's word. */
  Home bound(String collection, Call.Home home) {
    forgetAllIfFull();
    homes.merge(
        DraftName.owner(collection),
        new Heard(Home.in(home.cell()), home.revision()),
        (old, now) -> old.home().cell().equals(home.cell()) ? old : now);
    return Home.in(home.cell());
  }

  private void forgetAllIfFull() {
    if (homes.size() >= MAX_NAMES) {
      homes.clear();
    }
  }

  private static TidemarkException explained(String collection, TidemarkException refusal) {
    return refusal.code().retryable()
        ? new TidemarkException(
            refusal.code(),
            "no cell that answers has %s, and the directory cannot say if it exists: %s"
                .formatted(collection, refusal.getMessage()))
        : refusal;
  }
}
