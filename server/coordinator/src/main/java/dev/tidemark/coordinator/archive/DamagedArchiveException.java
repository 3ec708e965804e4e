package dev.tidemark.coordinator.archive;

import java.io.IOException;

/**
 * A file of the archive is missing, or has other bytes than were written. Retrying will not help.
 */
public final class DamagedArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  DamagedArchiveException(String what) {
    super(what);
  }
}
