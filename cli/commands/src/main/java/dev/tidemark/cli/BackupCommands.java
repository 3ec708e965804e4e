package dev.tidemark.cli;

import dev.tidemark.api.Checks;
import dev.tidemark.coordinator.backup.ArchiveRecovery;
import dev.tidemark.coordinator.backup.Backup;
import dev.tidemark.coordinator.backup.BackupLocation;
import dev.tidemark.coordinator.backup.CollectionRecovery;
import dev.tidemark.coordinator.backup.LiveCatalog;
import dev.tidemark.coordinator.backup.Manifest;
import dev.tidemark.coordinator.backup.Recovery;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.store.ObjectStore;
import dev.tidemark.wire.Wire;
import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The two directions in which data moves between a cluster and a backup. */
abstract class BackupCommands implements Callable<Integer> {
  private static final long NOTE_EVERY_NANOS = TimeUnit.SECONDS.toNanos(5);

  @Command(
      name = "backup",
      description = "Copy the catalog and its objects to a directory or a bucket.")
  static final class Take extends BackupCommands {
    @Option(names = "--collection", paramLabel = "NAME", description = "Back up only this one.")
    @Nullable String collection;

    @Override
    Manifest transfer(
        LiveCatalog catalog, ObjectStore objects, BackupLocation backup, LongConsumer progress)
        throws IOException {
      return Backup.take(
          catalog, objects, backup, collection, System.currentTimeMillis(), progress);
    }

    @Override
    String done() {
      return "Backed up";
    }
  }

  @Command(name = "restore", description = "Fill a new cluster from a backup or an archive.")
  static final class Restore extends BackupCommands {
    @Mixin AssumeStopped assumeStopped;

    @ArgGroup(exclusive = false)
    @Nullable CollectionRestore one;

    @Override
    void run(RemoteCatalog catalog, ObjectStore objects, BackupLocation backup) throws IOException {
      if (one == null) {
        super.run(catalog, objects, backup);
      } else {
        Manifest manifest = backup.manifest();
        var recovery = new CollectionRecovery(catalog, objects, backup, super::copied);
        one.run(recovery, manifest.catalog(), manifest.takenAtMs(), output);
      }
    }

    @ArgGroup(exclusive = false)
    @Nullable ArchiveOptions archive;

    @Override
    public Integer call() throws IOException {
      if (archive == null) {
        return super.call();
      }
      if (location != null || one != null || (store != null && !store.equals(archive.store))) {
        throw new ParameterException(
            spec.commandLine(),
            "--archive restores in place, so give no backup, --collection or other --store");
      }
      try (Wire wire = group.connect();
          ObjectStore objects = ObjectStore.openExisting(archive.store)) {
        var catalog = new RemoteCatalog(wire, group.coordinators);
        ArchiveRecovery.Result result =
            new ArchiveRecovery(catalog, objects, assumeStopped.given, System::currentTimeMillis)
                .restore(archive.wanted());
        result.notes().forEach(output::note);
        report(result.manifest());
      }
      return 0;
    }

    @Override
    Manifest transfer(
        LiveCatalog catalog, ObjectStore objects, BackupLocation backup, LongConsumer progress)
        throws IOException {
      return Recovery.restore(
          catalog, objects, backup, assumeStopped.given, System::currentTimeMillis, progress);
    }

    @Override
    String done() {
      return "Restored";
    }
  }

  record Summary(String takenAt, int collections, int objects, long bytes, long copiedBytes) {}

  @Spec CommandSpec spec;
  @Mixin GroupOptions group;
  @Mixin Output output;

  @Parameters(
      arity = "0..1",
      paramLabel = "BACKUP",
      description = "A directory, or s3://bucket/prefix with a store's options.")
  @Nullable String location;

  @Option(
      names = "--store",
      paramLabel = "LOCATION",
      description = "The cluster's store, as its nodes are given it.")
  @Nullable String store;

  private long copiedBytes;
  private long notedAt = System.nanoTime();

  abstract Manifest transfer(
      LiveCatalog catalog, ObjectStore objects, BackupLocation backup, LongConsumer progress)
      throws IOException;

  abstract String done();

  @Override
  public Integer call() throws IOException {
    if (location == null || store == null) {
      throw new ParameterException(
          spec.commandLine(), "give the backup, and the cluster's --store");
    }
    if (location.matches("[a-z][a-z0-9]+:/.*") && !location.startsWith("s3://")) {
      throw Checks.bad("a backup is a directory on this machine, or s3://bucket/prefix");
    }
    try (Wire wire = group.connect();
        ObjectStore objects = ObjectStore.openExisting(store);
        BackupLocation backup = BackupLocation.open(location)) {
      run(new RemoteCatalog(wire, group.coordinators), objects, backup);
    }
    return 0;
  }

  void run(RemoteCatalog catalog, ObjectStore objects, BackupLocation backup) throws IOException {
    report(transfer(catalog, objects, backup, this::copied));
  }

  private synchronized void copied(long bytes) {
    copiedBytes += bytes;
    if (System.nanoTime() - notedAt > NOTE_EVERY_NANOS) {
      notedAt = System.nanoTime();
      output.note("Copied " + ByteSize.format(copiedBytes) + " so far.");
    }
  }

  synchronized void report(Manifest manifest) {
    var summary =
        new Summary(
            Instant.ofEpochMilli(manifest.takenAtMs()).toString(),
            (int)
                manifest.catalog().collections().stream()
                    .filter(state -> state.draft() == null)
                    .count(),
            manifest.objects().size(),
            manifest.bytes(),
            copiedBytes);
    output.result(
        summary,
        () ->
            "%s %d collection%s as of %s: %s, of which %s had to be copied."
                .formatted(
                    done(),
                    summary.collections(),
                    summary.collections() == 1 ? "" : "s",
                    summary.takenAt(),
                    ByteSize.format(summary.bytes()),
                    ByteSize.format(summary.copiedBytes())));
  }
}
