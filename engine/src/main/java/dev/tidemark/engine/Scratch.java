package dev.tidemark.engine;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tidemark.model.StoredObject;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.lucene.util.IOSupplier;
import org.apache.lucene.util.IOUtils;

/**
 * The disk that one job builds on. Its files lose their names as they are opened, so a process that
 * is killed leaves none behind. What was built in it can be read until it is closed. It is safe to
 * share between threads.
 */
public final class Scratch implements AutoCloseable {
  /** Keeps everything on the heap, and need not be closed. */
  public static final Scratch HEAP =
      new Scratch(
          () -> {
            throw new IOException("an object cannot be longer than 2 GiB");
          },
          Integer.MAX_VALUE);

  private final IOSupplier<Path> names;
  final int heapBytes;
  private final Set<File> files = new HashSet<>();
  private boolean closed;

  /**
   * @param names gives paths at which there is no file
   * @param heapBytes an output of up to this length needs no file
   */
  public Scratch(IOSupplier<Path> names, int heapBytes) {
    this.names = names;
    this.heapBytes = heapBytes;
  }

  public SpillOutput newOutput() {
    return new SpillOutput(this);
  }

  synchronized File newFile() throws IOException {
    if (closed) {
      throw new ClosedChannelException();
    }
    var file = new File(FileChannel.open(names.get(), CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE));
    files.add(file);
    return file;
  }

  /**
   * Throws if the disk has changed any of its files. An output gets its checksum from what is read
   * back, so this must come between that and saving it ({@code ScratchTest}).
   */
  public synchronized void requireIntact() throws IOException {
    for (File file : files) {
      file.requireIntact();
    }
  }

  /** A thread that still builds in it fails. */
  @Override
  public synchronized void close() {
    closed = true;
    List.copyOf(files).forEach(File::delete);
  }

  private record Block(long position, int length, int crc32c) {}

  /** It is written by calls and not through its mapping, where a full disk would be a signal. */
  final class File {
    private final FileChannel channel;
    private final List<Block> blocks = new ArrayList<>();

    @SuppressWarnings("MustBeClosedChecker") // Deleting the file closes it.
    private final Arena mappings = Arena.ofShared();

    private File(FileChannel channel) {
      this.channel = channel;
    }

    void append(ByteBuffer bytes) throws IOException {
      blocks.add(
          write(
              blocks.isEmpty() ? 0 : blocks.getLast().position() + blocks.getLast().length(),
              bytes));
    }

    void overwriteStart(byte[] bytes) throws IOException {
      for (int at = 0, done = 0; done < bytes.length; at++) {
        Block old = blocks.get(at);
        int count = Math.min(old.length(), bytes.length - done);
        blocks.set(
            at,
            write(done, read(old, ByteBuffer.allocate(old.length())).put(0, bytes, done, count)));
        done += count;
      }
    }

    private Block write(long position, ByteBuffer bytes) throws IOException {
      var block = new Block(position, bytes.remaining(), StoredObject.checksum(bytes.duplicate()));
      for (long at = position; bytes.hasRemaining(); ) {
        at += channel.write(bytes, at);
      }
      return block;
    }

    void requireIntact() throws IOException {
      var buffer = ByteBuffer.allocate(blocks.stream().mapToInt(Block::length).max().orElse(0));
      for (Block block : blocks) {
        read(block, buffer);
      }
    }

    private ByteBuffer read(Block block, ByteBuffer into) throws IOException {
      into.clear().limit(block.length());
      while (into.hasRemaining() && channel.read(into, block.position() + into.position()) >= 0) {}
      if (into.flip().remaining() != block.length()
          || StoredObject.checksum(into.duplicate()) != block.crc32c()) {
        throw new IOException("a file went bad on the worker's disk while it was built");
      }
      return into;
    }

    ByteBuffer map(long length) throws IOException {
      return channel.map(FileChannel.MapMode.READ_ONLY, 0, length, mappings).asByteBuffer();
    }

    void delete() {
      synchronized (Scratch.this) {
        if (!files.remove(this)) {
          return;
        }
      }
      IOUtils.closeWhileHandlingException(channel);
      mappings.close();
    }
  }
}
