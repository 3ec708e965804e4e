package dev.tidemark.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.netty.buffer.ByteBufOutputStream;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.function.BiConsumer;
import java.util.function.Function;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;

/** Turns a value into a frame's payload and back. */
public interface Codec<T> {
  /** Passes bytes through as they are. */
  Codec<byte[]> BYTES = of((bytes, out) -> out.writeBytes(bytes), ByteBufUtil::getBytes);

  void write(T value, ByteBuf out);

  /** Reads a whole payload. The buffer is reused afterwards, so the value must not refer to it. */
  T read(ByteBuf in);

  static <T> Codec<T> of(BiConsumer<T, ByteBuf> writer, Function<ByteBuf, T> reader) {
    return new Codec<>() {
      @Override
      public void write(T value, ByteBuf out) {
        writer.accept(value, out);
      }

      @Override
      public T read(ByteBuf in) {
        return reader.apply(in);
      }
    };
  }

  /** For a value that is part of a payload. */
  default byte[] toBytes(T value) {
    ByteBuf out = Unpooled.buffer();
    write(value, out);
    return ByteBufUtil.getBytes(out);
  }

  default T fromBytes(byte[] bytes) {
    return read(Unpooled.wrappedBuffer(bytes));
  }

  /** See {@link Positional}. */
  @SuppressWarnings("unchecked") // The class of a generic type cannot say more.
  static <T> Codec<T> positional(Class<? super T> type) {
    return (Codec<T>) Positional.of(type);
  }

  static <T> Codec<T> cbor(Class<? super T> type) {
    ObjectWriter writer = Cbor.MAPPER.writerFor(type);
    ObjectReader reader = Cbor.MAPPER.readerFor(type);
    return of(
        (value, out) -> writer.writeValue((OutputStream) new ByteBufOutputStream(out), value),
        in -> reader.<T>readValue((InputStream) new ByteBufInputStream(in)));
  }
}
