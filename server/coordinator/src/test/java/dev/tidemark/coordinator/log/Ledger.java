package dev.tidemark.coordinator.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.coordinator.disk.Format;
import dev.tidemark.wire.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A replica that is just the list of its entries. */
final class Ledger implements ReplicatedState {
  private final List<String> entries = new ArrayList<>();
  volatile int restores;
  volatile boolean diskFull;
  volatile boolean rejects;

  synchronized List<String> entries() {
    return List.copyOf(entries);
  }

  @Override
  public synchronized boolean apply(byte[] entry) {
    return !rejects && entries.add(new String(entry, UTF_8));
  }

  @Override
  public synchronized long summary() {
    return entries.hashCode();
  }

  @Override
  public DurableFiles.Writer capture() {
    List<String> captured = entries();
    return out -> {
      if (diskFull) {
        out.write(new byte[10]);
        throw new IOException("No space left on device");
      }
      Format.pack(captured, out);
    };
  }

  @Override
  public synchronized void restore(InputStream snapshot) throws IOException {
    entries.clear();
    Collections.addAll(entries, Format.unpack(snapshot, String[].class));
    restores++;
  }
}
