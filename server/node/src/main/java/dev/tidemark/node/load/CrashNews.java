package dev.tidemark.node.load;

import dev.tidemark.core.keeper.Directory;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.NodeInfo;
import dev.tidemark.wire.Handlers;
import dev.tidemark.wire.Topic;
import dev.tidemark.wire.Wire;

/**
 * Tells a collection's other nodes which queries an engine had when it crashed, hung or outgrew its
 * memory. Each node used to find out for itself, so one query ended every copy's engine twice
 * ({@code OwnEngineTest}). News that is lost or late costs no more than that.
 */
public final class CrashNews {
  /** {@code banMs} is 0 for a query that is only suspect. */
  record Crash(String engine, Suspects.Query query, long banMs) {}

  private static final Topic<Crash> CRASH = Topic.of(48, Crash.class);

  private final Wire wire;
  private final Directory directory;
  private final Engines engines;

  public CrashNews(Wire wire, Directory directory, Engines engines) {
    this.wire = wire;
    this.directory = directory;
    this.engines = engines;
  }

  /** Starts to tell and to hear. */
  public Handlers addTo(Handlers handlers) {
    engines.beside().values().forEach(engine -> engine.onCrash(this::tell));
    return handlers.receive(CRASH, (_, crash) -> hear(crash));
  }

  private void tell(CollectionSpec spec, Crash crash) {
    for (String node : directory.holders(spec.name())) {
      NodeInfo info = directory.node(node);
      if (info != null && !node.equals(wire.id())) {
        wire.connection(info.address()).send(CRASH, crash);
      }
    }
  }

  private void hear(Crash crash) {
    ProcessEngine engine = engines.beside().get(crash.engine());
    if (engine != null) {
      engine.heard(crash);
    }
  }
}
