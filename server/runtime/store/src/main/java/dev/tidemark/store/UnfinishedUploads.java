package dev.tidemark.store;

import dev.tidemark.model.FileName;
import dev.tidemark.store.Multipart.Upload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;

/**
 * The uploads in parts that had not ended at one moment. Some are under way, and some were left by
 * a process that was killed. Their parts take room, though no listing of files shows them.
 */
public final class UnfinishedUploads {
  /** No upload takes this long. A lost object that was being put back has a file that is in use. */
  private static final Duration ABANDONED = Duration.ofDays(1);

  private final Multipart store;
  private final List<Upload> uploads;

  UnfinishedUploads(Multipart store) throws IOException {
    this.store = store;
    this.uploads =
        store.unfinished().stream()
            .filter(each -> FileName.parse(fileOf(each)).isPresent())
            .toList();
  }

  /** The files that they are for. */
  public List<String> files() {
    return uploads.stream().map(UnfinishedUploads::fileOf).distinct().toList();
  }

  /** Deletes the parts of those for files that nobody can use any more, and of very old ones. */
  public void abort(Collection<String> unusedFiles) throws IOException {
    for (Upload upload : uploads) {
      if (unusedFiles.contains(fileOf(upload)) || isAbandoned(upload)) {
        store.abort(upload);
      }
    }
  }

  static boolean isAbandoned(Upload upload) {
    return upload.begun().isBefore(Instant.now().minus(ABANDONED));
  }

  private static String fileOf(Upload upload) {
    return ObjectStore.fileOf(upload.key());
  }
}
