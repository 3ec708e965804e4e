package dev.tidemark.coordinator.log.files;

import dev.tidemark.coordinator.disk.DataDirectory;
import dev.tidemark.coordinator.group.Roster;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.ratis.util.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one way in which a directory is opened. Before Ratis sees it, it is reduced to what a {@link
 * LogSurvey} trusts, without padding, and all of that is synced. What was cut decides the rest:
 *
 * <table>
 *   <caption>What a member does about a cut</caption>
 *   <tr><th>cut<th>in a group<th>alone
 *   <tr><td>an entry that was cut short
 *       <td>goes on<td>goes on
 *   <tr><td>any other end that nothing shows to have been synced
 *       <td>goes on, as on an old disk<td>goes on after a break, so that no number is used twice
 *   <tr><td>an entry that was synced
 *       <td>counts as blank until it has caught up<td>refuses, until an operator accepts the loss
 * </table>
 *
 * <p>The roster is told first, and no file is changed in place. So a crash at any step leaves a
 * directory that opens to the same log. See {@code OpeningTest}.
 */
public final class Opening {
  private static final Logger LOG = LoggerFactory.getLogger(Opening.class);

  private final DataDirectory directory;
  private final RatisFolder folder;
  private final Roster roster;
  private final boolean alone;

  private Opening(DataDirectory directory, RatisFolder folder, Roster roster) {
    this.directory = directory;
    this.folder = folder;
    this.roster = roster;
    alone = roster.isAlone();
  }

  /** Leaves {@code folder} fit for Ratis, or throws and leaves it as it was. */
  public static AppliedMark open(DataDirectory directory, RatisFolder folder, Roster roster)
      throws IOException {
    return new Opening(directory, folder, roster).open();
  }

  /** Keeps a lone member's directory from opening, and returns what to tell the operator. */
  public static IOException markOld(DataDirectory directory, String evidence) throws IOException {
    String loss = "it is an old copy, since " + evidence;
    DurableFiles.replace(directory.old(), out -> out.write(loss.getBytes(StandardCharsets.UTF_8)));
    return refusal(directory, loss);
  }

  private static IOException refusal(DataDirectory directory, String loss) {
    return new IOException(
        ("the log in %s is damaged: %s. Put the files back as they last were, or restore a backup"
                + " into a new cluster. To go on with what the archive has, and without any other"
                + " change that is lost, create the file %s and start again")
            .formatted(directory.log(), loss, directory.acceptLoss()));
  }

  private AppliedMark open() throws IOException {
    OptionalLong applied = AppliedMark.read(directory.applied());
    boolean diverged = Files.exists(directory.diverged());
    LogSurvey survey =
        diverged
            ? LogSurvey.of(List.of(), List.of())
            : LogSurvey.of(folder.snapshots(), folder.logFiles());
    Optional<String> loss =
        diverged ? Optional.of("it differs from the majority's") : loss(survey, applied);
    if (loss.isPresent()) {
      admit(loss.get());
    }
    // An older copy of the directory shows no damage, and only its operator may know of it.
    boolean accepted = Files.exists(directory.acceptLoss());
    boolean breaks = alone && (loss.isPresent() || survey.isInDoubt() || accepted);
    if (breaks) {
      LOG.warn("The log is cut after entry {}, and all numbers jump", survey.end().index());
      var _ = roster.forceNow();
    }
    // Saved before the mark, or a kill before the founding would pass for a lost roster.
    if (alone && roster.group() == Roster.NO_GROUP) {
      roster.markBlank();
    }
    // A log that was lost whole must not pass for that of a new group, whose term is 0.
    folder.raiseTermTo(Math.max(survey.end().term(), loss.isPresent() ? 1 : 0));
    reduceTo(survey, breaks || loss.isPresent() || survey.isFlawed());
    // In a group, entries past the mark may yet be overruled. Alone, all that are synced stay.
    long end = survey.end().index();
    var mark =
        AppliedMark.create(directory.applied(), alone ? end : Math.min(end, applied.orElse(-1)));
    FileUtils.deleteFully(directory.pagesDraft());
    Files.deleteIfExists(directory.diverged());
    Files.deleteIfExists(directory.old());
    Files.deleteIfExists(directory.acceptLoss());
    DurableFiles.sync(directory.root());
    return mark;
  }

  private Optional<String> loss(LogSurvey survey, OptionalLong applied) throws IOException {
    Optional<String> entries = lostEntries(survey, applied);
    if (entries.isEmpty() && Files.exists(directory.old())) {
      entries = Optional.of(Files.readString(directory.old()));
    }
    // Only the mark shows that there was a roster. Earlier releases could leave a log without one.
    if (!alone || applied.isEmpty() || Files.exists(directory.roster())) {
      return entries;
    }
    String identity = directory.roster() + " is gone, and without it this is another cluster";
    return Optional.of(entries.map(also -> also + ". Also, " + identity).orElse(identity));
  }

  private Optional<String> lostEntries(LogSurvey survey, OptionalLong applied) throws IOException {
    // Without a mark, a sound entry after a bad one is taken to show that both were synced.
    long synced = Math.max(survey.synced(), applied.orElse(survey.lastSeen()));
    if (alone) {
      List<LogFile> files = folder.logFiles();
      if (files.isEmpty() && applied.isEmpty() && roster.group() != Roster.NO_GROUP) {
        return Optional.of("its files are gone");
      }
      // In a group, a kill while Ratis cuts a deposed leader's entries leaves a name too long.
      for (LogFile file : files) {
        synced = Math.max(synced, file.last().orElse(synced));
      }
    }
    long first = survey.end().index() + 1;
    if (synced < first) {
      return Optional.empty();
    }
    return Optional.of(
        first == 0
            ? "its start or its snapshot cannot be read, so no collection is left"
            : "it went at least to entry %d, and entry %d cannot be read".formatted(synced, first));
  }

  private void admit(String loss) throws IOException {
    if (!alone) {
      LOG.warn(
          "This member will catch up from the others, as the log in {} is damaged: {}",
          directory.log(),
          loss);
      roster.markBlank();
    } else if (!Files.exists(directory.acceptLoss())) {
      throw refusal(directory, loss);
    }
  }

  private void reduceTo(LogSurvey survey, boolean keepsTheRest) throws IOException {
    Set<Path> kept = new HashSet<>();
    if (survey.snapshot().isPresent()) {
      kept.addAll(folder.putInPlace(survey.snapshot().get()));
    }
    for (LogSurvey.Run run : survey.runs()) {
      kept.add(run.file().close(run.oldest(), run.newest()));
    }
    folder.sync();
    Path aside = directory.setAside().resolve(Long.toString(System.currentTimeMillis()));
    if (keepsTheRest) {
      Files.createDirectories(aside);
    }
    for (Path path : folder.contents()) {
      if (kept.contains(path)) {
        continue;
      }
      if (keepsTheRest) {
        Files.move(path, aside.resolve(path.getFileName()));
      } else {
        FileUtils.deleteFully(path);
      }
    }
    folder.sync();
    DurableFiles.sync(directory.log());
  }
}
