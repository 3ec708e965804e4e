package dev.tidemark.core.protocol;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes the end of a step, once, on any thread. */
public record Outcome<T>(Consumer<T> done, Consumer<TidemarkException> refused) {
  /** Gives an adviser's answer, which is null if the adviser failed. */
  public void answer(@Nullable T value) {
    if (value == null) {
      refused.accept(
          new TidemarkException(
              ErrorCode.INTERNAL, "an adviser failed; see the coordinator's log"));
    } else {
      done.accept(value);
    }
  }
}
