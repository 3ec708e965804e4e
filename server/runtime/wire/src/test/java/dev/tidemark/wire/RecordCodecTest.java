package dev.tidemark.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tidemark.core.protocol.Call;
import dev.tidemark.core.protocol.FromPeer;
import dev.tidemark.core.protocol.Job;
import dev.tidemark.core.protocol.ToPeer;
import dev.tidemark.model.Change;
import dev.tidemark.model.IndexSettings;
import dev.tidemark.model.ShardSet;
import dev.tidemark.model.SourcePosition;
import dev.tidemark.model.WriteToken;
import dev.tidemark.model.status.Stage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DecoderException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCodecTest {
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

  record Old(long a) {}

  @SuppressWarnings("ArrayRecordComponent")
  record New(
      long a,
      int b,
      String text,
      byte[] bytes,
      List<Old> list,
      Map<String, Long> map,
      ShardSet shards,
      @Nullable List<Long> maybe) {}

  @Test
  void fieldsThatTheReaderDoesNotKnowAreSkipped() {
    record Olds(List<Old> items, String after) {}
    record News(List<New> items, String after) {}
    var item = (New) new Samples().of(New.class);
    assertThat(readAs(Olds.class, new News(List.of(item, item), "end")))
        .isEqualTo(new Olds(List.of(new Old(item.a()), new Old(item.a())), "end"));
  }

  @Test
  void missingFieldsAreEmptyAndEmptyOnesAreNotWritten() {
    assertThat(readAs(New.class, new Old(1)))
        .usingRecursiveComparison()
        .isEqualTo(new New(1, 0, "", new byte[0], List.of(), Map.of(), ShardSet.EMPTY, null));
    record Grown(long a, boolean b, String text, List<Old> list, @Nullable Old other) {}
    assertThat(Codec.of(Grown.class).toBytes(new Grown(1, false, "", List.of(), null)))
        .isEqualTo(Codec.of(Old.class).toBytes(new Old(1)));
  }

  sealed interface Before {
    record Kept(Stage stage, long number, List<String> names) implements Before {}
  }

  sealed interface After {
    record Added() implements After {}

    record Kept(Stage stage, long number, List<String> names) implements After {}
  }

  @Test
  void aSubtypeMayBeAddedAnywhereAndIsNeverTakenForAnother() {
    Codec<After> later = Codec.of(After.class);
    Codec<Before> earlier = Codec.of(Before.class);
    assertThat(earlier.fromBytes(later.toBytes(new After.Kept(Stage.LOAD, 1, List.of()))))
        .isEqualTo(new Before.Kept(Stage.LOAD, 1, List.of()));
    assertThatThrownBy(() -> earlier.fromBytes(later.toBytes(new After.Added())))
        .hasMessageContaining("this release does not know");
  }

  /** These bytes are stored, so they may never change. */
  @Test
  void theLayoutIsFixed() {
    assertThat(Codec.of(Before.class).toBytes(new Before.Kept(Stage.LOAD, -2, List.of("a"))))
        .asHexString()
        .isEqualTo("0BABACE3560889A6CE0810031B0A01611CACACE3560C");
  }

  record Edges(
      @Nullable Long number,
      @Nullable String text,
      @Nullable List<Object> values,
      double real,
      List<String> unchecked) {}

  @Test
  void nullIsNeverConfusedWithEmptyNorOneTypeOfNumberWithAnother() {
    assertSurvives(new Edges(0L, "", List.of(), -0.0, List.of("")), Edges.class);
    assertSurvives(new Edges(null, null, null, Double.NaN, null), Edges.class);
    List<Object> values = Arrays.asList(1, 1L, 1.0, "1", false, null, List.of(Map.of("a", 1)));
    assertSurvives(
        new Edges(Long.MIN_VALUE, "😀".repeat(5_000), values, 0, List.of()), Edges.class);
  }

  @Test
  void aValueThatIsCutShortOrOfAnotherTypeIsRefused() {
    byte[] whole = Codec.of(New.class).toBytes((New) new Samples().of(New.class));
    for (int length = 0; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> Codec.of(New.class).fromBytes(cut))
          .isInstanceOf(DecoderException.class);
    }
    record Retyped(String a) {}
    assertThatThrownBy(() -> readAs(Retyped.class, new Old(1)))
        .hasMessageContaining("another type");
  }

  private static <T> T readAs(Class<T> type, Object value) {
    return Codec.<T>of(type).fromBytes(codecOf(value.getClass()).toBytes(value));
  }

  private static void assertSurvives(Object value, Class<?> type) {
    ByteBuf bytes = Unpooled.buffer();
    codecOf(type).write(value, bytes);
    assertThat(codecOf(type).read(bytes))
        .usingRecursiveComparison()
        .withEqualsForType(Double::equals, Double.class)
        .isEqualTo(value);
  }

  @SuppressWarnings("unchecked")
  private static Codec<Object> codecOf(Class<?> type) {
    return Codec.of((Class<Object>) type);
  }
}
