package dev.tidemark.coordinator.backup;

import java.io.IOException;

/** A restore's source lacks a file, or has it with other bytes. */
final class DamagedSourceException extends IOException {
  private static final long serialVersionUID = 1;

  final String file;

  DamagedSourceException(String message, String file) {
    super(message);
    this.file = file;
  }
}
