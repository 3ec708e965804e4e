package dev.tidemark.model.status;

/** How the processes of a cell that was written off say so, and how a launcher knows them. */
public final class ForgottenCell {
  /** What an evicted cluster says. It does not ask the first cell which of the two it was. */
  public static final String EVICTED =
      "a restore has put another cluster in this one's place, or this cell was forgotten; stop it";

  private ForgottenCell() {}

  public static String notice(String cell) {
    return "cell " + cell + " was forgotten; stop it, or restore its backup into a new cell";
  }
}
