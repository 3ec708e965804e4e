package dev.tidemark.coordinator;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.TidemarkException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;

/**
 * The catalogs that are on their way to or from an operator's command, each in a file without a
 * name. One whose command has gone is pushed out by later ones.
 */
final class Spool implements Closeable {
  private static final int MAX_FILES = 4;

  private final Path directory;
  private final SequencedMap<Long, FileChannel> files = new LinkedHashMap<>(8, 0.75f, true);

  Spool(Path directory) {
    this.directory = directory;
  }

  synchronized FileChannel create(long transfer) throws IOException {
    remove(files.size() < MAX_FILES ? transfer : files.firstEntry().getKey());
    Path file = directory.resolve("transfer-" + UUID.randomUUID());
    FileChannel channel = FileChannel.open(file, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE);
    files.put(transfer, channel);
    return channel;
  }

  synchronized FileChannel get(long transfer) {
    FileChannel file = files.get(transfer);
    if (file == null) {
      throw new TidemarkException(ErrorCode.UNAVAILABLE, "the catalog's transfer broke off");
    }
    return file;
  }

  synchronized void remove(long transfer) throws IOException {
    FileChannel file = files.remove(transfer);
    if (file != null) {
      file.close();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    while (!files.isEmpty()) {
      remove(files.firstEntry().getKey());
    }
  }
}
