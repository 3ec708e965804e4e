package dev.tidemark.cli;

import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.PublishResponse;
import dev.tidemark.cli.imports.ImportException;
import dev.tidemark.cli.imports.Saved;
import dev.tidemark.client.Admin;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionSummary;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/** The draft that {@code import --replace} fills. It is published whole, or discarded. */
final class ReplacingDraft implements AutoCloseable {
  private enum Stage {
    NONE,
    FILLING,
    PUBLISHING,
    ENDED
  }

  private static final Pattern NAME = Pattern.compile("(import-[0-9a-f]{16})-[0-9a-f]{8}");

  private final Admin admin;
  private final Admin brief;
  private final String collection;
  private final PublishOptions options;

  /** Its own, so that two imports at once cannot mix their rows. */
  private final String name =
      signed("import-%016x".formatted(UUID.randomUUID().getLeastSignificantBits()));

  private final AtomicReference<Stage> stage = new AtomicReference<>(Stage.NONE);
  private long savedAtStart;
  private volatile @Nullable PublishResponse published;
  private @Nullable String outcome;

  /**
   * @param brief gives up sooner than {@code admin}, for discarding the draft on the way out
   */
  ReplacingDraft(Admin admin, Admin brief, String collection, PublishOptions options) {
    this.admin = admin;
    this.brief = brief;
    this.collection = collection;
    this.options = options;
  }

  /**
   * Ends a name with its own checksum, which no user's draft has by chance. By its form alone,
   * import-20250531 was taken for ours and discarded ({@code CommandOutcomesTest}).
   */
  private static String signed(String start) {
    var crc = new CRC32();
    crc.update(start.getBytes(StandardCharsets.UTF_8));
    return "%s-%08x".formatted(start, crc.getValue());
  }

  private static boolean isOfAnImport(String name) {
    Matcher form = NAME.matcher(name);
    return form.matches() && name.equals(signed(form.group(1)));
  }

  private void enter(Stage next) {
    if (stage.getAndUpdate(now -> now == Stage.ENDED ? now : next) == Stage.ENDED) {
      throw new ImportException("the import was stopped");
    }
  }

  String draft() {
    return DraftName.of(collection, name);
  }

  /**
   * It names only what differs, since a write token may not change a definition.
   *
   * @param seen the collection's fields from which {@code fields} were worked out
   */
  void begin(List<Field> seen, List<Field> fields, @Nullable Integer shards) {
    discardEarlier();
    CollectionStatus now = admin.status(collection);
    savedAtStart = now.saved();
    DraftRequest request =
        fields.equals(seen)
            ? DraftRequest.EMPTY
            : DraftRequest.EMPTY.withFields(fields).expectingFields(seen);
    enter(Stage.FILLING);
    admin.createDraft(
        collection,
        name,
        shards == null || shards == now.shards() ? request : request.withShards(shards));
  }

  /**
   * Starts over with wider fields. A new draft would not carry over what was written since the
   * first began, so that is refused.
   */
  void beginAgain(List<Field> seen, List<Field> fields, @Nullable Integer shards) {
    long before = savedAtStart;
    boolean overtaken = !discard(admin, draft());
    if (!overtaken) {
      begin(seen, fields, shards);
    }
    if (overtaken || admin.status(collection).saved() != before) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "%s changed while the file was checked. Import it again with --field %s"
              .formatted(collection, DefinitionOptions.format(fields)));
    }
  }

  /**
   * Of imports that overlap only one can be published, and the later has the newer file. So it
   * discards the others' drafts, and with them any that a killed import has left.
   */
  private void discardEarlier() {
    for (CollectionSummary other : admin.drafts(collection)) {
      if (isOfAnImport(DraftName.shortName(other.name()))) {
        discard(admin, other.name());
      }
    }
  }

  /** Returns false if it was gone already. */
  private static boolean discard(Admin admin, String draft) {
    try {
      admin.drop(draft);
      return true;
    } catch (TidemarkException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
      return false;
    }
  }

  /** The same rows, under the change that puts them in service. */
  Saved publish(Saved filled) {
    enter(Stage.PUBLISHING);
    PublishResponse reply =
        admin.publishAndCount(
            collection, name, options.request(filled.rows() == 0 ? null : filled.change()));
    published = reply;
    return new Saved(filled.rows(), reply.change(), filled.lines(), filled.unsure());
  }

  /** Says what {@link #publish} did. */
  String describe(Saved saved) {
    return PublishOptions.describe(
        String.format(Locale.ROOT, "Replaced all rows by %,d", saved.rows()),
        collection,
        Objects.requireNonNull(published));
  }

  /** Discards the draft unless it is published, and says what that leaves. Any thread may. */
  synchronized String abandon() {
    if (outcome == null) {
      outcome = end(stage.getAndSet(Stage.ENDED));
    }
    return outcome;
  }

  private String end(Stage reached) {
    PublishResponse reply = published;
    if (reply != null) {
      return "All rows were replaced, by change " + reply.change() + ".";
    }
    String unsure =
        "The rows may have been replaced: see 'tidemark checkpoint " + collection + "'.";
    try {
      if (reached == Stage.NONE || discard(brief, draft())) {
        return "Nothing was replaced.";
      }
      return reached == Stage.PUBLISHING
          ? unsure
          : "Nothing was replaced. A later import --replace discards the draft of an earlier one.";
    } catch (TidemarkException _) {
      return reached == Stage.PUBLISHING ? unsure : "Nothing was replaced.";
    }
  }

  @Override
  public void close() {
    var _ = abandon();
  }
}
