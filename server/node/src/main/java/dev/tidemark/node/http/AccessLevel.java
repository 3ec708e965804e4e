package dev.tidemark.node.http;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a token's holder may do. */
public enum AccessLevel {
  /** Reads status and metrics, and no rows. */
  MONITOR,
  SEARCH,
  /** Searches, and saves changes. */
  WRITE,
  ADMIN;

  boolean allows(Access access) {
    return switch (access) {
      case OPEN, STATUS -> true;
      case CLUSTER_STATUS -> this == MONITOR || this == ADMIN;
      case SEARCH -> this != MONITOR;
      case WRITE -> this == WRITE || this == ADMIN;
      case MANAGE, MANAGE_CLUSTER -> this == ADMIN;
    };
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
