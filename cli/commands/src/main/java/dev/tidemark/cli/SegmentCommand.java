package dev.tidemark.cli;

import dev.tidemark.api.ChangeRequest;
import dev.tidemark.api.Checks;
import dev.tidemark.api.Json;
import dev.tidemark.api.Row;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.cli.imports.ReadOptions;
import dev.tidemark.cli.imports.RowSource;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.Change;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.StoredObject;
import dev.tidemark.worker.SegmentPipeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "segment", description = "Build segments outside the cluster, and submit them.")
final class SegmentCommand {
  @Spec CommandSpec spec;

  static final class Store {
    @Option(
        names = "--store",
        required = true,
        paramLabel = "LOCATION",
        description = "The cluster's object store.")
    String location = "";
  }

  @Command(description = "Build and upload a file's rows, and print the seal to submit.")
  void build(
      @Parameters(paramLabel = "COLLECTION") String collection,
      @Parameters(paramLabel = "FILE", description = "As for import. It must fit in memory.")
          Path file,
      @Mixin Store store,
      @Mixin ReadOptions read,
      @Mixin ConnectionOptions connection)
      throws IOException {
    try (TidemarkClient client = connection.open();
        var source =
            new RowSource(file, read, (_, _, _) -> {}, spec.commandLine().getErr()::println);
        var pipeline =
            new SegmentPipeline(store.location, () -> client.admin().buildRules(collection))) {
      var rows = new ArrayList<Row>();
      source.forEach(
          client.admin().buildRules(collection).spec(), (row, _) -> rows.add(row), () -> {});
      if (rows.isEmpty()) {
        throw Checks.bad("the input has no rows");
      }
      ChangeRequest seal = pipeline.seal(rows);
      spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(seal));
    }
  }

  @Command(description = "Upload a file of your own engine, and print the object for a change.")
  void upload(
      @Parameters(paramLabel = "COLLECTION") String collection,
      @Parameters(paramLabel = "FILE") Path file,
      @Option(
              names = "--charge",
              paramLabel = "SIZE",
              converter = ByteSize.class,
              description = "The memory that it takes once loaded. Default: its length.")
          @Nullable Long charge,
      @Mixin Store store,
      @Mixin ConnectionOptions connection)
      throws IOException {
    try (TidemarkClient client = connection.open();
        var pipeline =
            new SegmentPipeline(store.location, () -> client.admin().buildRules(collection))) {
      StoredObject object = pipeline.upload(file, charge == null ? Files.size(file) : charge);
      spec.commandLine().getOut().println(Json.MAPPER.writeValueAsString(object));
    }
  }

  @Command(description = "Withdraw a seal of your own engine that is not yet served.")
  void withdraw(
      @Parameters(paramLabel = "COLLECTION") String collection,
      @Parameters(paramLabel = "CHANGE", description = "The seal's number.") long change,
      @Mixin Output output,
      @Mixin ConnectionOptions connection)
      throws IOException {
    try (TidemarkClient client = connection.open()) {
      long id = client.admin().buildRules(collection).spec().id();
      var removal = new ChangeRequest(id, new Change.Withdraw(change));
      var saved =
          new WriteResponse(client.submit(collection, removal, UUID.randomUUID().toString()));
      output.result(saved, () -> "Withdrawn by change " + saved.change() + ".");
    }
  }

  @Command(description = "Submit a seal, compaction or swap whose objects are in the store.")
  void submit(
      @Parameters(paramLabel = "COLLECTION") String collection,
      @Parameters(paramLabel = "FILE", description = "The change, as JSON. - is standard input.")
          Path file,
      @Option(
              names = "--source",
              paramLabel = "NAME=POSITION",
              description = "Save this position in a stream with it, unless that has been passed.")
          @Nullable String source,
      @Mixin Output output,
      @Mixin ConnectionOptions connection)
      throws IOException {
    byte[] json = file.toString().equals("-") ? System.in.readAllBytes() : Files.readAllBytes(file);
    ChangeRequest change = Json.read(json, ChangeRequest.class);
    // With a key that follows from the change, running this again is the same change.
    String key = UUID.nameUUIDFromBytes(Json.write(change)).toString();
    try (TidemarkClient client = connection.open(Duration.ofMinutes(5))) {
      WriteResponse saved =
          source == null
              ? new WriteResponse(client.submit(collection, change, key))
              : client.submit(collection, change, SourcePosition.parse(source));
      output.result(
          saved,
          () ->
              saved.duplicate()
                  ? "Not saved: the source is at or past that position."
                  : "Saved as change " + saved.change() + ".");
    }
  }
}
