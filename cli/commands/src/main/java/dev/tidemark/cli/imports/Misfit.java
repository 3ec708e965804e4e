package dev.tidemark.cli.imports;

/** A value that is sound, but needs a field that the collection lacks, or a wider one. */
final class Misfit extends RuntimeException {
  private static final long serialVersionUID = 1;

  Misfit(String problem) {
    super(problem);
  }
}
