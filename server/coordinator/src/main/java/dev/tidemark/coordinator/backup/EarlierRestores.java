package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.core.catalog.history.Restore;
import dev.tidemark.core.protocol.Coordinators;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a clock that is behind from giving out the numbers of an earlier restore again. Each
 * restore notes its {@link Restore#base} wherever a later one may look: in the backup, and in the
 * store.
 *
 * <p>A restore is refused, and not moved past the note. Its numbers would be ahead of the time of
 * day, and so of every later break and of a restore that sees no note.
 *
 * @param own of the cluster that is being restored into
 * @param source that the backup was taken of
 */
record EarlierRestores(BackupLocation backup, Tenancy store, Coordinators own, long source) {
  private static final Logger LOG = LoggerFactory.getLogger(EarlierRestores.class);
  private static final Pattern NOTE = Pattern.compile("([0-9a-f]{1,16})-([0-9]{1,18})$");

  void requireBelow(long base, CatalogImage live) throws IOException {
    requireBelow(base, backup.restores(), "backup");
    requireBelow(base, store.restores(), "store");
    // The list of cells is numbered from the first cell's last restore, and the others keep it.
    CellDirectory.Image cells = live.directory();
    if (cells != null && cells.cells().revision() >= base) {
      throw behind("that the other cells have seen");
    }
  }

  private void requireBelow(long base, List<String> files, String place) {
    for (String file : files) {
      Matcher note = NOTE.matcher(file);
      if (note.find()
          && Long.parseUnsignedLong(note.group(1), 16) != own.group()
          && Long.parseLong(note.group(2)) >= base) {
        throw behind(
            "that the %s notes in %s. Set the clock or, if no client has used that restore, delete the note"
                .formatted(place, file));
      }
    }
  }

  static TidemarkException behind(String which) {
    return new TidemarkException(
        ErrorCode.CONFLICT, "this machine's clock is behind an earlier restore " + which);
  }

  /** The clusters that the backup has been restored into. */
  List<Coordinators> heirs() throws IOException {
    var heirs = new LinkedHashSet<Coordinators>();
    for (String file : backup.restores()) {
      Matcher note = NOTE.matcher(file);
      if (note.find()) {
        heirs.add(
            new Coordinators(Long.parseUnsignedLong(note.group(1), 16), backup.addressesIn(file)));
      }
    }
    return List.copyOf(heirs);
  }

  void noteInBackup(long base) throws IOException {
    backup.addRestore(note(base), own.addresses());
  }

  /** From then on, the source's files in the store no longer show that it is the source's. */
  void noteInStore(long base) throws IOException {
    store.addRestore(source, note(base));
  }

  /** The restore has taken effect and cannot be run again, so this does not fail it. */
  void noteOutcome(long base) {
    try {
      noteInStore(base);
      noteInBackup(base);
    } catch (IOException e) {
      LOG.warn("The restore is done, and its notes say only when it began: {}", e.toString());
    }
  }

  private String note(long base) {
    return Long.toHexString(own.group()) + "-" + base;
  }
}
