package dev.tidemark.wire;

import dev.tidemark.model.ErrorCode;
import dev.tidemark.model.FeatureLevels;
import dev.tidemark.model.TidemarkException;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.UpgradeStatus;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a frame: its length (4 bytes, not counting themselves), its kind (1), the id of a
 * method or topic (2), the number that pairs a reply with its request (4), and the payload.
 */
final class Frame {
  /** Rises only if frames themselves change. Any other change is gated by a feature level. */
  static final int PROTOCOL_VERSION = 5;

  static final int MAX_BYTES = 128 << 20;
  static final int LENGTH_BYTES = 4;

  static final byte HELLO = 0;
  static final byte KEEP_ALIVE = 1;
  static final byte MESSAGE = 2;
  static final byte REQUEST = 3;
  static final byte REPLY = 4;
  static final byte REFUSAL = 5;
  static final byte ACKNOWLEDGEMENT = 6;

  /** Nobody waits for the reply to this request any more. */
  static final byte CALL_OFF = 7;

  /** The reply to this request is still awaited. If it is not being served, it is refused. */
  static final byte REMINDER = 8;

  /** Every release says hello in CBOR, so that any two can tell why they cannot talk. */
  static final Codec<Hello> HELLO_CODEC =
      Codec.of(
          (hello, out) -> out.writeBytes(Cbor.write(hello)),
          in -> Cbor.read(ByteBufUtil.getBytes(in), Hello.class));

  static final Codec<Refusal> REFUSAL_CODEC = Codec.of(Refusal.class);

  /**
   * The first frame in each direction. It is sent again once its sender has learned its cluster, or
   * a higher feature level.
   *
   * @param incarnation differs for every start of the process
   * @param connection rises with each connection that the process makes
   * @param topics those that its sender receives
   * @param address the one that its sender advertises, if it listens
   * @param meant the address that the receiver must advertise, or null if any process will do
   * @param levels those that its sender supports
   * @param level that of its sender's cluster, as far as it has heard
   */
  record Hello(
      int protocol,
      String id,
      long cluster,
      long incarnation,
      long connection,
      Set<Integer> topics,
      @Nullable String address,
      @Nullable String meant,
      String release,
      FeatureLevels levels,
      int level) {
    UpgradeStatus.Member asMember(boolean ready) {
      return new UpgradeStatus.Member(
          id, release, levels, address, Long.toHexString(incarnation), ready);
    }

    /** Why its sender's release cannot talk with the other's, or null if it can. */
    @Nullable String conflictWith(Hello other) {
      if (protocol != other.protocol) {
        return "%s is of a release that speaks protocol %d, and %s speaks %d"
            .formatted(other.id, other.protocol, id, protocol);
      } else if (!levels.overlaps(other.levels)) {
        return runs() + ", and " + other.runs();
      } else if (!supportsLevelOf(other)) {
        String cure = other.level < levels.lowest() ? ": finalize the last upgrade first" : "";
        return runs() + ", and the cluster is at level " + other.level + cure;
      }
      return other.supportsLevelOf(this) ? null : other.conflictWith(this);
    }

    private boolean supportsLevelOf(Hello other) {
      return other.level == Identity.NO_LEVEL || levels.contains(other.level);
    }

    private String runs() {
      return "%s runs release %s, which supports %s".formatted(id, release, levels);
    }
  }

  /** A {@link TidemarkException} in transit. */
  record Refusal(ErrorCode code, String message, @Nullable WriteToken freshToken) {
    Refusal(TidemarkException refusal) {
      this(refusal.code(), refusal.getMessage(), refusal.freshToken());
    }

    TidemarkException toException() {
      return TidemarkException.withToken(code, message, freshToken);
    }
  }

  private Frame() {}

  static <T> ByteBuf encode(
      ByteBufAllocator allocator, byte kind, int id, int number, Codec<T> codec, T value) {
    ByteBuf frame = allocator.ioBuffer();
    try {
      frame.writeInt(0).writeByte(kind).writeShort(id).writeInt(number);
      codec.write(value, frame);
      if (frame.readableBytes() > MAX_BYTES) {
        throw new TidemarkException(
            ErrorCode.TOO_LARGE, "a message may be at most " + (MAX_BYTES >> 20) + " MB");
      }
      return frame.setInt(0, frame.readableBytes() - LENGTH_BYTES).retain();
    } finally {
      frame.release();
    }
  }
}
