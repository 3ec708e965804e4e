package dev.tidemark.model.status;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Comparator;
import java.util.List;

/**
 * Where a seal spent its time, from its oldest write's arrival until every entry could answer with
 * it.
 *
 * @param served false while some entry cannot, and then the last stage is the one that it is in
 * @param ageMs how long ago it arrived
 * @param bytes the length of that write's body, or 0 if it is not known
 * @param stages those of the critical path, in order. They add up to {@code totalMs}.
 */
public record ChangeTrace(
    String collection,
    long change,
    boolean served,
    double totalMs,
    long ageMs,
    long bytes,
    List<Span> stages) {
  public static final Comparator<ChangeTrace> SLOWEST_FIRST =
      Comparator.comparingDouble(ChangeTrace::totalMs).reversed();

  /** A stretch of the path, and the process that held the seal or that it was on its way to. */
  public record Span(Stage stage, String process, double ms) {
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String meaning() {
      return stage.meaning();
    }
  }
}
