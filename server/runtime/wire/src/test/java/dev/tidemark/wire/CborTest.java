package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.Stage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CborTest {
  @ParameterizedTest
  @ValueSource(
      classes = {
        ToPeer.class,
        FromPeer.class,
        Call.class,
        Job.class,
        Change.class,
        IndexSettings.class
      })
  void everyKindOfMessageSurvives(Class<?> type) {
    Samples.recordsOf(type).forEach(kind -> assertSurvives(new Samples().of(kind), type));
  }

  @Test
  void everyReplySurvives() {
    Samples.recordsOf(Call.class)
        .map(kind -> ((Call<?>) new Samples().of(kind)).replyType())
        .forEach(type -> assertSurvives(new Samples().of(type), type));
  }

  @Test
  void aWriteAndItsReplySurvive() {
    var source = new SourcePosition("feed", 7, 3L);
    for (Lines lines :
        List.of(Lines.of(new byte[0]), new Lines(new byte[2], new byte[1], source))) {
      assertSurvives(
          new WorkerProtocol.Seal("shop", "clé", new WriteToken(1, 2), lines),
          WorkerProtocol.SEAL.request());
    }
    var held = new TraceNotes.Held("w1", List.of(new TraceNotes.Lap(Stage.BUILD, 7)), 9);
    assertSurvives(
        new WorkerProtocol.Sealed(new Call.Saved(5, true), null), WorkerProtocol.SEAL.reply());
    assertSurvives(
        new WorkerProtocol.Sealed(new Call.Saved(5, false), held), WorkerProtocol.SEAL.reply());
  }

  private static <T> void assertSurvives(T value, Codec<T> codec) {
    ByteBuf bytes = Unpooled.buffer();
    codec.write(value, bytes);
    assertThat(codec.read(bytes)).usingRecursiveComparison().isEqualTo(value);
  }

  record Old(long a) {
    public boolean isLarge() {
      return a > 9;
    }
  }

  record New(long a, long b) {}

  @Test
  void aFieldMayBeAddedBetweenReleases() {
    assertThat(Cbor.read(Cbor.write(new New(1, 2)), Old.class)).isEqualTo(new Old(1));
    assertThat(Cbor.read(Cbor.write(new Old(1)), New.class)).isEqualTo(new New(1, 0));
  }

  @Test
  void aPositionalRecordOfAnotherShapeIsRefused() {
    byte[] sent = Codec.positional(New.class).toBytes(new New(1, 2));
    assertThatThrownBy(() -> Codec.positional(Old.class).fromBytes(sent))
        .hasMessageContaining("another release");
  }

  @Test
  void derivedGettersAreNotWritten() {
    assertThat(Cbor.read(Cbor.write(new Old(10)), Object.class)).isEqualTo(Map.of("a", 10));
  }

  private static void assertSurvives(Object value, Class<?> type) {
    assertThat((Object) Cbor.read(Cbor.write(value), type)).isEqualTo(value);
    ByteBuf bytes = Unpooled.buffer();
    Positional.of(type).write(value, bytes);
    assertThat(Positional.of(type).read(bytes)).isEqualTo(value);
    assertThat(bytes.isReadable()).isFalse();
  }
}
