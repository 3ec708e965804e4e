package dev.tidemark.api;

import java.util.List;

/** The idempotency keys of calls that their caller has given up. */
public record FenceRequest(List<String> keys) {
  public static final int MAX_KEYS = 1_000;

  public FenceRequest {
    keys = Checks.list("keys", Checks.required("keys", keys), MAX_KEYS);
    keys.forEach(Checks::idempotencyKey);
  }
}
