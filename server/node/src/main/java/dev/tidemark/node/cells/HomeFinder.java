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
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds a collection's cell. Every node already knows its own cell's names, so one node of each
 * cell is asked, and no coordinator. That is only a hint: the directory has the last word on any
 * name that a cell does not have. While it cannot answer, the cells' catalogs are asked.
 */
final class HomeFinder {
  /** A cell that is silent holds a look-up back for this long. */
  private static final long HINT_MS = 3 * OtherCells.HEDGE_MS;

  private static final long LOOK_UP_MS = 3_000;
  private static final long CATALOG_MS = 1_000;

  /** How often the home of one name is checked while its cell fails. */
  private static final long DOUBT_MS = 1_000;

  /** The way to the cells, this node's own among them. */
  interface Peers {
    /** Asks a node's memory. */
    CompletableFuture<Home> find(String cell, String collection);

    /** Asks a leading coordinator. */
    <R> CompletableFuture<R> ask(Home home, Call<R> call, long timeoutMs);

    @Nullable Cells cells();
  }

  private final Directory own;
  private final Peers others;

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

  private final Set<String> doubted = ConcurrentHashMap.newKeySet();

  HomeFinder(Directory own, Peers others) {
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
        .exceptionallyCompose(failure -> askCatalogs(collection, Failures.refusal(failure)))
        .thenApply(home -> bound(collection, home));
  }

  /**
   * No node knows a sleeper, which has no copies. Its writes would otherwise fail while the first
   * cell is down ({@code HomeFinderTest}).
   */
  private CompletableFuture<Call.Home> askCatalogs(
      String collection, TidemarkException ofDirectory) {
    Cells cells = others.cells();
    if (cells == null || !ofDirectory.code().retryable()) {
      return CompletableFuture.failedFuture(ofDirectory);
    }

    var found = new CompletableFuture<Call.Home>();
    var question = new Call.Confirm(List.of(DraftName.owner(collection)));
    var answers = new ArrayList<CompletableFuture<?>>();
    for (Cells.Member cell : cells.met()) {
      var home = new Call.Home(cell.name(), 0, cells.revision());
      answers.add(
          others
              .ask(Home.in(cell.name()), question, CATALOG_MS)
              .thenApply(has -> has.ids().getFirst() != 0 && found.complete(home)));
    }
    var _ =
        CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
            .whenComplete(
                (_, _) -> found.completeExceptionally(explained(collection, ofDirectory)));
    return found;
  }

  /**
   * Checks the home of a name whose cell has failed a call, for the sake of the next. The name may
   * have left that cell, which cannot say so while it is down ({@code HomeFinderTest}).
   */
  void doubt(String name) {
    String collection = DraftName.owner(name);
    if (doubted.add(collection)) {
      var _ =
          lookUp(collection)
              .whenCompleteAsync(
                  (_, _) -> doubted.remove(collection),
                  CompletableFuture.delayedExecutor(DOUBT_MS, TimeUnit.MILLISECONDS));
    }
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
    return new TidemarkException(
        refusal.code(),
        "no cell that answers has %s, and the directory cannot say if it exists: %s"
            .formatted(collection, refusal.getMessage()));
  }
}
