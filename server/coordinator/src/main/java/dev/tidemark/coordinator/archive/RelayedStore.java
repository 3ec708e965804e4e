package dev.tidemark.coordinator.archive;

import dev.tidemark.model.ArchiveRequest;
import dev.tidemark.store.ArchiveStore;
import dev.tidemark.wire.ArchiveRelay;
import dev.tidemark.wire.Connection;
import dev.tidemark.wire.Failures;
import dev.tidemark.wire.Reach;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The archive as a coordinator reaches it. It asks a worker, and a query node only if no worker
 * will do, since the log's bytes would compete with its searches. One that fails or is slow has the
 * next asked too, which is safe since every request can be repeated.
 */
final class RelayedStore implements ArchiveStore {
  private static final long TIMEOUT_MS = 120_000;
  private static final long PATIENCE_MS = 1_500;
  private static final long HURRIED_PATIENCE_MS = 50;
  private static final int ASKED_OF_EACH_KIND = 2;

  /** For this long a peer that has answered is asked first, even if it is a query node. */
  private static final long FAVOUR_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Answer(
      Connection peer, ArchiveRequest.@Nullable Reply reply, @Nullable Throwable failure) {}

  private record Favourite(Connection peer, long sinceNanos) {}

  private final Reach reach;
  private volatile @Nullable Favourite favourite;
  private volatile long patienceMs = PATIENCE_MS;

  RelayedStore(Reach reach) {
    this.reach = reach;
  }

  @Override
  public ArchiveRequest.Reply serve(ArchiveRequest request) throws IOException {
    Iterator<Connection> unasked = peersInTurn().iterator();
    var answers = new LinkedBlockingQueue<Answer>();
    String why = "no query node or worker is connected";
    try {
      for (int awaited = 0; awaited > 0 || unasked.hasNext(); ) {
        if (unasked.hasNext()) {
          Connection peer = unasked.next();
          var _ =
              peer.call(ArchiveRelay.METHOD, request, TIMEOUT_MS)
                  .whenComplete((reply, failure) -> answers.add(new Answer(peer, reply, failure)));
          awaited++;
        }
        Answer answer = answers.poll(patienceMs, TimeUnit.MILLISECONDS);
        if (answer != null && answer.reply() != null) {
          favour(answer.peer());
          return answer.reply();
        } else if (answer != null && answer.failure() != null) {
          why = answer.peer().peer() + ": " + Failures.unwrap(answer.failure()).getMessage();
          awaited--;
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    throw new IOException(why);
  }

  /** For a coordinator that is stopping. A worker that saves a file may wait for a planner. */
  void hurry() {
    patienceMs = HURRIED_PATIENCE_MS;
  }

  private void favour(Connection peer) {
    if (favoured().noneMatch(peer::equals)) {
      favourite = new Favourite(peer, System.nanoTime());
    }
  }

  private Stream<Connection> favoured() {
    return Optional.ofNullable(favourite).stream()
        .filter(it -> System.nanoTime() - it.sinceNanos() < FAVOUR_NANOS)
        .map(Favourite::peer);
  }

  private List<Connection> peersInTurn() {
    return Stream.of(favoured(), some(Reach.Kind.WORKER), some(Reach.Kind.NODE))
        .flatMap(peers -> peers)
        .distinct()
        .toList();
  }

  private Stream<Connection> some(Reach.Kind kind) {
    var all = new ArrayList<>(reach.connections(kind));
    Collections.shuffle(all);
    return all.stream().limit(ASKED_OF_EACH_KIND);
  }
}
