package dev.tidemark.cli.imports;

/** An import cannot go on. The message names the cause and, if there is one, the line. */
public final class ImportException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public ImportException(String message) {
    super(message);
  }

  ImportException(String message, Throwable cause) {
    super(message, cause);
  }

  ImportException(long line, String problem) {
    super("line " + line + ": " + problem);
  }

  ImportException(long line, String problem, Throwable cause) {
    super("line " + line + ": " + problem, cause);
  }
}
