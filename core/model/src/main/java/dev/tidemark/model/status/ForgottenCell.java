package dev.tidemark.model.status;

/** How the processes of a cell that was written off say so, and how a launcher knows them. */
public final class ForgottenCell {
  private ForgottenCell() {}

  public static String notice(String cell) {
    return "cell " + cell + " was forgotten; stop it, or restore its backup into a new cell";
  }
}
