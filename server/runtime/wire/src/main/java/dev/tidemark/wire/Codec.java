package dev.tidemark.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.function.BiConsumer;
import java.util.function.Function;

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

  /** See {@link RecordCodec}. */
  static <T> Codec<T> of(Class<? super T> type) {
    return new RecordCodec<>(type);
  }
}
