package dev.tidemark.engine.flat;

import dev.tidemark.engine.Engine;
import dev.tidemark.engine.Scratch;
import dev.tidemark.engine.SealedRow;
import dev.tidemark.model.CollectionSpec;
import java.lang.reflect.Proxy;
import java.util.List;

/** Writes rows as 0.4.0 did, with no number wider than it need be. */
public final class TightRows {
  private TightRows() {}

  @SuppressWarnings("unchecked") // They are the arguments of writeRows.
  public static Engine in(Engine engine) {
    return (Engine)
        Proxy.newProxyInstance(
            Engine.class.getClassLoader(),
            new Class<?>[] {Engine.class},
            (_, method, args) ->
                method.getName().equals("writeRows") && args.length == 3
                    ? RowsWriter.write(
                        (CollectionSpec) args[0],
                        (List<SealedRow>) args[1],
                        null,
                        false,
                        Scratch.HEAP)
                    : method.invoke(engine, args));
  }
}
