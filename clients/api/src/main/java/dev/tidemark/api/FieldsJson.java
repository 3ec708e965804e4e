package dev.tidemark.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.tidemark.model.Field;
import dev.tidemark.model.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;

/**
 * Fields as users write them: {@code {"title": "text", "look": {"type": "vector", "dimensions":
 * 8}}}.
 */
final class FieldsJson {
  private FieldsJson() {}

  record LongForm(
      @Nullable FieldType type,
      int dimensions,
      @JsonInclude(JsonInclude.Include.NON_NULL) Field.@Nullable Quantization quantize) {}

  /** Gives a collection's status the shape that it was created with. */
  interface InStatus {
    @JsonSerialize(using = Writer.class)
    @JsonDeserialize(using = Reader.class)
    List<Field> fields();
  }

  static final class Writer extends ValueSerializer<List<Field>> {
    @Override
    public void serialize(List<Field> fields, JsonGenerator out, SerializationContext context) {
      out.writeStartObject();
      for (Field field : fields) {
        out.writeName(field.name());
        context.writeValue(
            out,
            field.dimensions() == 0
                ? field.type()
                : new LongForm(field.type(), field.dimensions(), field.quantize()));
      }
      out.writeEndObject();
    }
  }

  static final class Reader extends ValueDeserializer<List<Field>> {
    @Override
    public List<Field> deserialize(JsonParser in, DeserializationContext context) {
      if (!in.isExpectedStartObjectToken()) {
        return context.reportInputMismatch(Map.class, "fields is an object");
      }
      var fields = new ArrayList<Field>();
      for (String name = in.nextName(); name != null; name = in.nextName()) {
        try {
          LongForm form =
              in.nextToken() == JsonToken.START_OBJECT
                  ? context.readValue(in, LongForm.class)
                  : new LongForm(context.readValue(in, FieldType.class), 0, null);
          if (form.type() == null) {
            return context.reportInputMismatch(FieldType.class, "a field has a type");
          }
          fields.add(new Field(name, form.type(), form.dimensions(), form.quantize()));
        } catch (JacksonException e) {
          throw e.prependPath(fields, name);
        }
      }
      return fields;
    }
  }
}
