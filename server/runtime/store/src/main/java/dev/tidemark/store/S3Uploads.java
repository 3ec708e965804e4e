package dev.tidemark.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.ServerSideEncryption;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * Writes to S3, in one request or in parts, and never overwrites. Some servers undo an overwrite
 * that is cut short by deleting the object, so a hedge that lost its race could destroy what the
 * winner saved.
 */
final class S3Uploads implements Multipart {
  private static final int NOT_FOUND = 404;
  private static final int ALREADY_THERE = 412;

  private final S3Client s3;
  private final S3Location location;
  private final String bucket;
  private final String prefix;
  private final @Nullable ServerSideEncryption encryption;

  S3Uploads(S3Client s3, S3Location location) {
    this.s3 = s3;
    this.location = location;
    this.bucket = location.bucket();
    this.prefix = location.prefix();
    this.encryption = location.kmsKey() == null ? null : ServerSideEncryption.AWS_KMS;
  }

  /** Uploads in one request. False if the key was there already. */
  boolean create(String key, Payload payload) throws IOException {
    try (var body = new S3UploadBody(payload)) {
      var request =
          PutObjectRequest.builder()
              .bucket(bucket)
              .key(prefix + key)
              .ifNoneMatch("*")
              .serverSideEncryption(encryption)
              .ssekmsKeyId(location.kmsKey())
              .checksumCRC32C(body.checksum())
              .build();
      body.send(bytes -> s3.putObject(request, bytes));
      return true;
    } catch (SdkException | UncheckedIOException e) {
      if (hasStatus(e, ALREADY_THERE)) {
        return false;
      }
      throw S3Backend.failure(location, "write " + key, e);
    }
  }

  @Override
  public Upload begin(String key) throws IOException {
    var request =
        CreateMultipartUploadRequest.builder()
            .bucket(bucket)
            .key(prefix + key)
            .serverSideEncryption(encryption)
            .ssekmsKeyId(location.kmsKey())
            .checksumAlgorithm(ChecksumAlgorithm.CRC32_C)
            .build();
    String id = call("write " + key, () -> s3.createMultipartUpload(request)).uploadId();
    if (id == null) {
      throw new IOException("cannot write " + key + ": the reply was cut short");
    }
    return new Upload(key, id, Instant.now());
  }

  @Override
  public Receipt put(Upload upload, Part part) throws IOException {
    try (var body = new S3UploadBody(part.bytes())) {
      var request =
          UploadPartRequest.builder()
              .bucket(bucket)
              .key(prefix + upload.key())
              .uploadId(upload.id())
              .partNumber(part.number())
              .checksumCRC32C(body.checksum())
              .build();
      String tag = body.send(bytes -> s3.uploadPart(request, bytes)).eTag();
      return new Receipt(part.number(), tag, request.checksumCRC32C());
    } catch (SdkException | UncheckedIOException e) {
      throw S3Backend.failure(location, "write " + upload.key(), e);
    }
  }

  @Override
  public void complete(Upload upload, List<Receipt> parts, Completion heard) throws IOException {
    String action = "write " + upload.key();
    var request =
        CompleteMultipartUploadRequest.builder()
            .bucket(bucket)
            .key(prefix + upload.key())
            .uploadId(upload.id())
            .ifNoneMatch("*")
            .overrideConfiguration(
                it -> it.putExecutionAttribute(S3Clients.ON_READ, heard::replyGoesOn))
            .multipartUpload(all -> all.parts(parts.stream().map(S3Uploads::completed).toList()))
            .build();
    heard.sending();
    try {
      // S3 sends its 200 before it knows the outcome, so a reply that was cut short proves nothing.
      if (call(action, () -> s3.completeMultipartUpload(request)).eTag() != null) {
        return;
      }
    } catch (IOException e) {
      if (hasStatus(e.getCause(), ALREADY_THERE)) {
        heard.refused();
        return;
      } else if (e instanceof ConflictException) {
        heard.refused();
        throw e;
      } else if (!hasStatus(e.getCause(), NOT_FOUND)) {
        throw e;
      }
      // Either an attempt whose answer was lost has completed it, or a sweep has aborted it.
    }
    call(action, () -> s3.headObject(head -> head.bucket(bucket).key(request.key())));
  }

  private static CompletedPart completed(Receipt part) {
    return CompletedPart.builder()
        .partNumber(part.number())
        .eTag(part.tag())
        .checksumCRC32C(part.checksum())
        .build();
  }

  @Override
  public void abort(Upload upload) throws IOException {
    try {
      call(
          "abort the upload of " + upload.key(),
          () ->
              s3.abortMultipartUpload(
                  it -> it.bucket(bucket).key(prefix + upload.key()).uploadId(upload.id())));
    } catch (IOException e) {
      if (!hasStatus(e.getCause(), NOT_FOUND)) {
        throw e;
      }
    }
  }

  @Override
  public List<Upload> unfinished() throws IOException {
    var pages = s3.listMultipartUploadsPaginator(list -> list.bucket(bucket).prefix(prefix));
    return call(
        "list unfinished uploads", () -> pages.uploads().stream().map(this::found).toList());
  }

  private Upload found(MultipartUpload upload) {
    return new Upload(
        upload.key().substring(prefix.length()),
        upload.uploadId(),
        Objects.requireNonNullElseGet(upload.initiated(), Instant::now));
  }

  private <T> T call(String action, Hedger.Attempt<T> request) throws IOException {
    try {
      return Interruptible.call(request);
    } catch (SdkException | UncheckedIOException e) {
      throw S3Backend.failure(location, action, e);
    }
  }

  private static boolean hasStatus(@Nullable Throwable failure, int status) {
    return failure instanceof S3Exception refusal && refusal.statusCode() == status;
  }
}
