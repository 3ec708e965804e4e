package dev.tidemark.bench.drill;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.tidemark.api.Json;
import dev.tidemark.bench.run.Drill;
import dev.tidemark.bench.workload.Workload;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads a workload's drill. */
public final class Drills {
  private static final JsonMapper MAPPER =
      Json.MAPPER.rebuild().addMixIn(Drill.class, Names.class).build();

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "name")
  @JsonSubTypes({
    @JsonSubTypes.Type(name = "churn", value = Churn.class),
    @JsonSubTypes.Type(name = "roll", value = Roll.class),
    @JsonSubTypes.Type(name = "reshard", value = Reshard.class),
    @JsonSubTypes.Type(name = "bad-store", value = BadStore.class),
    @JsonSubTypes.Type(name = "swap", value = Swap.class),
    @JsonSubTypes.Type(name = "no-room", value = NoRoom.class),
    @JsonSubTypes.Type(name = "readers", value = Readers.class),
    @JsonSubTypes.Type(name = "failures", value = Failures.class),
    @JsonSubTypes.Type(name = "faults", value = TimedFaults.class),
    @JsonSubTypes.Type(name = "restart", value = Restart.class),
    @JsonSubTypes.Type(name = "kinds", value = Kinds.class),
    @JsonSubTypes.Type(name = "overload", value = Overload.class),
    @JsonSubTypes.Type(name = "storefront", value = Storefront.class),
    @JsonSubTypes.Type(name = "surge", value = Surge.class),
    @JsonSubTypes.Type(name = "sick-node", value = SickNode.class),
    @JsonSubTypes.Type(name = "catch-up", value = CatchUp.class),
    @JsonSubTypes.Type(name = "soak", value = Soak.class),
    @JsonSubTypes.Type(name = "sequence", value = Sequence.class)
  })
  private interface Names {}

  private Drills() {}

  /** The workload's drill, if it has one. Bad settings give an {@link IllegalArgumentException}. */
  public static @Nullable Drill of(Workload workload) {
    JsonNode drill = workload.drill();
    if (drill == null) {
      return null;
    }
    Drill read = convert(drill);
    read.requireFits(workload);
    return read;
  }

  private static Drill convert(JsonNode drill) {
    try {
      return MAPPER.treeToValue(drill, Drill.class);
    } catch (JacksonException e) {
      String problem =
          e.getCause() instanceof IllegalArgumentException bad
              ? bad.getMessage()
              : e.getOriginalMessage();
      throw new IllegalArgumentException("drill: " + problem, e);
    }
  }
}
