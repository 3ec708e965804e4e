package dev.tidemark.cli;

import dev.tidemark.coordinator.archive.ArchiveReader;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Which state of which archive a restore takes. */
final class ArchiveOptions {
  @Option(
      names = "--archive",
      required = true,
      paramLabel = "STORE",
      description = "Restore from the archive in this store, and not from a backup.")
  String store;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      converter = Time.class,
      description = "Take the state of that time, as in 2027-01-31T09:30:00Z. Default: the latest.")
  @Nullable Instant at;

  @Option(
      names = "--up-to-damage",
      description = "If files are damaged or missing, restore what can be restored without them.")
  boolean upToDamage;

  @Option(
      names = "--assume-complete",
      description =
          "Go ahead though no running node or worker knows where the archive should end. If the store is an older copy, later writes are lost.")
  boolean assumeComplete;

  @Option(
      names = "--of-cluster",
      paramLabel = "ID",
      converter = ClusterId.class,
      description = "Whose archive, if several clusters have used the store.")
  long cluster;

  ArchiveReader.Wanted wanted() {
    return new ArchiveReader.Wanted(
        at == null ? ArchiveReader.Wanted.LATEST.atMs() : at.toEpochMilli(), cluster, upToDamage);
  }

  /** A time in the future is a mistake, often of the zone, and would bring the latest state. */
  static final class Time implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      Instant time;
      try {
        time = OffsetDateTime.parse(text.strip().replace(' ', 'T')).toInstant();
      } catch (DateTimeParseException _) {
        throw new TypeConversionException(
            "give a date, a time and a zone, as in 2027-01-31T09:30:00Z or 2027-01-31T10:30+01:00");
      }
      if (time.isAfter(Instant.now()) || time.isBefore(Instant.EPOCH)) {
        throw new TypeConversionException(
            "give a time between 1970 and now, which is " + Instant.now());
      }
      return time;
    }
  }

  static final class ClusterId implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      if (!text.matches("[0-9a-f]{1,16}")) {
        throw new TypeConversionException("a cluster's id has up to 16 hexadecimal digits");
      }
      return Long.parseUnsignedLong(text, 16);
    }
  }
}
