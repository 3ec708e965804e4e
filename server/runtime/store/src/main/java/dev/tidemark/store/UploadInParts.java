package dev.tidemark.store;

import dev.tidemark.store.Multipart.Part;
import dev.tidemark.store.Multipart.Receipt;
import dev.tidemark.store.Multipart.Upload;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Uploads a large file in parts, side by side, so that a failed request repeats one part. An upload
 * that fails takes its parts away. Those of a process that was killed are left to the sweep.
 */
final class UploadInParts {
  private static final Logger LOG = LoggerFactory.getLogger(UploadInParts.class);

  static final long PART_BYTES = 8 << 20;

  /** The most that S3 takes. */
  private static final int MAX_PARTS = 10_000;

  /** How long a failed upload waits for its abort, in case its process is about to end. */
  private static final long ABORT_MS = 2_000;

  private static final int MAX_UPLOADS = 3;

  private UploadInParts() {}

  /** Parts cost two more round trips, which a shorter file would not win back. */
  static boolean suits(Payload payload) {
    return payload.length() > 2 * PART_BYTES;
  }

  /** S3 never completes an upload that has met a conflict, so another is begun (S3FailureTest). */
  static void run(Multipart store, String key, Payload payload) throws IOException {
    for (int begun = 1; ; begun++) {
      try {
        upload(store, key, payload);
        return;
      } catch (ConflictException e) {
        if (begun == MAX_UPLOADS) {
          throw e;
        }
      }
    }
  }

  private static void upload(Multipart store, String key, Payload payload) throws IOException {
    Upload upload = store.begin(key);
    var receipts = new ConcurrentSkipListMap<Integer, Receipt>();
    try {
      Streams.UP.forEach(
          partsOf(payload),
          Streams.PER_OBJECT,
          part -> receipts.put(part.number(), store.put(upload, part)));
    } catch (IOException | RuntimeException e) {
      abortBriefly(store, upload);
      throw e;
    }
    var heard = new Completion();
    try {
      store.complete(upload, List.copyOf(receipts.values()), heard);
    } finally {
      if (heard.wasRefused()) {
        abortBriefly(store, upload);
      }
    }
  }

  private static void abortBriefly(Multipart store, Upload upload) {
    var _ =
        CompletableFuture.runAsync(() -> abort(store, upload), Thread::startVirtualThread)
            .completeOnTimeout(null, ABORT_MS, TimeUnit.MILLISECONDS)
            .join();
  }

  private static List<Part> partsOf(Payload payload) {
    long each = Math.max(PART_BYTES, Math.ceilDiv(payload.length(), MAX_PARTS));
    var parts = new ArrayList<Part>();
    for (long offset = 0; offset < payload.length(); offset += each) {
      long length = Math.min(each, payload.length() - offset);
      parts.add(new Part(parts.size() + 1, offset, payload.slice(offset, length)));
    }
    return parts;
  }

  private static void abort(Multipart store, Upload upload) {
    try {
      store.abort(upload);
    } catch (IOException e) {
      LOG.debug("Leaving the parts of {} to the sweep", upload.key(), e);
    }
  }
}
