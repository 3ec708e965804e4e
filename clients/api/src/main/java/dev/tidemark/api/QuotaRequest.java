package dev.tidemark.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** The most that writes may bring one copy of a collection to, or null for no bound. */
public record QuotaRequest(
    @JsonProperty(required = true) @JsonInclude(JsonInclude.Include.ALWAYS) @Nullable Long bytes) {

  public QuotaRequest {
    if (bytes != null && bytes < 1) {
      throw Checks.bad("bytes must be at least 1, or null for no quota");
    }
  }

  /** A body that is null itself removes the bound too. */
  public static QuotaRequest read(byte[] body) {
    return new String(body, UTF_8).strip().equals("null")
        ? new QuotaRequest(null)
        : Json.read(body, QuotaRequest.class);
  }
}
