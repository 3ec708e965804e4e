package dev.tidemark.store;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.AccessDeniedException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A {@link Volume} on S3, with the same retries and uploads in parts as the store has. */
public final class BucketVolume implements Volume {
  private static final int FORBIDDEN = 403;

  private final S3Location location;
  private final S3Backend plain;
  private final HedgedBackend backend;

  /** Takes a location as {@link ObjectStore#open(String)} does. */
  public BucketVolume(String url) {
    location = S3Location.parse(url);
    plain = new S3Backend(location);
    backend = new HedgedBackend(plain);
  }

  @Override
  public boolean isEmpty() throws IOException {
    // A console makes a folder as an empty file with the prefix for its key.
    return backend.list("", "", 2).stream().allMatch(String::isEmpty);
  }

  @Override
  public SortedMap<String, Listed> list(String folder) throws IOException {
    var files = new TreeMap<String, Listed>();
    SortedMap<String, Listed> page;
    do {
      String after = files.isEmpty() ? "" : files.lastKey();
      page = backend.listing(folder, () -> plain.describe(folder, after, Backend.PAGE));
      files.putAll(page);
    } while (page.size() == Backend.PAGE);
    return files;
  }

  @Override
  public Optional<InputStream> open(String key, long offset, long length) throws IOException {
    return backend.open(key, offset, length);
  }

  @Override
  public void put(String key, Filler filler) throws IOException {
    try (var file = new TemporaryFile()) {
      filler.fill(file.path());
      upload(key, file.path());
    }
  }

  private void upload(String key, Path file) throws IOException {
    try {
      backend.put(key, Payload.of(file));
    } catch (IOException e) {
      if (e.getCause() instanceof S3Exception refusal && refusal.statusCode() == FORBIDDEN) {
        throw new AccessDeniedException(this + key, null, refusal.getMessage());
      }
      throw e;
    }
  }

  @Override
  public boolean replaces() {
    return false;
  }

  @Override
  public void sync(String folder) {}

  @Override
  public void delete(List<String> keys) throws IOException {
    backend.delete(keys);
  }

  /** No sweep comes here, so this deletes the parts that a killed writer has left. */
  @Override
  public Closeable beginWriting() throws IOException {
    backend.requireSafeRetries();
    for (Multipart.Upload upload : backend.multipart().unfinished()) {
      if (UnfinishedUploads.isAbandoned(upload)) {
        backend.multipart().abort(upload);
      }
    }
    return () -> {};
  }

  @Override
  public void close() throws IOException {
    backend.close();
  }

  @Override
  public String toString() {
    return "s3://" + location.bucket() + "/" + location.prefix();
  }
}
