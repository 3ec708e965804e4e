package dev.tidemark.bench.drill;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.api.Json;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.workload.Workload;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Reads a workload's drill. */
public final class Drills {
  private Drills() {}

  private record Named(
      @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "name")
          @JsonSubTypes({
            @JsonSubTypes.Type(name = "churn", value = Churn.class),
            @JsonSubTypes.Type(name = "roll", value = Roll.class),
            @JsonSubTypes.Type(name = "bad-store", value = BadStore.class),
            @JsonSubTypes.Type(name = "swap", value = Swap.class),
            @JsonSubTypes.Type(name = "no-room", value = NoRoom.class),
            @JsonSubTypes.Type(name = "readers", value = Readers.class),
            @JsonSubTypes.Type(name = "failures", value = Failures.class),
            @JsonSubTypes.Type(name = "restart", value = Restart.class),
            @JsonSubTypes.Type(name = "kinds", value = Kinds.class),
            @JsonSubTypes.Type(name = "overload", value = Overload.class),
            @JsonSubTypes.Type(name = "soak", value = Soak.class)
          })
          Drill drill) {}

  public static @Nullable Drill of(Workload workload) {
    JsonNode drill = workload.drill();
    return drill == null
        ? null
        : Json.read(Json.write(Map.of("drill", drill)), Named.class).drill();
  }
}
