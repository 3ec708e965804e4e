package dev.tidemark.cli;

import dev.tidemark.api.Limits;
import dev.tidemark.api.SearchRequest;
import dev.tidemark.cli.imports.Import;
import dev.tidemark.cli.imports.ReadOptions;
import dev.tidemark.cli.imports.RowSource;
import dev.tidemark.cli.imports.Saved;
import dev.tidemark.client.Admin;
import dev.tidemark.client.Setback;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.Field;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.status.CollectionStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = "Save the rows of a CSV, JSON or XML file, creating the collection if need be.")
final class ImportCommand implements Callable<Integer> {
  private static final int SERVICE_WAIT_MS = 10_000;

  /** A bulk load may be pushed back for as long as the cluster takes to catch up. */
  private static final Duration BATCH_TIMEOUT = Duration.ofMinutes(5);

  record DryRun(long rows, String fields) {}

  @Parameters(index = "0", paramLabel = "COLLECTION")
  String collection;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "It may be gzipped. - is standard input.")
  Path file;

  @Mixin ReadOptions read;
  @Mixin DefinitionOptions definition;

  @Option(names = "--dry-run", description = "Check the rows and show the fields. Save nothing.")
  boolean dryRun;

  @Option(
      names = "--replace",
      description =
          "Replace all its rows at one instant, or none. --shards and --field may then differ.")
  boolean replace;

  @Option(
      names = "--clear",
      paramLabel = "FIELD",
      split = ",",
      description = "Let rows erase a field's values by leaving it out. '*' is every field.")
  List<String> cleared = new ArrayList<>();

  @Mixin PublishOptions publishing;

  @Option(names = "--batch-rows", paramLabel = "N", description = "Rows a seal. Default: 10000.")
  int batchRows = 10_000;

  @Option(names = "--parallel", paramLabel = "N", description = "Batches at a time. Default: 4.")
  int parallel = 4;

  @Option(
      names = "--progress",
      negatable = true,
      description = "Show a progress bar. Default: on a terminal.")
  @Nullable Boolean showProgress;

  @Mixin Output output;
  @Mixin ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (batchRows < 1 || batchRows > Limits.MAX_BATCH_ROWS || parallel < 1 || parallel > 64) {
      throw new ParameterException(
          output.spec.commandLine(),
          "--batch-rows goes from 1 to " + Limits.MAX_BATCH_ROWS + ", and --parallel from 1 to 64");
    }
    if (replace ? DraftName.isDraft(collection) : publishing.areGiven()) {
      throw new ParameterException(
          output.spec.commandLine(),
          "--replace takes a collection and no draft, and --min-rows-share, --discard-changes and --discard-revisions need it");
    }
    if (read.keepsOtherFields()
        && !cleared.isEmpty()
        && !replace
        && !DraftName.isDraft(collection)) {
      throw new ParameterException(
          output.spec.commandLine(),
          "--patch or --upsert keeps the other fields, so it takes no --clear");
    }
    read.clear(cleared);
    read.declare(definition.fields);
    read.replacing = replace;
    var bar =
        new ProgressBar(
            output.err(), Objects.requireNonNullElse(showProgress, Output.isTerminal()));
    var roomRefusals = new AtomicLong();
    Consumer<Setback> count =
        setback -> {
          TidemarkException failure = setback.failure();
          if (failure != null && failure.code() == ErrorCode.NO_ROOM) {
            roomRefusals.incrementAndGet();
          }
        };
    try (TidemarkClient control = connection.open();
        TidemarkClient writer = connection.open(BATCH_TIMEOUT, count);
        ReplacingDraft replacement =
            replace
                ? new ReplacingDraft(writer.admin(), control.admin(), collection, publishing)
                : null) {
      var job =
          new Import(
              writer,
              replacement == null ? collection : replacement.draft(),
              batchRows,
              parallel,
              connection.callTimeout(),
              roomRefusals::get);
      Supplier<String> stop =
          () -> {
            String saved = job.halt().describe();
            return replacement == null ? saved : replacement.abandon();
          };
      Runnable onSignal = () -> output.note("\nStopped. " + stop.get());
      WayOut.add(onSignal);
      Consumer<String> note =
          text -> {
            bar.clear();
            output.note(text);
          };
      try (var source = new RowSource(file, read, bar, note)) {
        run(control, source, job, replacement, bar, note);
        return job.unknownIds().areAll() ? 1 : 0;
      } catch (IOException | RuntimeException e) {
        bar.clear();
        Main.explainFailure(e, output.err());
        output.result(
            replacement == null ? job.halt() : new Saved(0, 0, List.of(), List.of()), stop);
        return 1;
      } finally {
        WayOut.remove(onSignal);
      }
    }
  }

  private void run(
      TidemarkClient client,
      RowSource source,
      Import job,
      @Nullable ReplacingDraft replacement,
      ProgressBar bar,
      Consumer<String> note) {
    Admin admin = client.admin();
    Optional<List<Field>> existing = existingFields(admin);
    List<Field> known =
        existing.isPresent()
            ? DefinitionOptions.overlay(existing.get(), definition.fields)
            : source.inferFields(definition.fields);
    if (replacement != null && existing.isPresent() && !dryRun) {
      // A publish keeps the writes since its draft began, and the rows may be minutes in coming.
      replacement.begin(existing.get(), known, definition.shards);
    }
    RowSource.Checked start = source.fit(known, replace, this::specOf);
    job.prepare(source, specOf(start.fields()));
    if (existing.isPresent()) {
      job.keepValuesOf(collection, source, specOf(start.fields()));
    }
    RowSource.Checked checked = dryRun ? job.checkToEnd(source, start, this::specOf) : start;
    List<Field> fields = checked.fields();
    bar.clear();
    String flags = DefinitionOptions.format(fields);
    if (dryRun) {
      output.result(
          new DryRun(checked.rows(), flags),
          () -> "%d rows suit --field %s. Nothing was saved.".formatted(checked.rows(), flags));
      return;
    }
    String target = replacement == null ? collection : replacement.draft();
    Function<Field, CollectionSpec> addField =
        field -> {
          List<Field> all = admin.addField(target, field).fields();
          note.accept("Added --field " + DefinitionOptions.format(List.of(field)));
          return specOf(all);
        };
    if (existing.isEmpty()) {
      admin.create(collection, definition.with(fields).withExpectedBytes(checked.bytes()));
      output.note("Created " + collection + " with --field " + flags);
      job.created(collection, source);
      if (replacement != null) {
        replacement.begin(fields, fields, definition.shards);
        requireNoRows(client);
      }
    } else if (replacement != null && !fields.containsAll(known)) {
      replacement.beginAgain(existing.get(), fields, definition.shards);
      output.note("The file has fractions, so the fields are now --field " + flags);
    } else {
      List<Field> has = replacement == null ? existing.get() : known;
      for (Field field : fields) {
        if (!has.contains(field)) {
          var _ = addField.apply(field);
        }
      }
    }
    Saved saved;
    try (var _ = new BlockageWatch(admin, target, note)) {
      job.run(source, checked, specOf(fields), addField);
      saved = replacement == null ? job.halt() : replacement.publish(job.halt());
    }
    bar.clear();
    output.result(
        saved,
        replacement == null
            ? () -> job.unknownIds().describe(saved)
            : () -> replacement.describe(saved));
    awaitService(client, collection, saved.change(), output);
  }

  /**
   * A feed that waits for the collection writes as soon as it exists, and a publish keeps only what
   * came after its draft began ({@code ImportErasureTest}).
   */
  private void requireNoRows(TidemarkClient client) {
    long saved = client.admin().status(collection).saved();
    var count = SearchRequest.builder().limit(0).minChange(saved).timeoutMs(SERVICE_WAIT_MS);
    if (saved > 0 && client.search(collection, count.build()).total() > 0) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "another feed has written to %s since it was created. To keep those rows, import with --upsert in place of --replace"
              .formatted(collection));
    }
  }

  private CollectionSpec specOf(List<Field> fields) {
    return definition.with(fields).toSpec(DraftName.owner(collection));
  }

  private Optional<List<Field>> existingFields(Admin admin) {
    CollectionStatus status;
    try {
      status = admin.status(collection);
    } catch (TidemarkException e) {
      if (e.code() == ErrorCode.NOT_FOUND && !DraftName.isDraft(collection)) {
        return Optional.empty();
      }
      throw e;
    }
    boolean retypes =
        !DefinitionOptions.overlay(status.fields(), definition.fields).containsAll(status.fields());
    if (!replace
        && (retypes
            || Objects.requireNonNullElse(definition.shards, status.shards()) != status.shards())) {
      throw new TidemarkException(
          ErrorCode.CONFLICT,
          "%s exists with --shards %d --field %s. Use --replace if this input has all its rows, or another name"
              .formatted(collection, status.shards(), DefinitionOptions.format(status.fields())));
    }
    return Optional.of(status.fields());
  }

  /** So that a search typed next finds the rows. They are saved whether or not this works. */
  static void awaitService(TidemarkClient client, String collection, long change, Output output) {
    var probe = SearchRequest.builder().limit(0).minChange(change).timeoutMs(SERVICE_WAIT_MS);
    try {
      client.search(collection, probe.build());
    } catch (TidemarkException e) {
      if (e.code().retryable()) {
        output.note("They are not all in service yet: see 'tidemark explain " + collection + "'.");
      }
    }
  }
}
