package dev.tidemark.wire;

import com.google.protobuf.CodedInputStream;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.DecoderException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Set;

/**
 * The encoding of messages, the log, snapshots and backups: Protocol Buffers' wire format, with the
 * Java records themselves as the schema. See journal/one-codec.md for the alternatives.
 *
 * <ul>
 *   <li>A record is a group, whose fields are its components, numbered from 1 in their order.
 *   <li>A reader skips the fields that it does not know. A missing one is null if its component is
 *       {@code @Nullable}, and otherwise zero, empty, an enum's first constant, or a record of
 *       those. Such nulls, zeros and empty values are not written.
 *   <li>A sealed type is a group of one field, whose number is a hash of the subtype's simple name.
 *       An enum's value is the same hash of its constant's name. An unknown one is an error.
 *   <li>A list, set or map is a group of its items. A null that must be written is a fixed32.
 * </ul>
 *
 * <p>So add components only at a record's end, never remove or retype one, and never rename a
 * subtype or a constant. {@code SchemaTest} checks that.
 */
public final class RecordCodec<T> implements Codec<T> {
  /**
   * A stream that wants to know of long arrays of numbers, which are hashes and do not compress.
   */
  public interface Compressor {
    void compress(boolean worthwhile);
  }

  /** Most messages fit, and longer arrays go past the buffer. */
  private static final int MESSAGE_BUFFER_BYTES = 256;

  /** What the library allocates to read a stream, so a shorter payload is cheaper to copy. */
  private static final int STREAM_BUFFER_BYTES = 4096;

  final Schema schema;

  public RecordCodec(Class<? super T> type) {
    schema = Schema.of(type);
  }

  @Override
  public void write(T value, ByteBuf out) {
    try {
      new RecordWriter(new ByteBufOutputStream(out), MESSAGE_BUFFER_BYTES, Set.of())
          .write(schema, value);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each instance of the {@code shared} records is written once, and read back as one instance. */
  public void write(T value, OutputStream out, Set<Class<?>> shared) throws IOException {
    new RecordWriter(out, STREAM_BUFFER_BYTES, shared).write(schema, value);
  }

  @Override
  public T read(ByteBuf in) {
    return in.readableBytes() <= STREAM_BUFFER_BYTES
        ? fromBytes(ByteBufUtil.getBytes(in))
        : readMessage(CodedInputStream.newInstance(new ByteBufInputStream(in)));
  }

  public T read(InputStream in) throws IOException {
    return read(CodedInputStream.newInstance(in));
  }

  @SuppressWarnings("unchecked") // The class of a generic type cannot say more.
  private T read(CodedInputStream in) throws IOException {
    return (T) new RecordReader(in).read(schema);
  }

  @Override
  public T fromBytes(byte[] bytes) {
    return readMessage(CodedInputStream.newInstance(bytes));
  }

  private T readMessage(CodedInputStream in) {
    try {
      return read(in);
    } catch (IOException e) {
      throw new DecoderException(e.getMessage(), e);
    }
  }
}
