package dev.tidemark.cli;

import dev.tidemark.api.Checks;
import dev.tidemark.api.DraftList;
import dev.tidemark.api.DraftRequest;
import dev.tidemark.api.PublishResponse;
import dev.tidemark.api.WriteResponse;
import dev.tidemark.client.Admin;
import dev.tidemark.client.TidemarkClient;
import dev.tidemark.model.DraftName;
import dev.tidemark.model.Field;
import dev.tidemark.model.status.CheckpointList;
import dev.tidemark.model.status.CollectionStatus;
import dev.tidemark.model.status.CollectionSummary;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands for drafts, checkpoints and rollback. */
final class DraftCommands {
  /** A switch is saved only once it is loaded, which takes as long as its rows do. */
  private static final Duration SWITCH_TIMEOUT = Duration.ofMinutes(1);

  private DraftCommands() {}

  /** A command that replaces all rows. */
  abstract static class Switch extends ClientCommand {
    @Override
    TidemarkClient open() throws IOException {
      return connection.open(SWITCH_TIMEOUT);
    }
  }

  @Command(
      name = "draft",
      description =
          "Make a draft of a collection, or list its drafts. Other commands take it as COLLECTION/DRAFT.")
  static final class Make extends ClientCommand {
    @Parameters(paramLabel = "COLLECTION[/DRAFT]")
    String name;

    @Option(names = "--empty", description = "Start with no rows. Default: with the collection's.")
    boolean empty;

    @Option(
        names = "--follow",
        description =
            "Show later writes to the collection at once. A publish keeps them either way.")
    boolean follow;

    @Option(names = "--shards", paramLabel = "N", description = "Default: the collection's.")
    @Nullable Integer shards;

    @Option(
        names = "--field",
        paramLabel = "NAME:TYPE",
        split = ",",
        converter = DefinitionOptions.FieldConverter.class,
        description = "Add a field, or give one another type. The others stay.")
    List<Field> fields = new ArrayList<>();

    @Option(
        names = "--drop-field",
        paramLabel = "NAME",
        split = ",",
        description = "Leave a field out.")
    List<String> dropped = new ArrayList<>();

    @Override
    void run(TidemarkClient client) {
      boolean redefines = !fields.isEmpty() || !dropped.isEmpty();
      if (DraftName.isDraft(name)) {
        var request = new DraftRequest(empty ? "empty" : "current", follow, shards, null, null);
        if (redefines) {
          List<Field> seen = client.admin().status(DraftName.owner(name)).fields();
          request = request.withFields(fieldsFrom(seen)).expectingFields(seen);
        }
        CollectionStatus status =
            client.admin().createDraft(DraftName.owner(name), DraftName.shortName(name), request);
        output.result(status, () -> "Made %s. See 'tidemark status %s'.".formatted(name, name));
      } else if (empty || follow || shards != null || redefines) {
        throw Checks.bad("name the draft to make, as in " + DraftName.of(name, "nightly"));
      } else {
        List<CollectionSummary> drafts = client.admin().drafts(name);
        output.result(
            new DraftList(drafts),
            () -> drafts.isEmpty() ? name + " has no drafts." : StatusText.collections(drafts));
      }
    }

    private List<Field> fieldsFrom(List<Field> existing) {
      var kept = new ArrayList<>(existing);
      for (String field : dropped) {
        if (!kept.removeIf(each -> each.name().equals(field))) {
          throw Checks.bad(DraftName.owner(name) + " has no field " + Checks.quote(field));
        }
      }
      return DefinitionOptions.overlay(kept, fields);
    }
  }

  @Command(
      name = "publish",
      description = "Replace a collection's rows and definition by a draft's, at one instant.")
  static final class Publish extends Switch {
    @Parameters(paramLabel = "COLLECTION/DRAFT")
    String name;

    @Option(
        names = "--expect-saved",
        paramLabel = "CHANGE",
        description = "Only if this is the draft's newest write.")
    @Nullable Long expectSaved;

    @Mixin PublishOptions options;

    @Override
    void run(TidemarkClient client) {
      if (!DraftName.isDraft(name)) {
        throw Checks.bad("name the draft to publish, as in " + DraftName.of(name, "nightly"));
      }
      String collection = DraftName.owner(name);
      PublishResponse published =
          client
              .admin()
              .publishAndCount(collection, DraftName.shortName(name), options.request(expectSaved));
      output.result(
          published, () -> PublishOptions.describe("Published " + name, collection, published));
      ImportCommand.awaitService(client, collection, published.change(), output);
    }
  }

  @Command(
      name = "checkpoint",
      description = "Keep a collection's rows in the store, or list its checkpoints.")
  static final class Checkpoint extends ClientCommand {
    @Parameters(index = "0", paramLabel = "COLLECTION")
    String collection;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "NAME",
        description = "It replaces any of this name.")
    @Nullable String name;

    @Option(names = "--delete", description = "Delete the checkpoint instead.")
    boolean delete;

    @Override
    void run(TidemarkClient client) {
      Admin admin = client.admin();
      if (name == null && delete) {
        throw Checks.bad("name the checkpoint to delete");
      }
      CheckpointList list =
          name == null
              ? admin.checkpoints(collection)
              : delete
                  ? admin.deleteCheckpoint(collection, name)
                  : admin.checkpoint(collection, name);
      output.result(
          list,
          () -> list.checkpoints().isEmpty() ? collection + " has no checkpoints." : table(list));
    }

    private static String table(CheckpointList list) {
      var table = new Table("CHECKPOINT", "THROUGH", "SHARDS", "SIZE", "KEPT");
      for (CheckpointList.Entry each : list.checkpoints()) {
        table.add(
            each.name(),
            each.through(),
            each.shards(),
            ByteSize.format(each.bytes()),
            each.expiresInMs() == null
                ? "until deleted"
                : Math.ceilDiv(each.expiresInMs(), 3_600_000) + " h more");
      }
      return table.toString();
    }
  }

  @Command(name = "rollback", description = "Serve a checkpoint's rows again, as a new version.")
  static final class Rollback extends Switch {
    @Parameters(index = "0", paramLabel = "COLLECTION")
    String collection;

    @Parameters(index = "1", paramLabel = "CHECKPOINT")
    String checkpoint;

    @Override
    void run(TidemarkClient client) {
      long change = client.admin().rollback(collection, checkpoint);
      output.result(
          new WriteResponse(change),
          () -> switched("Rolled back to " + checkpoint, collection, change, ""));
      ImportCommand.awaitService(client, collection, change, output);
    }
  }

  static String switched(String what, String collection, long change, String more) {
    return "%s as change %d.%s For a day, 'tidemark rollback %s before-%d' undoes it."
        .formatted(what, change, more, collection, change);
  }
}
