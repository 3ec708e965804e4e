package dev.tidemark.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tidemark.api.CreateRequest;
import dev.tidemark.api.RowParser;
import dev.tidemark.core.protocol.Call;
import dev.tidemark.engine.BuiltSegment;
import dev.tidemark.engine.Engine;
import dev.tidemark.engine.SegmentBuilder;
import dev.tidemark.engine.SegmentFile;
import dev.tidemark.model.BuildRules;
import dev.tidemark.model.Change;
import dev.tidemark.model.CollectionSpec;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import dev.tidemark.model.Sha256;
import dev.tidemark.model.WriteToken;
import dev.tidemark.wire.Codec;
import dev.tidemark.wire.Lines;
import dev.tidemark.wire.WorkerProtocol;
import java.util.List;

/**
 * Seals a made-up batch, and throws it away. The first seal of a JVM loads so many classes that it
 * takes ten times as long as the next, and no user's write should be that one.
 */
final class WarmUp {
  private static final String ROWS =
      """
      {"id": "a", "title": "oak table", "brand": "Elm", "price": 12.5, "shape": [1, 0]}
      {"id": "b", "_delete": true}
      """;

  private WarmUp() {}

  static void run() {
    List<Field> fields =
        List.of(
            Field.of("title", FieldType.TEXT),
            Field.of("brand", FieldType.KEYWORD),
            Field.of("price", FieldType.DOUBLE),
            new Field("shape", FieldType.VECTOR, 2));
    CollectionSpec spec = CreateRequest.of(1, 1, fields).toSpec("warm-up");
    BuildRules rules = sent(new BuildRules(spec, 0, Long.MAX_VALUE, 0), BuildRules.class);
    var seal =
        new WorkerProtocol.Seal(spec.name(), "", WriteToken.FIRST, Lines.of(ROWS.getBytes(UTF_8)));
    byte[] body = sent(seal, WorkerProtocol.Seal.class).lines().body();
    List<BuiltSegment> built =
        new SegmentBuilder(Engine.configured(), rules).seal(new RowParser(spec).parseLines(body));
    var change = new Change.Seal(SegmentFile.of("", built).contents());
    sent(
        new Call.Submit(
            spec.name(),
            0,
            List.of(new Call.Write("", Sha256.first64Bits(body), WriteToken.FIRST)),
            change,
            false),
        Call.class);
  }

  private static <T> T sent(T value, Class<? super T> type) {
    Codec<T> codec = Codec.of(type);
    return codec.fromBytes(codec.toBytes(value));
  }
}
