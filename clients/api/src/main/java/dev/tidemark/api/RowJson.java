package dev.tidemark.api;

import java.io.ByteArrayOutputStream;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;

/** Writes rows as compact JSON. The same values always give the same bytes. */
public final class RowJson {
  /**
   * Rows are read and written as tokens, since setting up data binding costs more than a row does.
   * Buffers stay with their thread, so that threads that parse one batch do not contend for them.
   */
  static final JsonFactory TOKENS =
      Json.MAPPER
          .tokenStreamFactory()
          .rebuild()
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .disable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  /** Limits are for input. 0.4.0 saved conditions deeper than it read ({@code WholeDaysTest}). */
  static final JsonFactory SAVED_TOKENS =
      TOKENS.rebuild().streamReadConstraints(StreamReadConstraints.defaults()).build();

  private RowJson() {}

  /** The fields of a row whose places are selected, or all of them. */
  public static byte[] of(RowFields row, @Nullable BitSet selected) {
    return object(out -> writeFields(out, row, selected));
  }

  /** A row as {@link RowParser#parseLine} reads it. */
  static byte[] line(Row row) {
    return object(
        out -> {
          out.writeStringProperty("id", row.id());
          if (row.delete()) {
            out.writeBooleanProperty(RowParser.DELETE, true);
          }
          Edit edit = row.edit();
          if (edit.patch()) {
            out.writeBooleanProperty(RowParser.PATCH, true);
          }
          if (edit.upsert()) {
            out.writeBooleanProperty(RowParser.UPSERT, true);
          }
          if (edit.revision() != Edit.NO_REVISION) {
            out.writeNumberProperty(RowParser.REVISION, edit.revision());
          }
          if (!edit.condition().isEmpty()) {
            out.writeName(RowParser.IF)
                .writeRawValue(Json.MAPPER.writeValueAsString(edit.condition()));
          }
          writeFields(out, row.values(), null);
          edit.removed().forEach(out::writeNullProperty);
        });
  }

  /** One value of a row. */
  public static byte[] value(@Nullable Object value) {
    return written(out -> write(out, value));
  }

  private static byte[] object(Consumer<JsonGenerator> properties) {
    return written(
        out -> {
          properties.accept(out.writeStartObject());
          out.writeEndObject();
        });
  }

  private static byte[] written(Consumer<JsonGenerator> writer) {
    var bytes = new ByteArrayOutputStream(0);
    try (JsonGenerator out = TOKENS.createGenerator(ObjectWriteContext.empty(), bytes)) {
      writer.accept(out);
    }
    return bytes.toByteArray();
  }

  private static void writeFields(JsonGenerator out, RowFields row, @Nullable BitSet selected) {
    for (byte field : row.shape()) {
      int place = RowFields.placeOf(field);
      if (selected == null || selected.get(place)) {
        write(out.writeName(row.fields().get(place).name()), row.at(place));
      }
    }
  }

  private static void write(JsonGenerator out, @Nullable Object value) {
    switch (value) {
      case String text -> out.writeString(text);
      case Long number -> out.writeNumber(number);
      case Double number -> out.writeNumber(number);
      case Boolean flag -> out.writeBoolean(flag);
      case DateValue date -> out.writeString(date.text());
      case float[] vector -> {
        out.writeStartArray();
        for (float x : vector) {
          out.writeNumber(x);
        }
        out.writeEndArray();
      }
      case List<?> items -> {
        out.writeStartArray();
        items.forEach(item -> write(out, item));
        out.writeEndArray();
      }
      case null, default -> throw new IllegalStateException("no field holds " + value);
    }
  }
}
