package dev.tidemark.node.load;

import dev.tidemark.core.keeper.EngineTrouble;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.process.SupervisedEngine;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A node's engines: the one in its own process, and those that it runs beside it. */
public final class Engines implements Closeable {
  final BuiltInEngine builtIn;
  private final Map<String, ProcessEngine> beside = new TreeMap<>();

  public Engines(Engine inProcess, List<SupervisedEngine.Settings> others, long budgetBytes)
      throws IOException {
    builtIn = new BuiltInEngine(inProcess, budgetBytes);
    for (SupervisedEngine.Settings settings : others) {
      beside.put(settings.name(), new ProcessEngine(settings, EngineFiles.forBudget(budgetBytes)));
    }
  }

  /** The collection's engine. Without it, this gives a refusal that says how to add it. */
  public ServingEngine of(CollectionSpec spec) {
    if (spec.opaque()) {
      return beside(spec);
    }
    builtIn.engine.requireFor(spec);
    return builtIn;
  }

  /** The same for an opaque collection. */
  public ProcessEngine beside(CollectionSpec spec) {
    ProcessEngine engine = beside.get(spec.engine());
    if (engine == null) {
      throw new TidemarkException(
          ErrorCode.UNAVAILABLE,
          "collection %s needs the engine %s; start every node with --engine %s=COMMAND"
              .formatted(spec.name(), spec.engine(), spec.engine()));
    }
    return engine;
  }

  Map<String, ProcessEngine> beside() {
    return beside;
  }

  public String inProcessName() {
    return builtIn.engine.name();
  }

  /** The names of those beside the node. */
  public List<String> names() {
    return List.copyOf(beside.keySet());
  }

  /** What is wrong with each of those that is not serving all that it was given, by its name. */
  public Map<String, EngineTrouble> troubles() {
    if (beside.isEmpty()) {
      return Map.of();
    }
    var troubles = new TreeMap<String, EngineTrouble>();
    beside.forEach((name, engine) -> engine.trouble().ifPresent(why -> troubles.put(name, why)));
    return troubles;
  }

  @Override
  public void close() {
    builtIn.close();
    beside.values().forEach(ProcessEngine::close);
  }
}
