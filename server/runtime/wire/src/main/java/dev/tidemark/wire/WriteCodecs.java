package dev.tidemark.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.Stage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The two messages that every write has to itself. All others are shared by a seal's writes, and
 * are CBOR. These are laid out by hand, since setting up a parser cost more than they hold.
 */
final class WriteCodecs {
  static final Codec<WorkerProtocol.Seal> SEAL =
      Codec.of(WriteCodecs::writeSeal, WriteCodecs::readSeal);

  static final Codec<WorkerProtocol.Sealed> SEALED =
      Codec.of(WriteCodecs::writeSealed, WriteCodecs::readSealed);

  private static final Stage[] STAGES = Stage.values();

  private WriteCodecs() {}

  private static void writeSeal(WorkerProtocol.Seal seal, ByteBuf out) {
    Lines lines = seal.lines();
    write(seal.collection().getBytes(UTF_8), out);
    write(seal.key().getBytes(UTF_8), out);
    out.writeLong(seal.token().epoch()).writeLong(seal.token().revision());
    writeOptional(lines.request(), out);
    writeOptional(lines.source() == null ? null : lines.source().toString().getBytes(UTF_8), out);
    write(lines.body(), out);
  }

  private static WorkerProtocol.Seal readSeal(ByteBuf in) {
    String collection = readText(in);
    String key = readText(in);
    var token = new WriteToken(in.readLong(), in.readLong());
    byte[] request = in.readBoolean() ? read(in) : null;
    SourcePosition source = in.readBoolean() ? SourcePosition.parse(readText(in)) : null;
    return new WorkerProtocol.Seal(collection, key, token, new Lines(read(in), request, source));
  }

  private static void writeSealed(WorkerProtocol.Sealed reply, ByteBuf out) {
    out.writeLong(reply.saved().change()).writeBoolean(reply.saved().repeated());
    TraceNotes.Held held = reply.held();
    if (held != null) {
      write(held.id().getBytes(UTF_8), out);
      out.writeLong(held.submit());
      held.laps()
          .forEach(
              lap ->
                  out.writeByte(Arrays.binarySearch(STAGES, lap.stage())).writeLong(lap.micros()));
    }
  }

  private static WorkerProtocol.Sealed readSealed(ByteBuf in) {
    var saved = new Call.Saved(in.readLong(), in.readBoolean());
    if (!in.isReadable()) {
      return new WorkerProtocol.Sealed(saved, null);
    }
    String id = readText(in);
    long submit = in.readLong();
    var laps = new ArrayList<TraceNotes.Lap>();
    while (in.isReadable()) {
      laps.add(new TraceNotes.Lap(STAGES[in.readByte()], in.readLong()));
    }
    return new WorkerProtocol.Sealed(saved, new TraceNotes.Held(id, laps, submit));
  }

  private static void writeOptional(byte @Nullable [] bytes, ByteBuf out) {
    out.writeBoolean(bytes != null);
    if (bytes != null) {
      write(bytes, out);
    }
  }

  private static void write(byte[] bytes, ByteBuf out) {
    out.writeInt(bytes.length).writeBytes(bytes);
  }

  private static byte[] read(ByteBuf in) {
    return ByteBufUtil.getBytes(in.readSlice(in.readInt()));
  }

  private static String readText(ByteBuf in) {
    return new String(read(in), UTF_8);
  }
}
