package dev.tidemark.cli;

import dev.tidemark.api.PublishRequest;
import dev.tidemark.api.PublishResponse;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What {@code publish} and {@code import --replace} share. */
final class PublishOptions {
  @Option(
      names = "--min-rows-share",
      paramLabel = "SHARE",
      description =
          "Refuse to replace the rows by under this share of them. Default: 0.9, or 0.5 for under 100 rows.")
  @Nullable Double minRowsShare;

  @Option(
      names = "--discard-changes",
      description = "Drop what was written to the collection meanwhile. Default: keep it.")
  boolean discardChanges;

  @Option(
      names = "--discard-revisions",
      description =
          "Forget the revisions of the old rows, as when a feed's numbers start again. Default: keep them.")
  boolean discardRevisions;

  boolean areGiven() {
    return minRowsShare != null || discardChanges || discardRevisions;
  }

  PublishRequest request(@Nullable Long expectSaved) {
    return new PublishRequest(expectSaved, minRowsShare, discardChanges, discardRevisions);
  }

  /** Says what a publish did, and how to undo it. */
  static String describe(String what, String collection, PublishResponse published) {
    String counts =
        published.rows() == null || published.rowsBefore() == null
            ? ""
            : String.format(
                Locale.ROOT,
                " There were %,d rows, and there are %,d.",
                published.rowsBefore(),
                published.rows());
    return DraftCommands.switched(what, collection, published.change(), counts);
  }
}
