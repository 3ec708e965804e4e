package dev.tidemark.core.catalog;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.Change;
import dev.tidemark.model.Content;

/** The writes and lines that one saved change adds to its collection's usage. */
public record Written(long writes, long lines) {
  /** A job that leaves nothing has a key as a write does, but is none ({@code UsageTest}). */
  public static Written by(Call.Submit call) {
    if (!call.external() && !(call.change() instanceof Change.Seal)) {
      return new Written(0, 0);
    }
    long said = call.writes().stream().mapToLong(Call.Write::lines).sum();
    return said == 0
        ? byRowsOf(call.change(), call.writes().size())
        : new Written(call.writes().size(), said);
  }

  /** For a change whose lines nobody has counted. */
  static Written byRowsOf(Change change, int writes) {
    return new Written(
        writes,
        writes > 0 && change instanceof Change.Seal seal
            ? seal.segments().stream().mapToLong(Content::rowCount).sum()
            : 0);
  }
}
