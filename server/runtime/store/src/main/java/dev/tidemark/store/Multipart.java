package dev.tidemark.store;

import dev.tidemark.store.StoreObserver.Request;
import java.io.IOException;
import java.time.Instant;
import java.util.List;

/** The requests of uploads in parts. No reader sees any part until its upload is complete. */
interface Multipart {
  record Upload(String key, String id, Instant begun) {}

  /** Parts are numbered from 1. */
  record Part(int number, long offset, Payload bytes) {}

  /** What the store wants to be told of a part when its upload is completed. */
  record Receipt(int number, String tag, String checksum) {}

  /** What a {@link Backend} that wraps another does around each request. */
  interface Wrapper {
    <T> T run(Request kind, String key, long bytes, Hedger.Attempt<T> request) throws IOException;
  }

  Upload begin(String key) throws IOException;

  Receipt put(Upload upload, Part part) throws IOException;

  /** Has the effect of {@link Backend#put}, and may be repeated like it. */
  void complete(Upload upload, List<Receipt> parts, Completion heard) throws IOException;

  /** Deletes an upload's parts. It is no error if it has ended. */
  void abort(Upload upload) throws IOException;

  /** The uploads of any process that were neither completed nor aborted. */
  List<Upload> unfinished() throws IOException;

  default Multipart through(Wrapper wrapper) {
    return new Wrapped(this, wrapper);
  }

  record Wrapped(Multipart inner, Wrapper wrapper) implements Multipart {
    @Override
    public Upload begin(String key) throws IOException {
      return wrapper.run(Request.PUT, key, 0, () -> inner.begin(key));
    }

    @Override
    public Receipt put(Upload upload, Part part) throws IOException {
      return wrapper.run(
          Request.PUT, upload.key(), part.bytes().length(), () -> inner.put(upload, part));
    }

    @Override
    public void complete(Upload upload, List<Receipt> parts, Completion heard) throws IOException {
      wrapper.run(
          Request.PUT,
          upload.key(),
          0,
          new Hedger.Attempt<Upload>() {
            @Override
            public Upload make() throws IOException {
              inner.complete(upload, parts, heard);
              return upload;
            }

            @Override
            public long progress() {
              return heard.progress();
            }
          });
    }

    @Override
    public void abort(Upload upload) throws IOException {
      wrapper.run(
          Request.DELETE,
          upload.key(),
          0,
          () -> {
            inner.abort(upload);
            return upload;
          });
    }

    @Override
    public List<Upload> unfinished() throws IOException {
      return wrapper.run(Request.LIST, "", 0, inner::unfinished);
    }
  }
}
