package dev.tidemark.coordinator.backup;

import dev.tidemark.core.catalog.CatalogImage;
import dev.tidemark.core.catalog.CellDirectory;
import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.store.Tenancy;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The restores that have filled a store, or that have replaced its cluster from another store.
 *
 * @param own the group that is being restored into, whose notes are those of earlier attempts
 */
record RestoreNotes(Tenancy store, long own) {
  private static final Pattern NOTE = Pattern.compile("([0-9a-f]{1,16})-([0-9]{1,18})$");

  private record Note(String file, long heir, long base) {}

  /** From then on, the source's files in the store no longer show that it is the source's. */
  void add(long source, long base) throws IOException {
    store.addRestore(source, Long.toHexString(own) + "-" + base);
  }

  /** The other groups that have been restored into. */
  List<Long> heirs() throws IOException {
    return others().stream().map(Note::heir).toList();
  }

  /**
   * Whether no restore has moved the store's cluster to another store. That one would run on beside
   * a second replacement, out of reach of this store's notes.
   */
  boolean endHere(boolean assumeStopped) throws IOException {
    List<Long> marked = store.marked();
    for (Note note : others()) {
      if (!marked.contains(note.heir()) && !store.isEvicted(note.heir())) {
        if (assumeStopped) {
          return false;
        }
        throw new TidemarkException(
            ErrorCode.CONFLICT,
            "cluster %x has replaced that store's cluster already, and has another store. Use that one or, if it is gone, add --assume-stopped"
                .formatted(note.heir()));
      }
    }
    return true;
  }

  /**
   * Keeps a clock that is behind from giving out an earlier restore's numbers again. To leap past
   * them would put the numbers ahead of the time of day, and so of every later break.
   */
  void requireBelow(long base, CatalogImage live) throws IOException {
    for (Note note : others()) {
      if (note.base() >= base) {
        throw behind(
            "that the store notes in %s. Set the clock or, if no client has used that restore, delete the note"
                .formatted(note.file()));
      }
    }
    // The list of cells is numbered from the first cell's last restore, and the others keep it.
    CellDirectory.Image cells = live.directory();
    if (cells != null && cells.cells().revision() >= base) {
      throw behind("that the other cells have seen");
    }
  }

  static TidemarkException behind(String which) {
    return new TidemarkException(
        ErrorCode.CONFLICT, "this machine's clock is behind an earlier restore " + which);
  }

  private List<Note> others() throws IOException {
    return store.restores().stream()
        .<Note>mapMulti(
            (file, notes) -> {
              Matcher name = NOTE.matcher(file);
              if (name.find()) {
                notes.accept(
                    new Note(
                        file,
                        Long.parseUnsignedLong(name.group(1), 16),
                        Long.parseLong(name.group(2))));
              }
            })
        .filter(note -> note.heir() != own)
        .toList();
  }
}
