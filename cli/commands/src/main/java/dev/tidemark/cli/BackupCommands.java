package dev.tidemark.cli;

import dev.tidemark.api.Checks;
import dev.tidemark.coordinator.archive.ArchiveReader;
import dev.tidemark.coordinator.archive.ArchivedState;
import dev.tidemark.coordinator.backup.ArchiveRecovery;
import dev.tidemark.coordinator.backup.Backup;
import dev.tidemark.coordinator.backup.BackupLocation;
import dev.tidemark.coordinator.backup.CollectionRecovery;
import dev.tidemark.coordinator.backup.LastBackup;
import dev.tidemark.coordinator.backup.Manifest;
import dev.tidemark.coordinator.backup.Recovery;
import dev.tidemark.coordinator.backup.RemoteCatalog;
import dev.tidemark.coordinator.backup.StoreSource;
import dev.tidemark.core.protocol.Coordinators;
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

    @Option(
        names = "--drop",
        description =
            "Then drop that collection, unless it has acknowledged anything that the backup lacks.")
    boolean drop;

    @Option(
        names = "--dropped",
        paramLabel = "ID",
        description =
            "Back up the checkpoint that its drop left. `tidemark dropped` lists the ids.")
    @Nullable Long dropped;

    @Override
    void run(RemoteCatalog catalog, ObjectStore objects, BackupLocation backup) throws IOException {
      if (dropped != null && (drop || collection == null)) {
        throw new ParameterException(
            spec.commandLine(), "--dropped needs --collection, and no --drop");
      } else if (!drop) {
        super.run(catalog, objects, backup);
      } else if (collection == null) {
        throw new ParameterException(spec.commandLine(), "--drop needs --collection");
      } else {
        report(
            new LastBackup(catalog, Checks.collectionName(collection))
                .takeAndDrop(
                    catalog.image(), () -> transfer(catalog, objects, backup, super::copied)));
      }
    }

    @Override
    Manifest transfer(
        RemoteCatalog catalog, ObjectStore objects, BackupLocation backup, LongConsumer progress)
        throws IOException {
      long nowMs = System.currentTimeMillis();
      return dropped == null || collection == null
          ? Backup.take(catalog, objects, backup, collection, nowMs, progress)
          : Backup.takeDropped(catalog, objects, backup, collection, dropped, nowMs, progress);
    }

    @Override
    String done() {
      return "Backed up";
    }
  }

  @Command(
      name = "restore",
      description = "Fill a new cluster, or add one collection, from a backup or an archive.")
  static final class Restore extends BackupCommands {
    @Option(
        names = "--replace",
        description =
            "Take the place of the backup's cluster, which ends it for good. Without this, the new cluster is a copy. --archive always replaces.")
    boolean replace;

    @Mixin OldCluster old;

    @ArgGroup(exclusive = false)
    @Nullable CollectionRestore one;

    @ArgGroup(exclusive = false)
    @Nullable ArchiveOptions archive;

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

    @Override
    public Integer call() throws IOException {
      if (one != null && (replace || old.store != null)) {
        throw new ParameterException(
            spec.commandLine(),
            "--collection replaces no cluster, so give neither --replace nor --old-store");
      }
      if (old.store != null && (archive == null ? !replace : !old.store.equals(archive.store))) {
        throw new ParameterException(
            spec.commandLine(),
            archive == null
                ? "--old-store needs --replace"
                : "--archive names the old store, so give no other --old-store");
      }
      if (archive == null) {
        return super.call();
      }
      if (location != null) {
        throw new ParameterException(spec.commandLine(), "give a backup or --archive, not both");
      }
      if (one == null && store != null && !store.equals(archive.store)) {
        throw new ParameterException(
            spec.commandLine(),
            "without --collection, --archive restores in place, so give no other --store");
      }
      try (Wire wire = group.connect();
          ObjectStore archived = ObjectStore.openExisting(archive.store)) {
        var catalog = new RemoteCatalog(wire, group.coordinators);
        if (one == null) {
          restoreAll(catalog, archived, archive);
        } else {
          restoreOne(catalog, archived, archive, one);
        }
      }
      return 0;
    }

    private void restoreAll(RemoteCatalog catalog, ObjectStore archived, ArchiveOptions from)
        throws IOException {
      ArchiveRecovery.Result result =
          new ArchiveRecovery(
                  catalog,
                  archived,
                  old.evictor(output),
                  from.assumeComplete,
                  System::currentTimeMillis)
              .restore(from.wanted());
      result.notes().forEach(output::note);
      report(result.manifest());
    }

    private void restoreOne(
        RemoteCatalog catalog, ObjectStore archived, ArchiveOptions from, CollectionRestore which)
        throws IOException {
      try (ObjectStore objects = ObjectStore.openExisting(store == null ? from.store : store)) {
        ArchivedState state =
            new ArchiveReader(archived.archive(), catalog.archiveEnds()).read(from.wanted());
        var cluster =
            new Coordinators(state.cluster(), archived.tenancy().addresses(state.cluster()));
        RemoteCatalog owner = catalog.reach(cluster).orElse(null);
        if (owner != null && !state.isConfirmed()) { // Only its own nodes know where it ends.
          state = new ArchiveReader(archived.archive(), owner.archiveEnds()).read(from.wanted());
        }
        state.notes().forEach(output::note);
        var source = new StoreSource(archived, owner);
        if (!from.assumeComplete) {
          state = source.complete(state, from.wanted(), which.collection);
        }
        var recovery = new CollectionRecovery(catalog, objects, source, super::copied);
        source.restore(
            state, from.wanted(), each -> which.run(recovery, each.image(), each.timeMs(), output));
      }
    }

    @Override
    Manifest transfer(
        RemoteCatalog catalog, ObjectStore objects, BackupLocation backup, LongConsumer progress)
        throws IOException {
      var recovery = new Recovery(catalog, objects, backup, System::currentTimeMillis, progress);
      if (!replace) {
        Manifest copied = recovery.copy();
        output.note(
            "This is a copy, since --replace was not given. The backup's cluster is left alone, and so are its clients.");
        return copied;
      }
      try (ObjectStore oldStore = old.openStore()) {
        Recovery.Replaced replaced = recovery.replace(oldStore, old.evictor(output));
        if (replaced.hasNewIdentity()) {
          output.note(
              "Without the old store, the cluster has a new identity. Restart its clients, unless another cell has survived and joins it.");
        }
        return replaced.manifest();
      }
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
      RemoteCatalog catalog, ObjectStore objects, BackupLocation backup, LongConsumer progress)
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
