package dev.tidemark.cli;

import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.TidemarkException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * What a command does as its process ends, at a signal or otherwise. A batch that Ctrl-C left on
 * its way could overwrite a later write, so every call under way is fenced ({@code
 * StoppedCommandTest}).
 */
final class WayOut {
  private static final List<Runnable> FIRST = new CopyOnWriteArrayList<>();
  private static final Set<TidemarkClient> CLIENTS =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  static {
    Runtime.getRuntime().addShutdownHook(new Thread(WayOut::take, "way-out"));
  }

  private WayOut() {}

  static TidemarkClient fencing(TidemarkClient client) {
    CLIENTS.add(client);
    return client;
  }

  /** Has a task run first, while it can still make calls. */
  static void add(Runnable task) {
    FIRST.add(task);
  }

  static void remove(Runnable task) {
    FIRST.remove(task);
  }

  private static void take() {
    try {
      FIRST.forEach(Runnable::run);
    } finally {
      List.copyOf(CLIENTS).forEach(WayOut::abort);
    }
  }

  private static void abort(TidemarkClient client) {
    try {
      client.abort();
    } catch (TidemarkException e) {
      System.err.println(
          "tidemark: a call could not be fenced, and may yet take effect: " + e.getMessage());
    }
  }
}
