package dev.tidemark.core.planner.draft;

import dev.tidemark.core.catalog.collection.Waiting;
import dev.tidemark.core.planner.runtime.CollectionRuntime;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.CallBytes;
import dev.tidemark.core.protocol.Shares;
import dev.tidemark.model.Change;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The writes that wait for a publish or rollback: first for it to be saved, if it asks for that,
 * and then for it to be served. They also wait for a drop to be sent again.
 *
 * <p>No write is saved behind a switch that is not served yet. If the switch then blocked, rolling
 * it back would lose the write. See {@code SwitchesTest}.
 */
public final class HeldWrites {
  /** One collection's writes, oldest first. */
  private static final class Line {
    final List<Runnable> resumes = new ArrayList<>();
    long bytes;
  }

  private final Predicate<String> publishHolds;
  private final Shares room;
  private final Map<CollectionRuntime, Line> held = new LinkedHashMap<>();

  /**
   * @param publishHolds says whether a publish of the collection of that name wants its writes held
   * @param maxBytes the heap that all the writes may take
   */
  HeldWrites(Predicate<String> publishHolds, long maxBytes) {
    this.publishHolds = publishHolds;
    this.room = new Shares(maxBytes);
  }

  /**
   * Whether a write cannot go on now. If so, {@code resume} is run once it can. Or it is refused at
   * once, if its collection's writes have their share of the heap ({@code HeldWritesTest}).
   */
  public boolean holdsBack(
      CollectionRuntime collection,
      Call<?> call,
      Runnable resume,
      Consumer<TidemarkException> refuse) {
    if (!mustWait(collection, call)) {
      return false;
    }
    long bytes = CallBytes.of(call);
    if (room.tryTakeOrFirst(collection.name(), bytes)) {
      Line line = held.computeIfAbsent(collection, _ -> new Line());
      line.resumes.add(resume);
      line.bytes += bytes;
    } else {
      refuse.accept(
          new TidemarkException(
              ErrorCode.OVERLOADED,
              "too many writes are waiting for a publish, rollback or drop of "
                  + collection.name()));
    }
    return true;
  }

  private boolean mustWait(CollectionRuntime collection, Call<?> call) {
    long edition = collection.state().newestSpec().edition();
    boolean writes =
        switch (call) {
          case Call.Append append -> append.edition() == edition;
          case Call.Submit submit ->
              submit.edition() == edition
                  && (submit.change() instanceof Change.Seal || delaysPublish(collection, submit));
          default -> false;
        };
    return writes && holds(collection);
  }

  /** A copy that follows must load its collection's compactions and swaps too. */
  private boolean delaysPublish(CollectionRuntime collection, Call.Submit submit) {
    return collection.state().spec().opaque()
        && !submit.change().objects().isEmpty()
        && publishHolds.test(collection.name());
  }

  /** Refuses a write behind a switch that has been too long in coming. */
  public static void requireNoStalledSwitch(CollectionRuntime collection) {
    if (isSwitching(collection) && !isSwitchingBriefly(collection)) {
      throw new TidemarkException(
          ErrorCode.BACKLOG,
          "%s takes no writes until its publish or rollback is served; its status says what that waits for, and a rollback to before-%d undoes it"
              .formatted(collection.name(), collection.state().newestSpec().edition()));
    }
  }

  void advance() {
    for (CollectionRuntime collection :
        held.isEmpty() ? List.<CollectionRuntime>of() : List.copyOf(held.keySet())) {
      if (collection.replicas().isDropped() || !holds(collection)) {
        Line line = Objects.requireNonNull(held.remove(collection));
        room.release(collection.name(), line.bytes);
        line.resumes.forEach(Runnable::run);
      }
    }
  }

  private boolean holds(CollectionRuntime collection) {
    return isSwitchingBriefly(collection)
        || publishHolds.test(collection.name())
        || collection.dropGuard().holdsWrites();
  }

  private static boolean isSwitching(CollectionRuntime collection) {
    return collection.state().opening() != null && !collection.replicas().isDraft();
  }

  private static boolean isSwitchingBriefly(CollectionRuntime collection) {
    Waiting.Seal opening = collection.state().opening();
    return opening != null
        && isSwitching(collection)
        && collection.replicas().waitedMs(opening) < Drafts.PATIENCE_MS;
  }
}
