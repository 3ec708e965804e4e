package dev.tidemark.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A prefix of an S3 bucket. */
final class S3Backend implements Backend {
  /** The most keys that S3 lists or deletes in one request. */
  private static final int MAX_KEYS = 1_000;

  private static final String OVERWRITE_PROBE = "probes/if-none-match";

  private static final int SERVICE_UNAVAILABLE = 503;
  private static final int BEING_WRITTEN = 409;
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final S3Client s3;
  private final String bucket;
  private final String prefix;
  private final S3Location location;
  private final S3Uploads uploads;

  S3Backend(S3Location location) {
    s3 = S3Clients.create(location);
    bucket = location.bucket();
    prefix = location.prefix();
    this.location = location;
    uploads = new S3Uploads(s3, location);
  }

  @Override
  public void put(String key, Payload payload) throws IOException {
    var _ = uploads.create(key, payload);
  }

  @Override
  public void requireSafeRetries() throws IOException {
    Payload note =
        Payload.of("This file must refuse to be overwritten.\n".getBytes(StandardCharsets.UTF_8));
    for (int tries = 0; tries < 2; tries++) {
      if (!uploads.create(OVERWRITE_PROBE, note)) {
        return;
      }
    }
    throw new IOException(
        "the S3 server ignores If-None-Match, so a repeated upload could destroy a saved file. Use a server that has conditional writes");
  }

  @Override
  public Multipart multipart() {
    return uploads;
  }

  @Override
  public Optional<InputStream> open(String key, long offset, long length) throws IOException {
    String range = "bytes=" + offset + "-" + (offset + length - 1);
    try {
      return Optional.of(
          new Body(
              Interruptible.call(
                  () -> s3.getObject(get -> get.bucket(bucket).key(prefix + key).range(range)))));
    } catch (NoSuchKeyException e) {
      return Optional.empty();
    } catch (SdkException | UncheckedIOException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == RANGE_NOT_SATISFIABLE) {
        return Optional.of(InputStream.nullInputStream());
      }
      throw failure(location, "read " + key, e);
    }
  }

  @Override
  public void delete(List<String> keys) throws IOException {
    var errors = new ArrayList<S3Error>();
    for (int from = 0; from < keys.size(); from += MAX_KEYS) {
      List<ObjectIdentifier> batch =
          keys.subList(from, Math.min(keys.size(), from + MAX_KEYS)).stream()
              .map(key -> ObjectIdentifier.builder().key(prefix + key).build())
              .toList();
      try {
        // S3 answers 200 even when some of the deletes failed.
        errors.addAll(
            Interruptible.call(
                    () ->
                        s3.deleteObjects(
                            r -> r.bucket(bucket).delete(d -> d.objects(batch).quiet(true))))
                .errors());
      } catch (SdkException | UncheckedIOException e) {
        throw failure(location, "delete files", e);
      }
    }
    if (!errors.isEmpty()) {
      S3Error first = errors.getFirst();
      String message = "S3 did not delete " + first.key() + ": " + first.message();
      throw new PartialDeleteException(
          errors.stream().map(error -> error.key().substring(prefix.length())).toList(),
          errors.stream().anyMatch(error -> "SlowDown".equals(error.code()))
              ? new SlowDownException(message, null)
              : new IOException(message));
    }
  }

  @Override
  public List<String> list(String folder, String after, int limit) throws IOException {
    return page(folder, after, limit).stream().map(this::keyOf).toList();
  }

  /** As {@link #list}, with each file's length and ETag. */
  SortedMap<String, Volume.Listed> describe(String folder, String after, int limit)
      throws IOException {
    var files = new TreeMap<String, Volume.Listed>();
    for (S3Object file : page(folder, after, limit)) {
      files.put(keyOf(file), new Volume.Listed(file.size(), Objects.toString(file.eTag(), "")));
    }
    return files;
  }

  private String keyOf(S3Object file) {
    return file.key().substring(prefix.length());
  }

  private List<S3Object> page(String folder, String after, int limit) throws IOException {
    try {
      // A page may be short without being the last, so the paginator fills the list.
      return Interruptible.call(
          () ->
              s3
                  .listObjectsV2Paginator(
                      request ->
                          request
                              .bucket(bucket)
                              .prefix(prefix + folder)
                              .startAfter(after.isEmpty() ? null : prefix + after)
                              .maxKeys(Math.min(limit, MAX_KEYS)))
                  .stream()
                  .flatMap(page -> contentsOf(page).stream())
                  .limit(limit)
                  .toList());
    } catch (SdkException | UncheckedIOException e) {
      throw failure(location, "list files", e);
    }
  }

  /** The SDK reads a 200 whose body never came as the last page, with no keys (S3FailureTest). */
  private static List<S3Object> contentsOf(ListObjectsV2Response page) {
    Boolean hasMore = page.isTruncated();
    if (hasMore == null
        || (hasMore && Objects.toString(page.nextContinuationToken(), "").isEmpty())) {
      throw SdkException.create("the reply was cut short", null);
    }
    return page.contents();
  }

  @Override
  public void close() {
    s3.close();
  }

  static IOException failure(S3Location location, String action, RuntimeException cause) {
    String message =
        "cannot "
            + action
            + " in s3://"
            + location.bucket()
            + "/"
            + location.prefix()
            + ": "
            + cause.getMessage();
    return switch (cause) {
      case S3Exception e when e.isThrottlingException() || e.statusCode() == SERVICE_UNAVAILABLE ->
          new SlowDownException(message, cause);
      case S3Exception e when e.statusCode() == BEING_WRITTEN ->
          new ConflictException(message, cause);
      default -> new IOException(message, cause);
    };
  }

  /** Tells a broken connection, which may look like the end of the stream, from a short file. */
  private final class Body extends BulkStream {
    private final ResponseInputStream<GetObjectResponse> response;
    private long left;

    Body(ResponseInputStream<GetObjectResponse> response) {
      super(response);
      this.response = response;
      left = Objects.requireNonNullElse(response.response().contentLength(), Long.MAX_VALUE);
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
      try {
        int read =
            source.available() > 0
                ? source.read(buffer, offset, length)
                : Interruptible.call(() -> source.read(buffer, offset, length));
        if (read < 0 && left > 0) {
          throw new IOException("the connection to S3 closed during a read");
        }
        left -= Math.max(read, 0);
        return read;
      } catch (SdkException e) {
        throw failure(location, "read a file", e);
      }
    }

    @Override
    public void close() throws IOException {
      if (left > 0) {
        response.abort(); // Closing alone may read the rest, to reuse the connection.
      }
      super.close();
    }
  }
}
